// The vectors of formulas that are written once for all processors, and so cannot name Highway's.
// Highway compiles this once for each target, hence the guard.
#if defined(MILLRACE_FORMULA_VALUE) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FORMULA_VALUE
#undef MILLRACE_FORMULA_VALUE
#else
#define MILLRACE_FORMULA_VALUE
#endif

#include <hwy/highway.h>

#include <limits>

#include "grid/velocity.hpp"
#include "kernels/fused-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::formula {

namespace hn = hwy::HWY_NAMESPACE;

// A formula is written for the plainest processor, and becomes vector code only inside a kernel
// that is HWY_FLATTEN. So nothing here is HWY_INLINE, which the formula itself could not obey. One
// that is not inlined is slow but right, since a type with its own copy constructor is never passed
// in a register, about which the two sides would disagree.
template <class Tag>
struct alignas(sizeof(hn::Vec<Tag>)) Value {
  explicit Value(hn::Vec<Tag> given) : lanes(given) {}
  // NOLINTNEXTLINE(google-explicit-constructor)
  Value(double all) : lanes(hn::Set(Tag(), static_cast<hn::TFromD<Tag>>(all))) {}
  Value(const Value& other) : lanes(other.lanes) {}  // NOLINT(modernize-use-equals-default)
  Value& operator=(const Value&) = default;

  // NOLINTBEGIN(bugprone-macro-parentheses)
#define MILLRACE_OF_VALUES(name, result, ...) \
  friend HWY_ATTR Value name(__VA_ARGS__) { return Value(result); }
  // NOLINTEND(bugprone-macro-parentheses)
  using In = const Value&;
  MILLRACE_OF_VALUES(operator+, a.lanes + b.lanes, In a, In b)
  MILLRACE_OF_VALUES(operator-, a.lanes - b.lanes, In a, In b)
  MILLRACE_OF_VALUES(operator*, a.lanes* b.lanes, In a, In b)
  MILLRACE_OF_VALUES(operator/, a.lanes / b.lanes, In a, In b)
  MILLRACE_OF_VALUES(operator-, hn::Neg(a.lanes), In a)
  MILLRACE_OF_VALUES(sqrt, hn::Sqrt(a.lanes), In a)
  MILLRACE_OF_VALUES(abs, hn::Abs(a.lanes), In a)
  // Highway's own Min and Max give zeros of either sign, by the processor.
  MILLRACE_OF_VALUES(min, hn::IfThenElse(b.lanes < a.lanes, b.lanes, a.lanes), In a, In b)
  MILLRACE_OF_VALUES(max, hn::IfThenElse(a.lanes < b.lanes, b.lanes, a.lanes), In a, In b)
  MILLRACE_OF_VALUES(multiply_add, HWY_NAMESPACE::multiply_add(a.lanes, b.lanes, c.lanes), In a,
                     In b, In c)
  MILLRACE_OF_VALUES(negated_multiply_add,
                     HWY_NAMESPACE::negated_multiply_add(a.lanes, b.lanes, c.lanes), In a, In b,
                     In c)
#undef MILLRACE_OF_VALUES

  hn::Vec<Tag> lanes;
};

// What every accessor of a formula has beside the fields: the place of its vector of cells.
template <class Tag>
struct Place {
  using Value = formula::Value<Tag>;
  static constexpr double kLeast = std::numeric_limits<hn::TFromD<Tag>>::min();

  // A ghost cell gets just the place of the cell that it stands for.
  Value x(int field) const {
    const auto index = all(i) + hn::Iota(Tag(), 0);
    const auto inside = index - all(grid->nx) * hn::Floor(index / all(grid->nx));
    const auto moved = (inside + all(field == kU ? 0 : 0.5)) * all(grid->dx()) + all(travelled);
    return Value(hn::IfThenElse(moved < all(grid->lx), moved, moved - all(grid->lx)));
  }
  Value z(int field) const {
    return Value((static_cast<double>(wrap(k, grid->nz)) + (field == kW ? 0 : 0.5)) * grid->dz());
  }

  // lines.from(j, k, i) points to a map's floats, from that cell on along x.
  template <class Lines>
  Value mapped(const Lines& lines, Index j) const {
    return Value(widened(lines.from(j, k, i)));
  }
  template <class Lines>
  Value between(const Lines& lines, Index j, Index dk, Index di, double part) const {
    const float* const first = lines.from(j, k + dk, i + di);
    const auto behind = widened(first);
    return Value(HWY_NAMESPACE::multiply_add(all(part), widened(first + 1) - behind, behind));
  }

  static hn::Vec<Tag> widened(const float* values) {
    const auto floats = hn::LoadU(hn::Rebind<float, Tag>(), values);
    if constexpr (std::is_same_v<hn::TFromD<Tag>, float>)
      return floats;
    else
      return hn::PromoteTo(Tag(), floats);
  }

  static hn::Vec<Tag> all(auto value) { return Value(static_cast<double>(value)).lanes; }

  const Grid* grid = nullptr;
  double travelled = 0;  // by the computing frame, less whole lengths of the box
  // Of the first lane, in the whole grid.
  Index k = 0;
  Index i = 0;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE::formula
HWY_AFTER_NAMESPACE();

#endif
