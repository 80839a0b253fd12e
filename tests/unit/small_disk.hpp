#pragma once

#include <sched.h>
#include <sys/mount.h>

#include "base/file.hpp"

namespace millrace {

// A disk of 1 MiB that only this thread, and the threads that it starts, can see.
class SmallDisk {
 public:
  explicit SmallDisk(Path folder)
      : folder_(std::move(folder)),
        is_mounted_(::unshare(CLONE_NEWNS) == 0 &&
                    ::mount("none", "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                    ::mount("tmpfs", folder_.c_str(), "tmpfs", 0, "size=1m") == 0) {}
  ~SmallDisk() { ::umount2(folder_.c_str(), MNT_DETACH); }
  bool is_mounted() const { return is_mounted_; }

 private:
  Path folder_;
  bool is_mounted_;
};

}  // namespace millrace
