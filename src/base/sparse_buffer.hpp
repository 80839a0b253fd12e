// A large array of which little is ever touched.
#pragma once

#include "base/buffer.hpp"

namespace millrace::inline base {

// It stays out of any PageReserve, which would take memory for all of it.
template <class Real>
class SparseBuffer {
 public:
  explicit SparseBuffer(Index size);
  SparseBuffer(SparseBuffer&&) noexcept = default;
  SparseBuffer& operator=(SparseBuffer&&) = delete;
  ~SparseBuffer();

  Real* data() { return buffer_.data(); }

 private:
  BufferOf<Real> buffer_;
};

}  // namespace millrace::inline base
