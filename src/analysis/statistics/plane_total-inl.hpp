// What the kernels that sum over a plane share. Highway compiles this once for each target, hence
// the guard.
#if defined(MILLRACE_PLANE_TOTAL) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_PLANE_TOTAL
#undef MILLRACE_PLANE_TOTAL
#else
#define MILLRACE_PLANE_TOTAL
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>

#include "analysis/statistics/plane_sums.hpp"
#include "base/buffer.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline analysis::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Reads a field's fluctuation around one vector of cells, as in u(dj, dk, di).
template <class Tag, class Real>
struct Around {
  const Real* centre;
  Index stride_y, stride_z;

  HWY_INLINE auto operator()(Index dj = 0, Index dk = 0, Index di = 0) const {
    const auto stored =
        hn::LoadU(hn::Rebind<Real, Tag>(), centre + dj * stride_y + dk * stride_z + di);
    if constexpr (std::is_same_v<Real, hn::TFromD<Tag>>)
      return stored;
    else
      return hn::PromoteTo(Tag(), stored);
  }

  // For the pass that first reads a plane from memory.
  HWY_INLINE void fetch_ahead(Index dj = 0) const {
    constexpr Index kBytesAhead = 2048;
    __builtin_prefetch(centre + dj * stride_y + kBytesAhead / sizeof(Real));
  }
};

template <class Tag, class Real>
struct Cells {
  using Vector = hn::Vec<Tag>;
  Index j;
  Index offset;  // from the first cell of any field
  Index stride_y, stride_z;
  Index k, i;  // of the first cell, in the whole grid

  // Reads whole values in the same way. In float they are fit to be factors, but not to be
  // subtracted from each other.
  struct Whole {
    Around<Tag, Real> fluctuation;
    const double* profile;  // at the cells' own height

    HWY_INLINE Vector operator()(Index dj = 0, Index dk = 0, Index di = 0) const {
      return all(profile[dj]) + fluctuation(dj, dk, di);
    }
    // The value above, less that of plane dj.
    HWY_INLINE Vector rise(Index dj) const {
      return all(profile[dj + 1] - profile[dj]) + (fluctuation(dj + 1) - fluctuation(dj));
    }
  };

  HWY_INLINE Around<Tag, Real> of(const SplitView& field) const {
    const auto* view = std::get_if<BasicView<const Real>>(&field.fluctuation);
    // Or the test would stay in every loop.
    if (view == nullptr) __builtin_unreachable();
    return {view->first + offset, stride_y, stride_z};
  }
  HWY_INLINE Whole whole(const SplitView& field) const {
    static constexpr std::array<double, 3> kNoProfile{};
    return {of(field), field.profile != nullptr ? field.profile + j : &kNoProfile[1]};
  }
  static HWY_INLINE Vector all(double value) {
    return hn::Set(Tag(), static_cast<hn::TFromD<Tag>>(value));
  }
};

// Terms are formed in double, unless they derive from this. Then they are formed in the flow's own
// precision, and summed in it over a few lines.
struct InStoredPrecision {};

// Lines that are summed in one go. Several passes over them find them in the cache.
inline constexpr Index kLinesAtOnce = 8;

// Adds up what `Terms::add` gives over the lines of a plane.
template <class Terms>
class Total {
 public:
  template <class T>
  using Sums = typename Terms::template Sums<T>;

  // The fields that the terms read have the box, strides and precision of `like`.
  Total(const Terms& terms, const SplitView& like)
      : terms_(terms),
        like_(like),
        length_(like.box().x.size()),
        in_double_(std::holds_alternative<ConstView>(like.fluctuation)) {}

  void add_lines(Index j, Range z) {
    in_double_ ? add_lines_of<double>(j, z) : add_lines_of<float>(j, z);
  }

  Sums<double> result() const {
    const Index lanes = in_double_ ? kLanes<double> : kLanes<float>;
    std::array<double, kCount> totals{};
    for (Index part = 0; part < lanes + length_ % lanes; ++part)
      for (Index sum = 0; sum < kCount; ++sum) totals[sum] += parts_[sum][part];
    return std::bit_cast<Sums<double>>(totals);
  }

 private:
  template <class Real>
  using Lane = std::conditional_t<std::is_base_of_v<InStoredPrecision, Terms>, Real, double>;
  template <class Real>
  static constexpr Index kLanes = kVectorValues<Lane<Real>>;
  template <class Real>
  using Wide = hn::CappedTag<Lane<Real>, kLanes<Real>>;
  static constexpr Index kCount = kValuesIn<Sums<double>>;

  template <class Real>
  void add_lines_of(Index j, Range z) {
    const Index rest = length_ % kLanes<Real>, whole = length_ - rest;
    for (Index lane = 0; lane < kLanes<Real>; lane += hn::MaxLanes(Wide<Real>())) {
      add_cells<Real>(j, z, {lane, whole}, lane);
      if (lane < rest) add_cells<Real>(j, z, {whole + lane, length_}, kLanes<Real> + lane);
    }
  }

