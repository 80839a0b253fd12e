// What the kernel can tell of programs that write to a file without taking its lock.
#pragma once

#include <functional>

#include "base/file.hpp"

namespace millrace::inline files {

// True only if it is certain that no program has the file open for writing. It never is on a file
// system that other machines may share, or for another user's file.
bool has_no_writer(const Path& path);

// For a program that itself has the file open for writing.
class WriterWatch {
 public:
  explicit WriterWatch(const Path& path);
  WriterWatch(const WriterWatch&) = delete;
  WriterWatch& operator=(const WriterWatch&) = delete;
  ~WriterWatch();

  // False if the user has no inotify watch or instance left.
  bool can_see() const { return watch_ >= 0; }
  void begin_again() const { take_closings(); }
  // Whether it is certain that no other has had it open for writing since the watch began.
  // `close` must close this program's own descriptor.
  bool was_alone(const std::function<void()>& close) const;

 private:
  Index take_closings() const;

  Path path_;
  int events_;
  int watch_ = -1;
};

}  // namespace millrace::inline files
