// Moves the cells of a halo message between their field and their places among a plane's values.
// Highway compiles this once for each target, hence the guard.
#if defined(MILLRACE_KERNELS_GHOST_MOVES) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_KERNELS_GHOST_MOVES
#undef MILLRACE_KERNELS_GHOST_MOVES
#else
#define MILLRACE_KERNELS_GHOST_MOVES
#endif

#include "grid/view.hpp"
#include "kernels/coding/ghost_plan.hpp"
#include "kernels/lanes/squares-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Ghosts are cold when they arrive, so `scatter` fetches those of the next plane meanwhile.
// `gather` shows each value to `see`, in a vector whose other lanes are values too, or zeros.
template <class Real>
class GhostMoves {
 public:
  HWY_INLINE GhostMoves(Real* values, Index j) : values_(values), j_(j) {}

  HWY_INLINE void gather(const GhostLine& line, const BasicView<Real>& field, const auto& see) {
    const Real* cells = &field(j_, line.z.begin, line.x.begin);
    Real* const values = values_ + line.place;
    const Index count = line.count();
    if (is_long_row(line))
      return by_vectors(count, [&](Index n) HWY_ATTR {
        const Reals some = hn::LoadU(kTag, cells + n);
        hn::StoreU(some, kTag, values + n);
        see(some);
      });
    hn::Store(hn::Zero(kTag), kTag, values + ((count - 1) & -kLanes));
    for_each_cell(line, field.stride_z, [&](Index n, Index at) { values[n] = cells[at]; });
    for (Index n = 0; n < count; n += kLanes) see(hn::Load(kTag, values + n));
  }

  HWY_INLINE void scatter(const GhostLine& line, const BasicView<Real>& field) {
    Real* const cells = &field(j_, line.z.begin, line.x.begin);
    const Real* const values = values_ + line.place;
    const Real* const above = cells + field.stride_y;
    if (is_long_row(line))
      return by_vectors(line.x.size(), [&](Index n) HWY_ATTR {
        fetch(above + n);
        hn::StoreU(hn::LoadU(kTag, values + n), kTag, cells + n);
      });
    for_each_cell(line, field.stride_z, [&](Index n, Index at) {
      fetch(above + at);
      cells[at] = values[n];
    });
  }

  HWY_INLINE void gather(const GhostSlab& slab, const BasicView<Real>& field, const auto& see) {
    for_each_square(slab, field,
                    [&](auto layers, Real* cells, Index stride, const Places& places, Index k)
                        HWY_ATTR {
                          Reals square[kBlock];
#pragma GCC unroll 4
                          for (Index n = 0; n < kBlock; ++n)
                            square[n] = load_blocks(kTag, cells + n * stride, kBlock * stride);
                          transpose(square);
#pragma GCC unroll 4
                          for (Index n = 0; n < decltype(layers)::value; ++n) {
                            hn::StoreU(square[n], kTag, places[n] + k);
                            see(square[n]);
                          }
                        });
  }

  HWY_INLINE void scatter(const GhostSlab& slab, const BasicView<Real>& field) {
    const Index up = field.stride_y;
    for_each_square(
        slab, field,
        [&](auto layers, Real* cells, Index stride, const Places& places, Index k) HWY_ATTR {
          Reals square[kBlock];
#pragma GCC unroll 4
          for (Index n = 0; n < kBlock; ++n)
            square[n] = hn::LoadU(kTag, places[std::min<Index>(n, layers - 1)] + k);
          transpose(square);
#pragma GCC unroll 4
          for (Index n = 0; n < kBlock; ++n)
            store_blocks<layers>(square[n], cells + n * stride, kBlock * stride, up);
        });
  }

 private:
  using Reals = lanes::Vector<Real>;
  static constexpr auto kTag = lanes::kTag<Real>;
  static constexpr Index kLanes = lanes::kWidth<Real>;
  // A *block* is the lanes in 128 bits. A square has that many layers, and a vector of rows.
  static constexpr Index kBlock = std::min<Index>(16 / sizeof(Real), kLanes);
  using Places = std::array<Real*, kBlock>;

