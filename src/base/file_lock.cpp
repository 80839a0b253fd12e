#include "base/file_lock.hpp"

#include <sys/file.h>
#include <unistd.h>

#include "base/error.hpp"

namespace millrace::inline base {
namespace {

// The kernel's own ENOTSUPP, which Cray's DVS and some NFS servers let through.
constexpr int kNotSupported = 524;

bool lock(const File& file, Lock kind, int flags) {
  const int operation = (kind == Lock::shared ? LOCK_SH : LOCK_EX) | flags;
  if (TEMP_FAILURE_RETRY(::flock(file.descriptor(), operation)) == 0) return true;
  if (errno == EWOULDBLOCK) return false;
  for (const int no_locks_here : {ENOSYS, ENOLCK, EOPNOTSUPP, kNotSupported})
    if (errno == no_locks_here) return true;
  fail_errno("cannot lock {}", file.path().string());
}

}  // namespace

bool try_lock(const File& file, Lock kind) { return lock(file, kind, LOCK_NB); }

void wait_for_lock(const File& file, Lock kind) { lock(file, kind, 0); }

}  // namespace millrace::inline base
