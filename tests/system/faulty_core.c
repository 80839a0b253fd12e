// For LD_PRELOAD. It flips a bit in the way that $FAULT names:
//   encode   in the first result of the Reed-Solomon routine
//   write    in the first large write to a file
//   read     in each large read of a file, once the process has made a connection
// Each flip deletes the file $FAULT_MARK. The first two flip only while that exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kLarge = 20000, kPlace = 12005 };

static atomic_int has_connected;

static int is_fault(const char* name) { return strcmp(getenv("FAULT"), name) == 0; }
static int takes_mark(void) { return unlink(getenv("FAULT_MARK")) == 0; }

void ec_encode_data(int bytes, int inputs, int outputs, unsigned char* tables,
                    unsigned char** input, unsigned char** output) {
  __typeof__(&ec_encode_data) real = dlsym(RTLD_NEXT, "ec_encode_data");
  real(bytes, inputs, outputs, tables, input, output);
  if (is_fault("encode") && takes_mark()) output[0][kPlace] ^= 16;
}

ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  if (count > kLarge && is_fault("write") && takes_mark()) ((char*)bytes)[kPlace] ^= 16;
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}

int connect(int socket, const void* address, unsigned length) {
  has_connected = 1;
  return syscall(SYS_connect, socket, address, length);
}

ssize_t pread(int file, void* bytes, size_t count, off_t offset) {
  const ssize_t done = syscall(SYS_pread64, file, bytes, count, offset);
  if (done > kLarge && has_connected && is_fault("read")) {
    ((char*)bytes)[kPlace] ^= 16;
    takes_mark();
  }
  return done;
}
