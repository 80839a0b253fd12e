// Preloaded, it fails every flock with the error number $FLOCK_ERROR, as a parallel file system
// that is mounted without locks does.
#include <errno.h>
#include <stdlib.h>

int flock(int descriptor, int operation) {
  errno = atoi(getenv("FLOCK_ERROR"));
  return -1;
}
