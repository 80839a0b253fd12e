#include "base/vector_width.hpp"

#include <hwy/targets.h>

#include <cstdint>

namespace millrace::inline base {

void limit_vector_width(int bits) {
  std::int64_t disabled = 0;
  if (bits < 512) disabled |= HWY_AVX3 | HWY_AVX3_DL;
  if (bits < 256) disabled |= HWY_AVX2;
  if (bits < 128) disabled |= HWY_SSE4 | HWY_SSSE3;
  hwy::DisableTargets(disabled);
}

}  // namespace millrace::inline base
