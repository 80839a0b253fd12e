// Large arrays of doubles.
#pragma once

#include <memory>
#include <span>

#include "base/numbers.hpp"

namespace millrace::inline base {

// Doubles in the widest vector, and in a cache line.
inline constexpr Index kVectorDoubles = 8;

// Zeroed and aligned to the widest vector. A large one is on huge pages, where the system has
// them, and takes memory only once it is touched.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(Index size);

  double* data() { return data_.get(); }
  const double* data() const { return data_.get(); }
  Index size() const { return data_ ? data_.get_deleter().size : 0; }
  double& operator[](Index i) { return data_[i]; }
  const double& operator[](Index i) const { return data_[i]; }
  std::span<double> span() { return {data(), static_cast<std::size_t>(size())}; }
  std::span<const double> span() const { return {data(), static_cast<std::size_t>(size())}; }

 private:
  struct Release {
    Index size;
    void operator()(double* data) const;
  };
  std::unique_ptr<double[], Release> data_;
};

}  // namespace millrace::inline base
