// Preloaded, it stops the process just before that gives final.h5 its name.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

int rename(const char* from, const char* to) {
  const char* name = strrchr(from, '/');
  if (name != NULL && strcmp(name, "/final.h5.part") == 0) raise(SIGSTOP);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
