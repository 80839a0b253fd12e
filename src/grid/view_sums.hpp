// The BitSums of views.
#pragma once

#include "base/bit_sum.hpp"
#include "grid/view.hpp"

namespace millrace::inline grid {

// Of the view's cells at the heights `y`.
template <class T>
BitSum<std::remove_const_t<T>> bit_sum(const BasicView<T>& view, Range y) {
  const Box& box = view.box;
  BitSum<std::remove_const_t<T>> sum = 0;
  for (Index j = y.begin; j < y.end; ++j)
    sum += base::bit_sum(view.line(j, box.z.begin), box.x.size(), box.z.size(), view.stride_z);
  return sum;
}

// Of the ghost cells just before the view in z, and just past it, at the heights `y`.
template <class T>
BitSum<std::remove_const_t<T>> sum_before_z(const BasicView<T>& view, Range y) {
  const Box& box = view.box;
  return bit_sum(view.sub({y, {box.z.begin - 1, box.z.begin}, box.x}), y);
}
template <class T>
BitSum<std::remove_const_t<T>> sum_past_z(const BasicView<T>& view, Range y) {
  const Box& box = view.box;
  return bit_sum(view.sub({y, {box.z.end, box.z.end + 1}, box.x}), y);
}
// Of one layer of ghosts on all four sides, without the corners.
template <class T>
BitSum<std::remove_const_t<T>> sum_of_ghosts(const BasicView<T>& view, Range y) {
  BitSum<std::remove_const_t<T>> sum = sum_before_z(view, y) + sum_past_z(view, y);
  for (Index j = y.begin; j < y.end; ++j)
    for (Index k = view.box.z.begin; k < view.box.z.end; ++k)
      sum += bits_of(view.line(j, k)[-1]) + bits_of(view(j, k, view.box.x.end));
  return sum;
}

// Of all their cells and profiles. Arrays with the same bits have the same sum, wherever they lie.
inline std::uint64_t bit_sum(std::span<const NamedArray> arrays) {
  std::uint64_t sum = 0;
  for (const auto& [name, view] : arrays) {
    const Range y = view.box().y;
    if (view.box().empty()) continue;
    if (view.profile != nullptr) sum += base::bit_sum(view.profile + y.begin, y.size());
    std::visit([&](const auto& cells) { sum += bit_sum(cells, y); }, view.fluctuation);
  }
  return sum;
}

}  // namespace millrace::inline grid
