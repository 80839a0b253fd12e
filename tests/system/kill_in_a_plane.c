// Preloaded, it kills the process at its KILL_AT'th write to x_1.h5 or sync of it. With TEAR set,
// half of that write is made first. With FREEZE set, the process only stops there.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_fatal(int descriptor) {
  static int count;
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const char* name = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '/') : NULL;
  if (name == NULL || strcmp(name, "/x_1.h5") != 0 || ++count != atoi(getenv("KILL_AT"))) return 0;
  return getenv("FREEZE") == NULL || raise(SIGSTOP) != 0;
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (!is_fatal(descriptor)) return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
  if (getenv("TEAR") != NULL) syscall(SYS_pwrite64, descriptor, bytes, size / 2, offset);
  return raise(SIGKILL);
}

int fsync(int descriptor) {
  return is_fatal(descriptor) ? raise(SIGKILL) : (int)syscall(SYS_fsync, descriptor);
}
