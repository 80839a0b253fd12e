// Tries a suspect disk with a small file. A disk that hangs gives no error, so only the time that
// this takes can tell it from one that is busy with a large copy.
#pragma once

#include <future>

#include "base/file.hpp"

namespace millrace::inline worker {

class DiskProbe {
 public:
  explicit DiskProbe(Path storage_folder) : folder_(std::move(storage_folder)) {}

  // In the background, every few seconds at most.
  void start_if_due();
  bool is_hung() const;
  // True once for each trial that has failed.
  bool take_failure();

 private:
  bool is_waiting() const;

  Path folder_;
  double began_ = -std::numeric_limits<double>::infinity();
  std::future<bool> trial_;
};

}  // namespace millrace::inline worker
