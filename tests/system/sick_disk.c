// For LD_PRELOAD. A file named sync-hangs, write-hangs or sync-fails in a worker's folder makes its
// storage behave so, for as long as that file is there.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int suffers(int descriptor, const char* fault) {
  char name[32], path[PATH_MAX + 32] = {0};
  const int before = errno;
  snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
  char* const storage = readlink(name, path, PATH_MAX) > 0 ? strstr(path, "/storage/") : NULL;
  if (storage != NULL) strcpy(storage + 1, fault);
  const int found = storage != NULL && access(path, F_OK) == 0;
  errno = before;
  return found;
}

static void hang_while(int descriptor, const char* fault) {
  while (suffers(descriptor, fault)) usleep(20000);
}

int fsync(int descriptor) {
  hang_while(descriptor, "sync-hangs");
  if (!suffers(descriptor, "sync-fails")) return syscall(SYS_fsync, descriptor);
  errno = EIO;
  return -1;
}

ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  hang_while(descriptor, "write-hangs");
  return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}
