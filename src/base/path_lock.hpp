// A lock that consists in having made a file, so that it holds on file systems without flock too.
//
// A holder that was killed leaves its file behind. On its own machine that is known at once. From
// any other it is known only by the holder's silence, so a holder that is frozen for long may lose
// the lock, and must call `require_held` before it does what cannot be undone.
#pragma once

#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/file.hpp"

namespace millrace::inline base {

// How long a holder that cannot be seen may be silent.
inline constexpr double kLockSilenceSeconds = 20;

class PathLock {
 public:
  // Null if another has it. `purpose` is one line, which tells others what the holder is doing.
  static std::unique_ptr<PathLock> try_take(const Path& path, const std::string& purpose,
                                            double silence_seconds = kLockSilenceSeconds);
  // The purposes of those locks that are held. It removes any that were abandoned.
  static std::vector<std::string> holders_of(const std::vector<Path>& paths,
                                             double silence_seconds = kLockSilenceSeconds);
  // Whether or not its holder lives. Empty if there is no such lock.
  static std::string purpose_of(const Path& path);

  PathLock(const PathLock&) = delete;
  PathLock& operator=(const PathLock&) = delete;
  ~PathLock();

  bool is_held() const;
  void require_held() const;

 private:
  PathLock(File file, const std::string& purpose);

  File file_;
  std::string head_;  // all of the file but its count of beats
  std::jthread beater_;
};

}  // namespace millrace::inline base
