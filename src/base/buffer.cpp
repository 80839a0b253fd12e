#include "base/buffer.hpp"

#include <sys/mman.h>

#include <cstring>
#include <new>
#include <utility>

#include "base/error.hpp"
#include "base/machine.hpp"
#include "base/sparse_buffer.hpp"

namespace millrace::inline base {
namespace {

constexpr std::size_t kSmallestMapped = std::size_t{2} << 20;  // one huge page
constexpr std::align_val_t kAlignment{kVectorDoubles * sizeof(double)};

thread_local PageReserve* reserve = nullptr;

struct WithoutReserve {
  WithoutReserve() = default;
  WithoutReserve(const WithoutReserve&) = delete;
  WithoutReserve& operator=(const WithoutReserve&) = delete;
  ~WithoutReserve() { reserve = before; }

  PageReserve* before = std::exchange(reserve, nullptr);
};

template <class Real>
Real* allocate(Index size) {
  const std::size_t bytes = size * sizeof(Real);
  if (bytes < kSmallestMapped) return new (kAlignment) Real[size]();
  if (void* const kept = reserve != nullptr ? reserve->take(bytes) : nullptr)
    return static_cast<Real*>(kept);
  void* data = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (data == MAP_FAILED)
    fail_errno("cannot allocate {} MB{}", bytes / 1000000, under_address_space_limit());
  ::madvise(data, bytes, MADV_HUGEPAGE);
  return static_cast<Real*>(data);
}

}  // namespace

template <class Real>
BufferOf<Real>::BufferOf(Index size) : data_(allocate<Real>(size), Release{size}) {}

template <class Real>
void BufferOf<Real>::Release::operator()(Real* data) const {
  if (size * sizeof(Real) < kSmallestMapped) {
    ::operator delete[](data, kAlignment);
  } else if (reserve != nullptr) {
    reserve->keep(data, size * sizeof(Real));
  } else {
    ::munmap(data, size * sizeof(Real));
  }
}

template class BufferOf<double>;
template class BufferOf<float>;

template <class Real>
SparseBuffer<Real>::SparseBuffer(Index size) {
  const WithoutReserve meanwhile;
  buffer_ = BufferOf<Real>(size);
}

template <class Real>
SparseBuffer<Real>::~SparseBuffer() {
  const WithoutReserve meanwhile;
  buffer_ = {};
}

template class SparseBuffer<double>;
template class SparseBuffer<float>;

PageReserve::PageReserve() { reserve = this; }

PageReserve::Closed::Closed(PageReserve& pages) : pages_(pages) { pages.close(); }
PageReserve::Closed::~Closed() { reserve = &pages_; }

// A mapping is only ever shortened. To lengthen it might move it, and break up its huge pages.
void* PageReserve::take(std::size_t bytes) {
  const auto fit = kept_.lower_bound(bytes);
  if (fit == kept_.end() || fit->first > bytes + bytes / 2 ||
      ::mremap(fit->second, fit->first, bytes, 0) == MAP_FAILED)
    return nullptr;
  return std::memset(kept_.extract(fit).mapped(), 0, bytes);
}

void PageReserve::touch() {
  for (const auto& [bytes, data] : kept_) std::memset(data, 0, bytes);
}

void PageReserve::close() {
  for (const auto& [bytes, data] : kept_) ::munmap(data, bytes);
  kept_.clear();
  reserve = nullptr;
}

}  // namespace millrace::inline base
