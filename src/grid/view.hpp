// Non-owning views of three-dimensional arrays.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "grid/box.hpp"

namespace millrace::inline grid {

// The cells of `box`, addressed by global index. Lines along x are contiguous. Where the owner
// says that it has ghost cells, indices just outside `box` are valid too.
template <class T>
struct BasicView {
  T* first = nullptr;  // the cell (box.y.begin, box.z.begin, box.x.begin)
  Box box;
  Index stride_y = 0;
  Index stride_z = 0;

  // Over `data`, which holds the box in (y, z, x) order without gaps.
  static BasicView packed(T* data, const Box& box) {
    return {data, box, box.z.size() * box.x.size(), box.x.size()};
  }

  // The line's cell at i = box.x.begin.
  T* line(Index j, Index k) const {
    return first + (j - box.y.begin) * stride_y + (k - box.z.begin) * stride_z;
  }
  T& operator()(Index j, Index k, Index i) const { return line(j, k)[i - box.x.begin]; }

  BasicView sub(const Box& part) const {
    return {&(*this)(part.y.begin, part.z.begin, part.x.begin), part, stride_y, stride_z};
  }
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator BasicView<const T>() const { return {first, box, stride_y, stride_z}; }
};

using View = BasicView<double>;
using ConstView = BasicView<const double>;

// Copies the cells that the two boxes share.
template <class From, class To>
void copy_overlap(const BasicView<From>& from, const BasicView<To>& to) {
  const Box shared = from.box.intersect(to.box);
  if (shared.empty()) return;
  for (Index j = shared.y.begin; j < shared.y.end; ++j)
    for (Index k = shared.z.begin; k < shared.z.end; ++k)
      std::copy_n(&from(j, k, shared.x.begin), shared.x.size(), &to(j, k, shared.x.begin));
}

// Values in either precision.
using AnyView = std::variant<View, BasicView<float>>;
using AnyConstView = std::variant<ConstView, BasicView<const float>>;

template <class... Views>
const Box& box_of(const std::variant<Views...>& any) {
  return std::visit([](const auto& view) -> const Box& { return view.box; }, any);
}
AnyView sub_view(const AnyView& any, const Box& part);

// How an array's values are held.
struct ArrayForm {
  bool is_float = false;     // the fluctuation; else it is double
  bool has_profile = false;  // else the fluctuation is the whole value

  Index value_bytes() const { return is_float ? sizeof(float) : sizeof(double); }
  bool operator==(const ArrayForm&) const = default;
};

// A field as the step holds it: a profile along y in double, plus a fluctuation.
struct SplitView {
  SplitView() = default;
  template <class T>
  // NOLINTNEXTLINE(google-explicit-constructor)
  SplitView(const BasicView<T>& rest, const double* by_height = nullptr)
      : fluctuation(std::in_place_type<BasicView<const T>>, rest), profile(by_height) {}
  SplitView(const AnyConstView& rest, const double* by_height)
      : fluctuation(rest), profile(by_height) {}

  AnyConstView fluctuation;
  const double* profile = nullptr;  // by j, wherever the fluctuation is valid; null if it is zero

  const Box& box() const { return box_of(fluctuation); }
  ArrayForm form() const {
    return {!std::holds_alternative<ConstView>(fluctuation), profile != nullptr};
  }
  double profile_at(Index j) const { return profile != nullptr ? profile[j] : 0; }
  double operator()(Index j, Index k, Index i) const {
    const double value =
        std::visit([&](const auto& view) -> double { return view(j, k, i); }, fluctuation);
    return profile != nullptr ? profile[j] + value : value;
  }
};

// Gives the cells that the two boxes share their whole values.
void copy_overlap(const SplitView& from, const View& to);
// Gives them its two parts instead, as read_split does. Values that are in place are not touched.
void copy_parts(const SplitView& from, const AnyView& fluctuation, std::span<double> profile);

// One process's part of a named global array.
struct NamedArray {
  std::string name;
  SplitView view;
};

// The 32-bit words of some values, added modulo 2^32. A flip of any one bit changes it, and the
// sums of the parts add up to that of the whole, whatever their precision and wherever they are
// cut.
using WordSum = std::uint32_t;
WordSum word_sum(std::span<const std::uint8_t> bytes);
WordSum word_sum(std::span<const double> values);
WordSum word_sum(const AnyView& cells, std::span<const double> profile = {});

// Named global arrays that can be read a box at a time: a save, a file, an interpolation.
class ArraySource {
 public:
  virtual ~ArraySource() = default;
  // Fills all of `into.box`, or throws.
  virtual void read(std::string_view name, const View& into) = 0;
  // Likewise, and returns the sum that the values had when they were last known to be sound. So a
  // caller who compares it after their last use finds any bit that has flipped on the way.
  virtual WordSum read_summed(std::string_view name, const View& into);
  // Gives the two parts of an array as they were stored, bit for bit, or throws if that was in the
  // other precision. `profile` is for the heights of the fluctuation's box, and gets zeros if the
  // array has none. Only a source of saved state can do this. The sum is of both parts.
  virtual WordSum read_split(std::string_view name, const AnyView& fluctuation,
                             std::span<double> profile);
};

// Throws WrongBits unless values that were read from the array `name` still have their sum.
void require_as_read(WordSum found, WordSum read, std::string_view name);

// A source whose values wait while it reads others, and which therefore sums them as they come.
class SummingSource : public ArraySource {
 public:
  void read(std::string_view name, const View& into) final;
  WordSum read_summed(std::string_view name, const View& into) override = 0;
};

}  // namespace millrace::inline grid
