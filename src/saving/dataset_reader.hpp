// Reading boxes of a committed dataset from whichever copies are sound.
#pragma once

#include <memory>
#include <stdexcept>
#include <vector>

#include "grid/view.hpp"
#include "messages/tls.hpp"
#include "saving/dataset.hpp"

namespace millrace::inline saving {

// Too few sound copies of a shard could be reached. The message names the machines.
struct Unreadable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Some machine with a copy of that shard did not answer, so it may be readable later.
struct HoldersSilent : Unreadable {
  using Unreadable::Unreadable;
};

// Checks everything that it reads, falls back from an owner to the fragments, and writes nothing.
// Its memory does not grow with the dataset. For one thread.
class DatasetReader : public SummingSource {
 public:
  // With `here` and `folder`, it reads that node's copies from its disk directly.
  DatasetReader(Manifest manifest, Directory directory, ClusterKey key, NodeName here = {},
                Path folder = {});
  // For a client, which has a coordinator to turn to, and so soon gives up on silent nodes.
  static std::unique_ptr<DatasetReader> with_right(Manifest manifest, Directory directory,
                                                   TlsKey right);
  ~DatasetReader() override;

  // These throw Unreadable, and WrongBits.
  WordSum read_summed(std::string_view name, const View& into) override;
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override;
  // A run of the payload of the manifest's shard with that number, as it is stored.
  WordSum read_stored(Index shard, Index offset, std::span<std::uint8_t> into);

  // What it has met so far.
  const std::vector<Damage>& damage() const;

 private:
  struct State;
  explicit DatasetReader(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace millrace::inline saving
