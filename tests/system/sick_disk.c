// For LD_PRELOAD. A file with one of these names in a worker's folder makes its storage behave so,
// for as long as that file is there: sync-hangs, write-hangs, sync-fails, read-only, read-slow (5 s
// for each call), full, garbles (what is written), hangs (on every call) and dead (all give EIO).
// A file with the sticky bit has a bad sector: reading it gives EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int suffers(int descriptor, const char* fault) {
  char name[32], path[PATH_MAX + 32] = {0};
  const int before = errno;
  snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
  char* storage = NULL;  // the last, since a folder above the worker's may have that name too
  if (readlink(name, path, PATH_MAX) > 0)
    for (char* found = path; (found = strstr(found, "/storage/")) != NULL; ++found) storage = found;
  if (storage != NULL) strcpy(storage + 1, fault);
  const int found = storage != NULL && access(path, F_OK) == 0;
  errno = before;
  return found;
}

static void hang_while(int descriptor, const char* fault) {
  while (suffers(descriptor, fault)) usleep(20000);
}

static int fails(int descriptor, const char* fault, int error) {
  if (!suffers(descriptor, fault)) return 0;
  errno = error;
  return 1;
}

static int is_broken(int descriptor) {
  hang_while(descriptor, "hangs");
  return fails(descriptor, "dead", EIO);
}

int fsync(int descriptor) {
  hang_while(descriptor, "sync-hangs");
  if (is_broken(descriptor) || fails(descriptor, "read-only", EROFS) ||
      fails(descriptor, "sync-fails", EIO))
    return -1;
  return syscall(SYS_fsync, descriptor);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  hang_while(descriptor, "write-hangs");
  if (is_broken(descriptor) || fails(descriptor, "read-only", EROFS) ||
      fails(descriptor, "full", ENOSPC))
    return -1;
  const ssize_t written = syscall(SYS_pwrite64, descriptor, bytes, count, offset);
  if (written > 0 && suffers(descriptor, "garbles")) {
    const char wrong = (char)~*(const char*)bytes;
    syscall(SYS_pwrite64, descriptor, &wrong, 1, offset);
  }
  return written;
}

ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
  if (suffers(descriptor, "read-slow")) sleep(5);
  struct stat file;
  if (fstat(descriptor, &file) == 0 && (file.st_mode & S_ISVTX) != 0) {
    errno = EIO;
    return -1;
  }
  return is_broken(descriptor) ? -1 : syscall(SYS_pread64, descriptor, bytes, count, offset);
}
