// Tells the stages which of a sweep's next inputs to bring from main memory into the cache, a
// little at a time, so that their arithmetic hides the wait.
#pragma once

#include <array>
#include <cstdint>

#include "grid/view.hpp"

namespace millrace::inline kernels {

class Fetcher {
 public:
  static constexpr Index kMostArrays = 16;

  // It may lie outside its array.
  struct Run {
    std::uintptr_t first = 0;
    Index bytes = 0;  // 0 if nothing is left
  };

  // For arrays with the strides of this one, of which it is to fetch these rows and cells.
  template <class Real>
  void begin(const BasicView<Real>& like, Range rows, Range cells) {
    constexpr Index kBytes = sizeof(Real), kLine = 64;
    plane_bytes_ = like.stride_y * kBytes;
    row_bytes_ = like.stride_z * kBytes;
    const Range bytes{cells.begin * kBytes & -kLine, cells.end * kBytes};
    from_ = rows.begin * row_bytes_ + bytes.begin;
    const bool is_one_run = bytes.size() >= row_bytes_;
    runs_ = is_one_run ? 1 : rows.size();
    run_bytes_ = bytes.size() + (is_one_run ? (rows.size() - 1) * row_bytes_ : 0);
    arrays_ = array_ = 0;
    left_ = {};
  }
  // Planes, rows and cells count from `origin`.
  void add_array(const void* origin) {
    origins_.at(arrays_) = reinterpret_cast<std::uintptr_t>(origin) + from_;
    array_ = ++arrays_;
  }
  void aim(Index j) {
    offset_ = j * plane_bytes_;
    array_ = run_ = 0;
    left_ = {};
  }

  [[gnu::always_inline]] Run next() {
    if (left_.bytes > 0) return left_;
    if (array_ == arrays_) return {};
    left_ = {origins_[array_] + offset_ + run_ * row_bytes_, run_bytes_};
    if (++run_ == runs_) {
      run_ = 0;
      ++array_;
    }
    return left_;
  }
  // Of that run.
  [[gnu::always_inline]] void note_fetched(Index bytes) {
    left_.first += bytes;
    left_.bytes -= bytes;
  }

 private:
  std::array<std::uintptr_t, kMostArrays> origins_{};
  Index arrays_ = 0;
  Index plane_bytes_ = 0, row_bytes_ = 0, from_ = 0;
  Index runs_ = 0, run_bytes_ = 0;  // in a plane of an array
  // What is left of its aim.
  Index offset_ = 0, array_ = 0, run_ = 0;
  Run left_;
};

}  // namespace millrace::inline kernels
