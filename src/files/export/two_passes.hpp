// No sum outlasts arithmetic, formatting or a library's buffers. So the files that an export
// computes are made twice, and a flipped bit shows as a difference between the two.
#pragma once

#include <map>

#include "files/pending_file.hpp"

namespace millrace::inline files {

// The first pass is a trial, which leaves nothing in the folder of results.
class TwoPasses {
 public:
  static void make(Path folder, const std::function<void(TwoPasses&)>& write);

  const Path& folder() const { return folder_; }
  bool is_trial() const { return is_trial_; }

  // Throws WrongBits, and replaces nothing, if the file is unlike the trial's.
  void commit(PendingFile& file);
  // As Additions does.
  void set_aside(const Path& table) const;

 private:
  explicit TwoPasses(Path folder) : folder_(std::move(folder)) {}

  Path folder_;
  bool is_trial_ = true;
  std::map<Path, std::uint64_t> checksums_;
};

}  // namespace millrace::inline files
