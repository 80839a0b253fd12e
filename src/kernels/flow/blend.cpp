#include "kernels/flow/blend.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/blend.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

template <class T>
HWY_INLINE T* first_of(const BasicView<T>& view, Index j, Index row, Index cell) {
  return view.line(j, view.box.z.begin + row) + cell;
}

// One field along one row.
template <class Real>
struct BlendedLine {
  HWY_INLINE BlendedLine(const Blended<Real>& field, const Push<Real>& push, Index j, Index row,
                         Index cell)
      : own(first_of(field.own, j, row, cell)),
        target(first_of(field.target, j, row, cell)),
        along_x(field.shares.along_x + cell),
        along_z(field.shares.along_z[row]),
        offset(static_cast<Real>(field.offset)),
        weight(static_cast<Real>(push.weight)),
        behind(weight != 0 ? push.behind + row * push.stride + cell : nullptr),
        ahead(weight != 0 ? push.ahead + row * push.stride + cell : nullptr) {}

  HWY_INLINE Vector<Real> change(Index i) const {
    const Spread<Real> all;
    const Vector<Real> share = multiply_add(load(along_x + i), all(1 - along_z), all(along_z));
    const Vector<Real> gap = load(target + i) - load(own + i) + all(offset);
    if (ahead == nullptr) return share * gap;
    return share * multiply_add(all(weight), load(ahead + i) - load(behind + i), gap);
  }

  Real* own;
  const Real *target, *along_x;
  Real along_z, offset, weight;
  const Real *behind, *ahead;
};

template <class V>
HWY_INLINE V changed_by(V change, V value) {
  return hn::IfThenElse(change == hn::Zero(hn::DFromV<V>()), value, value + change);
}

template <class Real>
HWY_FLATTEN BlendGains<Real> blend_cells(const Blended<Real>& field, const BlendedCells& part) {
  LineSum<Real> sum;
  LineSum<Real> squares;
  Overwriter<Real> writer;
  for (Index row = part.rows.begin; row < part.rows.end; ++row) {
    const BlendedLine<Real> line(field, field.push, part.j, row, part.cells.begin);
    along_line<Real>(part.cells.size(), [&](Index i, auto inside) HWY_ATTR {
      const Vector<Real> old = load(line.own + i);
      const Vector<Real> value = changed_by(inside(line.change(i)), old);
      sum.add(inside(value - old));
      squares.add(inside((value - old) * (value + old)));
      writer.replace(old, value, line.own + i);
    });
  }
  return {sum.total(), squares.total(), writer.growth()};
}

template <class Real>
HWY_FLATTEN BlendedDivergence<Real> add_divergence_of_blend(std::span<const Blended<Real>> velocity,
                                                            Range inner_faces,
                                                            const Spacing& spacing, double scale,
                                                            const BasicView<Real>& divergence,
                                                            const BlendedCells& part) {
  const Spread<Real> all;
  const Triple<Real> per_length = per_cell_length<Real>(spacing, scale);
  const Index j = part.j, first = part.cells.begin;
  const bool has_below = inner_faces.contains(j), has_above = inner_faces.contains(j + 1);
  Vector<Real> largest = all(0);
  Overwriter<Real> writer;
  for (Index row = part.rows.begin; row < part.rows.end; ++row) {
    const BlendedLine<Real> u(velocity[kU], velocity[kU].push, j, row, first);
    const BlendedLine<Real> below(velocity[kV], velocity[kV].push, j, row, first);
    const BlendedLine<Real> above(velocity[kV], velocity[kV].push_above, j + 1, row, first);
    const BlendedLine<Real> behind(velocity[kW], velocity[kW].push, j, row, first);
    const BlendedLine<Real> ahead(velocity[kW], velocity[kW].push, j, row + 1, first);
    Real* const to = first_of(divergence, j, row, first);
    along_line<Real>(part.cells.size(), [&](Index i, auto inside) HWY_ATTR {
      const Vector<Real> across_y =
          (has_above ? above.change(i) : all(0)) - (has_below ? below.change(i) : all(0));
      const Vector<Real> change = multiply_add(
          ahead.change(i) - behind.change(i), per_length[kW],
          multiply_add(across_y, per_length[kV], (u.change(i + 1) - u.change(i)) * per_length[kU]));
      const Vector<Real> old = load(to + i), value = changed_by(inside(change), old);
      largest = hn::Max(largest, inside(hn::Abs(value)));
      writer.replace(old, value, to + i);
    });
  }
  return {largest_lane(largest) / scale, writer.growth()};
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
BlendGains<Real> blend_cells(const Blended<Real>& field, const BlendedCells& part) {
  return MILLRACE_CHOSEN(blend_cells<Real>)(field, part);
}
MILLRACE_IN_BOTH_PRECISIONS(blend_cells);

template <class Real>
BlendedDivergence<Real> add_divergence_of_blend(std::span<const Blended<Real>> velocity,
                                                Range inner_faces, const Spacing& spacing,
                                                double scale, const BasicView<Real>& divergence,
                                                const BlendedCells& part) {
  return MILLRACE_CHOSEN(add_divergence_of_blend<Real>)(velocity, inner_faces, spacing, scale,
                                                        divergence, part);
}
MILLRACE_IN_BOTH_PRECISIONS(add_divergence_of_blend);

}  // namespace millrace::inline kernels
#endif
