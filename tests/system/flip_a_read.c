// For LD_PRELOAD. Each read that meets the double 0.1234567 adds a byte to the file $READS.
// The one that makes it $FLIP_AT bytes long gets one bit of that value wrong.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
  const double marked = 0.1234567;
  const ssize_t size = syscall(SYS_pread64, descriptor, bytes, count, offset);
  char* const found = size > 0 ? memmem(bytes, size, &marked, sizeof marked) : NULL;
  if (found == NULL) return size;
  const int reads = open(getenv("READS"), O_CREAT | O_APPEND | O_WRONLY, 0600);
  if (write(reads, "r", 1) == 1 && lseek(reads, 0, SEEK_CUR) == atoi(getenv("FLIP_AT")))
    found[4] ^= 1;
  close(reads);
  return size;
}