  // `x` counts from the line's first cell.
  template <class Real>
  HWY_NOINLINE HWY_FLATTEN void add_cells(Index j, Range z, Range x, Index lane) {
    using Vector = hn::Vec<Wide<Real>>;
    const Terms terms = terms_;
    Sums<Vector> sums{};
    const auto like = std::get<BasicView<const Real>>(like_.fluctuation);
    for (Index k = z.begin; k < z.end; ++k) {
      const Index line = like.line(j, k) - like.first;
      for (Index i = x.begin; i < x.end; i += kLanes<Real>)
        terms.add(Cells<Wide<Real>, Real>{j, line + i, like.stride_y, like.stride_z, k,
                                          like.box.x.begin + i},
                  sums);
    }
    const auto each = std::bit_cast<std::array<Vector, kCount>>(sums);
    for (Index sum = 0; sum < kCount; ++sum) {
      std::array<Lane<Real>, hn::MaxLanes(Wide<Real>())> values;
      hn::StoreU(each[sum], Wide<Real>(), values.data());
      for (Index n = 0; n < std::ssize(values); ++n) parts_[sum][lane + n] += values[n];
    }
  }

  Terms terms_;
  const SplitView& like_;
  Index length_;
  bool in_double_;
  // A part for each lane of the widest vector, and as many for the last vector of a line, of which
  // those past its end are ignored.
  alignas(64) std::array<std::array<double, 2 * kLanes<float>>, kCount> parts_{};
};

template <class Vector>
HWY_INLINE void add_powers(Vector value, Powers<Vector>& sums) {
  const Vector square = value * value;
  sums.first += value;
  sums.second += square;
  sums.third += square * value;
  sums.fourth += square * square;
}

template <class Vector>
HWY_INLINE Vector squared(Vector value) {
  return value * value;
}

template <class... Totals>
void add_plane(Index j, Range z, Totals&... totals) {
  for (Index k = z.begin; k < z.end; k += kLinesAtOnce)
    (totals.add_lines(j, z.intersect({k, k + kLinesAtOnce})), ...);
}

template <class Terms>
auto total_of(const Terms& terms, const SplitView& like, Index j) {
  Total total(terms, like);
  add_plane(j, like.box().z, total);
  return total.result();
}

struct PlaneSpacings {
  PlaneSpacings(const Grid& grid, Index j)
      : per_dx(1 / grid.dx()),
        per_dz(1 / grid.dz()),
        per_dy(1 / grid.dy(j)),
        per_dy_below(1 / grid.dy(std::max<Index>(j - 1, 0))),
        per_gap(1 / grid.gap(j)),
        per_gap_above(1 / grid.gap(j + 1)),
        share(grid.dy(j) * per_gap / 2) {}

  double per_dx, per_dz, per_dy, per_dy_below, per_gap, per_gap_above;
  double share;  // of this cell in the control volume of v
};

// The solver's terms for v on the lower face.
template <class At>
HWY_INLINE auto advection_of_v(At at, const Flow& flow, const PlaneSpacings& d) {
  const auto u = at.whole(flow.u), w = at.whole(flow.w);
  const auto v = at.of(flow.v);
  const auto own = At::all(d.share), below = At::all(1 - d.share);
  return At::all(-d.per_dx / 2) * ((own * u(0, 0, 1) + below * u(-1, 0, 1)) * (v(0, 0, 1) - v()) +
                                   (own * u() + below * u(-1)) * (v() - v(0, 0, -1))) +
         At::all(-d.per_gap / 4) * (v(1) + v(-1)) * (v(1) - v(-1)) +
         At::all(-d.per_dz / 2) * ((own * w(0, 1) + below * w(-1, 1)) * (v(0, 1) - v()) +
                                   (own * w() + below * w(-1)) * (v() - v(0, -1)));
}

// The Laplacian, with its parts in x and z taken `along_walls` times.
template <class At>
HWY_INLINE auto diffusion_of_v(At at, const Flow& flow, const PlaneSpacings& d,
                               double along_walls) {
  const auto v = at.of(flow.v);
  return At::all(along_walls * d.per_dx * d.per_dx) * ((v(0, 0, 1) - v()) - (v() - v(0, 0, -1))) +
         At::all(along_walls * d.per_dz * d.per_dz) * ((v(0, 1) - v()) - (v() - v(0, -1))) +
         At::all(d.per_gap * d.per_dy) * (v(1) - v()) -
         At::all(d.per_gap * d.per_dy_below) * (v() - v(-1));
}

// Its fluctuation at the velocity's time, or the pressure terms would be only first order in the
// step.
template <class At>
HWY_INLINE auto present_pressure(At at, const Flow& flow) {
  const auto stored = at.of(flow.p)();
  return stored + At::all(flow.p_weight) * (stored - at.of(flow.p_before)());
}

}  // namespace millrace::inline analysis::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
