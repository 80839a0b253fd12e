#include "base/buffer.hpp"

#include <sys/mman.h>

#include <new>

#include "base/error.hpp"

namespace millrace::inline base {
namespace {

constexpr Index kSmallestMapped = (Index{2} << 20) / sizeof(double);  // one huge page
constexpr std::align_val_t kAlignment{kVectorDoubles * sizeof(double)};

double* allocate(Index size) {
  if (size < kSmallestMapped) return new (kAlignment) double[size]();
  const std::size_t bytes = size * sizeof(double);
  void* data = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (data == MAP_FAILED) fail_errno("cannot allocate {} MB", bytes / 1000000);
  ::madvise(data, bytes, MADV_HUGEPAGE);
  return static_cast<double*>(data);
}

}  // namespace

Buffer::Buffer(Index size) : data_(allocate(size), Release{size}) {}

void Buffer::Release::operator()(double* data) const {
  if (size < kSmallestMapped) {
    ::operator delete[](data, kAlignment);
  } else {
    ::munmap(data, size * sizeof(double));
  }
}

}  // namespace millrace::inline base
