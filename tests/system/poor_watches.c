// Preloaded, it makes each inotify watch count a mere opening as a writer's visit. With NO_WATCHES
// set, the user has no watch left instead.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/inotify.h>
#include <sys/syscall.h>
#include <unistd.h>

int inotify_add_watch(int descriptor, const char* path, uint32_t events) {
  if (getenv("NO_WATCHES") == NULL)
    return (int)syscall(SYS_inotify_add_watch, descriptor, path, events | IN_OPEN);
  errno = ENOSPC;
  return -1;
}
