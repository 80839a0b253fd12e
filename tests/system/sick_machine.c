// Preloaded, it gives a machine the troubles for which the folder $TROUBLES has a file:
//   full       its disks say that they have no room
//   slow       each fsync takes as many microseconds as the file says
//   hangs      each fsync waits until this trouble is over
//   slow-files reading a coordinator's files/ waits likewise
//   no-answer  looking up dead.test waits likewise. Any other name under .test is this machine
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <unistd.h>

#define NEXT(function) ((typeof(&function))dlsym(RTLD_NEXT, #function))

// Negative if there is no such trouble.
static int trouble(const char* name) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("TROUBLES"), name);
  FILE* file = fopen(path, "re");
  int number = 0;
  if (file == NULL) return -1;
  if (fscanf(file, "%d", &number) != 1) number = 0;
  fclose(file);
  return number;
}

static void outwait(const char* name) {
  while (trouble(name) >= 0) usleep(50000);
}

int statvfs(const char* path, struct statvfs* disk) {
  const int result = NEXT(statvfs)(path, disk);
  if (trouble("full") >= 0) disk->f_bavail = disk->f_bfree = 0;
  return result;
}

int fsync(int descriptor) {
  outwait("hangs");
  const int delay = trouble("slow");
  if (delay > 0) usleep(delay);
  return NEXT(fsync)(descriptor);
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
  va_end(rest);
  if (strstr(path, "/files/") != NULL && (flags & O_ACCMODE) == O_RDONLY) outwait("slow-files");
  return NEXT(open)(path, flags, mode);
}

int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints,
                struct addrinfo** found) {
  if (name != NULL && strcmp(name, "dead.test") == 0) outwait("no-answer");
  if (name != NULL && strstr(name, ".test") != NULL) name = "127.0.0.1";
  return NEXT(getaddrinfo)(name, service, hints, found);
}
