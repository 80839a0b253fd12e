// For LD_PRELOAD. Each call on a path under $TARGET adds a byte to the file $TARGET.calls, if that
// exists. It begins with two numbers, and the calls from the first to the second give EIO.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kHeadBytes = 32 };

static int fails(const char* path) {
  const char* const target = getenv("TARGET");
  if (strncmp(path, target, strlen(target)) != 0) return 0;
  char name[PATH_MAX];
  snprintf(name, sizeof name, "%s.calls", target);
  FILE* const file = fopen(name, "r+");
  if (file == NULL) return 0;
  long first = 0, last = 0;
  const int has_range = fscanf(file, "%ld %ld", &first, &last) == 2;
  fseek(file, 0, SEEK_END);
  fputc('.', file);
  const long number = ftell(file) - kHeadBytes;
  fclose(file);
  if (!has_range || number < first || number > last) return 0;
  errno = EIO;
  return 1;
}

#define PASS(name, ...) (fails(path) ? -1 : ((typeof(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__))

int open(const char* path, int flags, int mode) { return PASS(open, path, flags, mode); }
int openat(int folder, const char* path, int flags, int mode) {
  return PASS(openat, folder, path, flags, mode);
}
int mkdir(const char* path, unsigned mode) { return PASS(mkdir, path, mode); }
int rename(const char* path, const char* to) { return PASS(rename, path, to); }
int remove(const char* path) { return PASS(remove, path); }
