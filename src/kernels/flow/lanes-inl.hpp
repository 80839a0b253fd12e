// Vector helpers of the flow kernels. Highway compiles this once for each target, hence the guard.
#if defined(MILLRACE_FLOW_LANES) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FLOW_LANES
#undef MILLRACE_FLOW_LANES
#else
#define MILLRACE_FLOW_LANES
#endif

#include <hwy/highway.h>

#include "kernels/flow/velocity.hpp"
#include "kernels/fused-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::flow {

namespace hn = hwy::HWY_NAMESPACE;

using Doubles = hn::CappedTag<double, kVectorDoubles>;
using Vector = hn::Vec<Doubles>;
using Triple = std::array<Vector, kComponents>;
inline constexpr Index kLanes = hn::MaxLanes(Doubles());

HWY_INLINE Vector all(double value) { return hn::Set(Doubles(), value); }
HWY_INLINE Vector load(const double* from) { return hn::LoadU(Doubles(), from); }
HWY_INLINE void store(Vector value, double* to) { hn::StoreU(value, Doubles(), to); }

HWY_INLINE double largest_lane(Vector value) {
  return hn::GetLane(hn::MaxOfLanes(Doubles(), value));
}

// A sum along a line with the same bits at every width: cell i goes to partial sum i mod 8.
class LineSum {
 public:
  HWY_INLINE LineSum() {
    for (Vector& part : parts_) part = all(0);
  }

  // Call with consecutive vectors, from i = 0. Rotating the parts keeps them in registers.
  HWY_INLINE void add(Vector value) {
    const Vector sum = parts_[0] + value;
#pragma GCC unroll 8
    for (Index part = 1; part < kParts; ++part) parts_[part - 1] = parts_[part];
    parts_[kParts - 1] = sum;
  }

  // This pairing gives the same bits however far the parts have rotated.
  HWY_INLINE double total() const {
    std::array<double, kVectorDoubles> s{};
#pragma GCC unroll 8
    for (Index part = 0; part < kParts; ++part) store(parts_[part], &s[part * kLanes]);
    return ((s[0] + s[4]) + (s[2] + s[6])) + ((s[1] + s[5]) + (s[3] + s[7]));
  }

 private:
  static constexpr Index kParts = kVectorDoubles / kLanes;
  Vector parts_[kParts];
};

HWY_INLINE void fetch(const double* address) { __builtin_prefetch(address, 0, 2); }

// A vector of cells of each component, and what lies around them.
struct Cells {
  HWY_INLINE Cells(const Velocity& velocity, Index j, Index k)
      : line{velocity[kU].line(j, k), velocity[kV].line(j, k), velocity[kW].line(j, k)},
        step{1, velocity[kU].stride_y, velocity[kU].stride_z} {}

  HWY_INLINE Vector at(int component, Index offset = 0) const {
    return load(line[component] + offset + i);
  }
  // On the cells' far faces.
  HWY_INLINE Vector ahead(int component) const { return at(component, step[component]); }
  HWY_INLINE Vector across(int component) const { return ahead(component) - at(component); }

  HWY_INLINE Vector divergence(const Triple& per_length) const {
    return multiply_add(across(kW), per_length[kW],
                        multiply_add(across(kV), per_length[kV], across(kU) * per_length[kU]));
  }

  // Twice |u|/dx + |v|/dy + |w|/dz at the cells' centres.
  HWY_INLINE Vector twice_speed(const Triple& per_length) const {
    const auto twice = [&](int c) HWY_ATTR { return hn::Abs(ahead(c) + at(c)); };
    return multiply_add(twice(kW), per_length[kW],
                        multiply_add(twice(kV), per_length[kV], twice(kU) * per_length[kU]));
  }

  std::array<double*, kComponents> line;
  std::array<Index, kComponents> step;  // to the next cell along each axis
  Index i = 0;
};

HWY_INLINE Triple per_cell_length(const Spacing& spacing) {
  return {all(spacing.per_dx), all(spacing.per_dy), all(spacing.per_dz)};
}

// Calls body(mask) for each vector of a segment, with `cells` there. mask(value) has zero in place
// of the cells past the line's end.
template <class Body>
HWY_INLINE void for_each_vector(Cells& cells, Range x, const Body& body) {
  for (cells.i = x.begin; cells.i + kLanes <= x.end; cells.i += kLanes)
    body([](Vector value) HWY_ATTR { return value; });
  if (cells.i >= x.end) return;
  const auto inside = hn::FirstN(Doubles(), x.end - cells.i);
  body([inside](Vector value) HWY_ATTR { return hn::IfThenElseZero(inside, value); });
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
