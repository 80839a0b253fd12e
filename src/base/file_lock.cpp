#include "base/file_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/error.hpp"

namespace millrace::inline base {
namespace {

// The kernel's own ENOTSUPP, which Cray's DVS and some NFS servers let through.
constexpr int kNotSupported = 524;

bool means_no_locks(int error) {
  return error == ENOSYS || error == ENOLCK || error == EOPNOTSUPP || error == kNotSupported;
}

bool lock(const File& file, Lock kind, int flags) {
  const int operation = (kind == Lock::shared ? LOCK_SH : LOCK_EX) | flags;
  if (TEMP_FAILURE_RETRY(::flock(file.descriptor(), operation)) == 0) return true;
  if (errno == EWOULDBLOCK) return false;
  if (means_no_locks(errno)) return true;
  fail_errno("cannot lock {}", file.path().string());
}

}  // namespace

bool try_lock(const File& file, Lock kind) { return lock(file, kind, LOCK_NB); }

void wait_for_lock(const File& file, Lock kind) { lock(file, kind, 0); }

void unlock(const File& file) { ::flock(file.descriptor(), LOCK_UN); }

bool has_locks(const Path& folder) {
  const File probe(partial_path(folder / "lock"), O_RDWR | O_CREAT);
  const bool found = ::flock(probe.descriptor(), LOCK_EX | LOCK_NB) == 0 || !means_no_locks(errno);
  std::filesystem::remove(probe.path());
  return found;
}

}  // namespace millrace::inline base