  static HWY_INLINE void fetch(const Real* cell) { __builtin_prefetch(cell, 1, 2); }
  static bool is_long_row(const GhostLine& line) {
    return line.z.size() == 1 && line.x.size() >= kLanes;
  }

  // There is at least one. The last may overlap the one before.
  static HWY_INLINE void by_vectors(Index count, const auto& body) {
    const Index last = count - kLanes;
    for (Index n = 0; n < last; n += kLanes) body(n);
    body(last);
  }

  // Calls body(its place in the line, its offset in the field).
  static HWY_INLINE void for_each_cell(const GhostLine& line, Index stride, const auto& body) {
    const Index rows = line.z.size(), columns = line.x.size();
    for (Index i = 0; i < columns; ++i)
      for (Index k = 0; k < rows; ++k) body(i * rows + k, i + k * stride);
  }

  // Calls body(the count of its layers, its first cell, the stride of rows, its layers' values, its
  // first row).
  HWY_INLINE void for_each_square(const GhostSlab& slab, const BasicView<Real>& field,
                                  const auto& body) {
    const Index stride = field.stride_z, rows = slab.z.size();
    for (Index first = 0; first < slab.x.size(); first += kBlock) {
      Real* const cells = &field(j_, slab.z.begin, slab.x.begin + first);
      Places places;
      for (Index n = 0; n < kBlock; ++n) places[n] = values_ + slab.places[first + n];
      const auto with = [&]<Index Layers>(std::integral_constant<Index, Layers> layers) HWY_ATTR {
        if constexpr (Layers <= kBlock)
          if (Layers == std::min(slab.x.size() - first, kBlock))
            for (Index k = 0; k < rows; k += kLanes) {
              const Index row = std::min(k, rows - kLanes);
              body(layers, cells + row * stride, stride, places, row);
            }
      };
      with(std::integral_constant<Index, 1>());
      with(std::integral_constant<Index, 2>());
      with(std::integral_constant<Index, 3>());
      with(std::integral_constant<Index, 4>());
    }
  }

  static HWY_INLINE void transpose([[maybe_unused]] Reals* square) {
#if HWY_TARGET != HWY_SCALAR
    lanes::transpose_blocks<Real>(square);
#endif
  }

  // Each block is `apart` after the one before.
  template <class Tag>
  static HWY_INLINE hn::Vec<Tag> load_blocks(Tag tag, const Real* first, Index apart) {
    constexpr Index kBlocks = hn::MaxLanes(Tag()) / kBlock;
    if constexpr (kBlocks == 1) {
      return hn::LoadU(tag, first);
    } else {
      const hn::Half<Tag> half;
      return Combine(tag, load_blocks(half, first + kBlocks / 2 * apart, apart),
                     load_blocks(half, first, apart));
    }
  }

  // The first Count lanes of each. It also fetches what lies `up` from them.
  template <Index Count, class V>
  static HWY_INLINE void store_blocks(V blocks, Real* first, Index apart, Index up) {
    constexpr Index kBlocks = hn::MaxLanes(hn::DFromV<V>()) / kBlock;
    if constexpr (kBlocks == 1) {
      fetch(first + up);
      store_first<Count>(blocks, first);
    } else {
      const hn::Half<hn::DFromV<V>> half;
      store_blocks<Count>(LowerHalf(half, blocks), first, apart, up);
      store_blocks<Count>(UpperHalf(half, blocks), first + kBlocks / 2 * apart, apart, up);
    }
  }
  template <Index Count, class V>
  static HWY_INLINE void store_first(V values, Real* to) {
    constexpr Index kHalf = hn::MaxLanes(hn::DFromV<V>()) / 2;
    if constexpr (Count == hn::MaxLanes(hn::DFromV<V>())) {
      hn::StoreU(values, hn::DFromV<V>(), to);
    } else {
      const hn::Half<hn::DFromV<V>> half;
      store_first<std::min(Count, kHalf)>(LowerHalf(half, values), to);
      if constexpr (Count > kHalf) store_first<Count - kHalf>(UpperHalf(half, values), to + kHalf);
    }
  }

  Real* values_;
  Index j_;
};

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
