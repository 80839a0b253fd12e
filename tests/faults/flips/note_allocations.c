// Preloaded, it appends a record of each allocation and its callers to the file $ALLOCATIONS.
#define _GNU_SOURCE
#include <execinfo.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

void* __libc_malloc(size_t size);
void* __libc_memalign(size_t alignment, size_t size);

// As Allocation in process_memory.hpp.
struct Allocation {
  void* address;
  size_t size;
  void* callers[14];
};

static void* noted(void* address, size_t size) {
  static int file = -1;
  static __thread int is_inside __attribute__((tls_model("initial-exec")));
  if (is_inside) return address;
  is_inside = 1;
  if (file < 0) file = open(getenv("ALLOCATIONS"), O_CREAT | O_WRONLY | O_APPEND, 0600);
  struct Allocation allocation = {address, size, {0}};
  backtrace(allocation.callers, sizeof allocation.callers / sizeof(void*));
  if (write(file, &allocation, sizeof allocation) < 0) abort();
  is_inside = 0;
  return address;
}

void* malloc(size_t size) { return noted(__libc_malloc(size), size); }

void* aligned_alloc(size_t alignment, size_t size) {
  return noted(__libc_memalign(alignment, size), size);
}

void* mmap(void* address, size_t size, int access, int flags, int file, off_t offset) {
  return noted((void*)syscall(SYS_mmap, address, size, access, flags, file, offset), size);
}
