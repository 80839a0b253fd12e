// Brings a sweep's next inputs from main memory into the cache, a little at a time, so that the
// stages' arithmetic hides the wait.
#pragma once

#include <array>
#include <cstdint>

#include "grid/view.hpp"

namespace millrace::inline kernels {

class Fetcher {
 public:
  static constexpr Index kMostArrays = 16;

  // For arrays with the strides of this one, of which it is to fetch these cells of each row.
  template <class Real>
  void begin(const BasicView<Real>& like, Range cells) {
    constexpr Index kBytes = sizeof(Real);
    plane_bytes_ = like.stride_y * kBytes;
    row_bytes_ = like.stride_z * kBytes;
    const Range bytes{cells.begin * kBytes & -kLine, cells.end * kBytes};
    // Whole rows share the cache line between them.
    from_ = bytes.begin;
    lines_ = ceil_div(std::min(bytes.size(), row_bytes_), kLine);
    arrays_ = 0;
    aim({}, {});
  }
  // Planes and rows count from `origin`.
  void add_array(const void* origin) {
    origins_.at(arrays_++) = reinterpret_cast<std::uintptr_t>(origin) + from_;
  }
  // It will be asked once for each row of each of so many stages.
  void spread_over(Index stages) { pace_ = ceil_div(arrays_, std::max<Index>(stages, 1)); }

  void aim(Range planes, Range rows) {
    planes_left_ = rows.empty() ? 0 : planes.size();
    offset_ = planes.begin * plane_bytes_ + rows.begin * row_bytes_;
    rows_ = rows.size();
    array_ = rows_left_ = 0;
  }

  [[gnu::always_inline]] void fetch_some() {
    for (Index n = 0; n < pace_ && (rows_left_ > 0 || begin_array()); ++n) {
      for (Index line = 0; line < lines_; ++line)
        // NOLINTNEXTLINE(performance-no-int-to-ptr): it may lie outside the array
        __builtin_prefetch(reinterpret_cast<const void*>(next_ + line * kLine), 0, 2);
      next_ += row_bytes_;
      --rows_left_;
    }
  }

 private:
  static constexpr Index kLine = 64;

  [[gnu::always_inline]] bool begin_array() {
    if (planes_left_ == 0) return false;
    next_ = origins_[array_++] + offset_;
    rows_left_ = rows_;
    if (array_ < arrays_) return true;
    array_ = 0;
    offset_ += plane_bytes_;
    --planes_left_;
    return true;
  }

  std::array<std::uintptr_t, kMostArrays> origins_{};
  Index arrays_ = 0, pace_ = 0;
  Index plane_bytes_ = 0, row_bytes_ = 0, from_ = 0, lines_ = 0;
  // What is left of its aim.
  Index planes_left_ = 0, offset_ = 0, rows_ = 0, array_ = 0, rows_left_ = 0;
  std::uintptr_t next_ = 0;
};

}  // namespace millrace::inline kernels
