#include "files/other_writers.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

namespace millrace::inline files {
namespace {

bool is_on_a_local_disk(const File& file) {
  constexpr std::uint32_t kZfs = 0x2fc12fc1;
  constexpr std::array<std::uint32_t, 7> kLocal{EXT4_SUPER_MAGIC,
                                                XFS_SUPER_MAGIC,
                                                BTRFS_SUPER_MAGIC,
                                                F2FS_SUPER_MAGIC,
                                                TMPFS_MAGIC,
                                                OVERLAYFS_SUPER_MAGIC,
                                                kZfs};
  struct statfs system {};
  return ::fstatfs(file.descriptor(), &system) == 0 &&
         std::ranges::count(kLocal, static_cast<std::uint32_t>(system.f_type)) > 0;
}

}  // namespace

// A lease for reading is granted only then. It ends as the file is closed. A writer that comes in
// between causes a signal, which must be one that does nothing.
bool has_no_writer(const Path& path) {
  const File file(path, O_RDONLY);
  return is_on_a_local_disk(file) && ::fcntl(file.descriptor(), F_SETSIG, SIGURG) == 0 &&
         ::fcntl(file.descriptor(), F_SETLEASE, F_RDLCK) == 0;
}

// The kernel merges like events that follow each other. The folder's event keeps them apart.
WriterWatch::WriterWatch(const Path& path)
    : path_(std::filesystem::canonical(path)), events_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {
  if (::inotify_add_watch(events_, path_.parent_path().c_str(), IN_CLOSE_WRITE) >= 0)
    watch_ = ::inotify_add_watch(events_, path_.c_str(), IN_CLOSE_WRITE);
}

WriterWatch::~WriterWatch() { ::close(events_); }

// Another writer either has the file open still, or has closed it before the events are read.
bool WriterWatch::was_alone(const std::function<void()>& close) const {
  close();
  return has_no_writer(path_) && take_closings() == 1;
}

Index WriterWatch::take_closings() const {
  Index closings = 0;
  std::array<char, 4096> events{};
  for (Index size = 0; (size = ::read(events_, events.data(), events.size())) > 0;) {
    inotify_event event{};
    for (Index at = 0; at < size; at += Index{sizeof event} + event.len) {
      std::memcpy(&event, &events[at], sizeof event);
      if (event.wd == watch_ || (event.mask & IN_Q_OVERFLOW) != 0) ++closings;
    }
  }
  return closings;
}

}  // namespace millrace::inline files
