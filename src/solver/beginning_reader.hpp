// Reads the dataset that a rank begins from. One reader waits for each batch before it asks for the
// next, so several share a large box, and the link stays full while a holder's disk seeks.
#pragma once

#include <deque>
#include <functional>

#include "cluster/protocol/attempt.hpp"
#include "saving/dataset_reader.hpp"

namespace millrace::inline solver {

class BeginningReader final : public SummingSource {
 public:
  BeginningReader(const Manifest& manifest, const SolverLaunch& launch);

  // Both throw Unreadable.
  WordSum read_summed(std::string_view name, const View& into) override;
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override;
  // What it has met so far, each once.
  std::vector<Damage> damage() const;

 private:
  WordSum share(const Box& box,
                const std::function<WordSum(DatasetReader&, const Box& part)>& read);

  std::deque<DatasetReader> readers_;
};

}  // namespace millrace::inline solver
