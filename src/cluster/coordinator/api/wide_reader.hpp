// Reads boxes that lie in small parts on hundreds of workers, from several workers at a time.
#pragma once

#include "cluster/leader/state/boundary.hpp"
#include "saving/dataset_reader.hpp"

namespace millrace::coordinator {

// As DatasetReader.
class WideReader : public SummingSource {
 public:
  WideReader(leader::DatasetAccess access, ClusterKey key);

  WordSum read_summed(std::string_view name, const View& into) override;

 private:
  // A prime, so that the shards of a layout's row or column fall to different lanes.
  static constexpr Index kLanes = 13;

  DatasetReader& reader_of(Index lane);

  leader::DatasetAccess access_;
  ClusterKey key_;
  // Each has every kLanes-th shard, and keeps its links between reads. Null until it is needed.
  std::array<std::unique_ptr<DatasetReader>, kLanes> readers_;
};

}  // namespace millrace::coordinator
