// Vector helpers of the flow kernels. Highway compiles this once for each target, hence the guard.
#if defined(MILLRACE_FLOW_LANES) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FLOW_LANES
#undef MILLRACE_FLOW_LANES
#else
#define MILLRACE_FLOW_LANES
#endif

#include <hwy/highway.h>

#include "kernels/flow/sheet.hpp"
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

// A number of cells along each axis.
struct Shift {
  int x = 0;
  int y = 0;
  int z = 0;

  constexpr Shift operator+(Shift other) const { return {x + other.x, y + other.y, z + other.z}; }
  constexpr Shift operator-() const { return {-x, -y, -z}; }
  constexpr Shift operator-(Shift other) const { return *this + -other; }
};

// One cell along an axis.
constexpr Shift along(int axis) { return {axis == kU, axis == kV, axis == kW}; }

// A vector of cells of a plane, and what lies around them.
template <bool kInScratch = false>
struct Cells {
  HWY_INLINE Vector at(int slot, Shift shift = {}) const {
    const Sheet& sheet = shift.y < 0 ? planes.below : shift.y > 0 ? planes.above : planes.here;
    if constexpr (kInScratch)
      return load(sheet.slots[0] + (row * kScratchPitch + i) +
                  (slot * kSlotDoubles + shift.z * kScratchPitch + shift.x));
    return load(sheet.slots[slot] + (row + shift.z) * planes.here.pitch + i + shift.x);
  }
  // A velocity component on the cells' far faces, and its change across them.
  HWY_INLINE Vector ahead(int component) const { return at(component, along(component)); }
  HWY_INLINE Vector across(int component) const { return ahead(component) - at(component); }

  HWY_INLINE Vector divergence(const Triple& per_length) const {
    return multiply_add(across(kW), per_length[kW],
                        multiply_add(across(kV), per_length[kV], across(kU) * per_length[kU]));
  }

  Stencil planes;
  Index row = 0;
  Index i = 0;
};

HWY_INLINE Triple per_cell_length(const Spacing& spacing, double scale = 1) {
  return {all(scale * spacing.per_dx), all(scale * spacing.per_dy), all(scale * spacing.per_dz)};
}

// Of the first vector that meets a patch. No margin is wider than four cells.
constexpr Index first_cell(Patch patch) {
  return patch.cells.begin < 0 ? -std::max<Index>(kLanes, 4) : 0;
}

// Calls body(row, i) for each aligned vector that meets the patch.
template <class Body>
HWY_INLINE void for_each_vector(Patch patch, const Body& body) {
  for (Index row = patch.rows.begin; row < patch.rows.end; ++row)
    for (Index i = first_cell(patch); i < patch.cells.end; i += kLanes) body(row, i);
}

// Calls body(i, inside) for each vector of a line of `count` cells, and a few more, so that there
// are eight cells for each partial sum of a LineSum. inside(value) has zero in place of the cells
// past the line's end.
template <class Body>
HWY_INLINE void along_line(Index count, const Body& body) {
  Index i = 0;
  for (; i + kLanes <= count; i += kLanes) body(i, [](Vector value) HWY_ATTR { return value; });
  for (; i < round_up(count, kVectorDoubles); i += kLanes) {
    const auto mask = hn::FirstN(Doubles(), std::max<Index>(count - i, 0));
    body(i, [mask](Vector value) HWY_ATTR { return hn::IfThenElseZero(mask, value); });
  }
}

// Calls body(rows, group) for each group of a tile's rows.
template <class Body>
HWY_INLINE void for_each_group(Range rows, const Body& body) {
  for (Index first = rows.begin, group = 0; first < rows.end; first += kRowsInGroup, ++group)
    body(Range{first, std::min(first + kRowsInGroup, rows.end)}, group);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
