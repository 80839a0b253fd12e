// A fault of memory, for tests.
#pragma once

#include <cstdint>

namespace millrace {

// One bit of a value is wrong for as long as this lives.
class FlippedBit {
 public:
  template <class T>
  explicit FlippedBit(const T& value, unsigned bit = 0)
      : byte_(reinterpret_cast<std::uint8_t*>(const_cast<T*>(&value))[bit / 8]),
        mask_(1U << bit % 8) {
    flip();
  }
  FlippedBit(const FlippedBit&) = delete;
  FlippedBit& operator=(const FlippedBit&) = delete;
  ~FlippedBit() { flip(); }

 private:
  void flip() { byte_ = byte_ ^ mask_; }

  volatile std::uint8_t& byte_;
  std::uint8_t mask_;
};

}  // namespace millrace
