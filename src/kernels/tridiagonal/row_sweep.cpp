#include "kernels/tridiagonal/row_sweep.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/tridiagonal/row_sweep.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "kernels/fft/waves-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

using namespace lanes;

Pacer pacer_for(const Waves& waves, const Prefetch& prefetch) {
  return {prefetch, std::ssize(waves.pairs) * kLaneCount};
}

// source(pair) is the right-hand side in these lanes.
template <class Source>
HWY_INLINE void eliminate(const Waves waves, const RowElimination cell, Index lane, Pacer& pacer,
                          const Source& source) {
  const Real dy = all(cell.dy), below = all(cell.link_below), above = all(cell.link_above);
  const Real lane_shift = load_real(waves.lane_shifts + lane);
  Index at = lane;
  for (const WavePair& pair : waves.pairs) {
    pacer.advance(kWidth);
    const Real leak = multiply_add(dy, lane_shift + all(pair.shift), load_real(cell.leaks + at));
    const Real inverse = all(1) / (leak + above);
    const Real gain = above * inverse;
    const Couple sum = plus_times(source(pair), below, load_pair(cell.partial_below + lane, pair));
    store(gain, cell.gains + at);
    store(gain * leak, cell.leaks + at);
    store_pair(inverse * sum, cell.partial + lane, pair);
    at += kLaneCount;
  }
}

// partial(pair) is the cell's in these lanes, and take(pair, p) sees the solution.
template <class Partial, class Take>
HWY_INLINE void substitute_lanes(const Waves waves, const RowSubstitution cell, Index lane,
                                 Pacer& pacer, const Partial& partial, const Take& take) {
  const double* gain = cell.gains + lane;
  for (const WavePair& pair : waves.pairs) {
    pacer.advance(kWidth);
    const Couple p = plus_times(partial(pair), load_real(gain), load_pair(cell.above + lane, pair));
    store_pair(p, cell.solution + lane, pair);
    take(pair, p);
    gain += kLaneCount;
  }
}

}  // namespace

void eliminate_source_row(const Waves& waves, const RowElimination& cell, double weight,
                          const Prefetch& prefetch) {
  Pacer pacer = pacer_for(waves, prefetch);
  for (Index lane = 0; lane < kLaneCount; lane += kWidth)
    eliminate(waves, cell, lane, pacer, [row = cell.partial + lane, weight](const WavePair& pair) {
      return all(weight) * load_pair(row, pair);
    });
}

void eliminate_sheets_row(const Waves& waves, const RowElimination& cell, const double* sheets,
                          const Prefetch& prefetch) {
  Pacer pacer = pacer_for(waves, prefetch);
  for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
    const Couple values = load_couple(sheets + lane);
    eliminate(waves, cell, lane, pacer,
              [&](const WavePair& pair) { return source_of(values, pair); });
  }
}

void substitute_row(const Waves& waves, const RowSubstitution& cell, const double* other_partial,
                    const Prefetch& prefetch) {
  Pacer pacer = pacer_for(waves, prefetch);
  for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
    const auto partial = [row = cell.partial, other_partial, lane](const WavePair& pair) {
      return load_pair(row + lane, pair) + load_pair(other_partial + lane, pair);
    };
    substitute_lanes(waves, cell, lane, pacer, partial, [](const WavePair&, const Couple&) {});
  }
}

void substitute_and_trace_row(const Waves& waves, const RowSubstitution& cell, double* traces,
                              const Prefetch& prefetch) {
  Pacer pacer = pacer_for(waves, prefetch);
  for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
    Couple sums{zero(), zero()};
    substitute_lanes(
        waves, cell, lane, pacer,
        [row = cell.partial + lane](const WavePair& pair) { return load_pair(row, pair); },
        [&](const WavePair& pair, const Couple& p) { sums = sums + traces_of(p, pair); });
    store(sums, traces + lane);
  }
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(eliminate_source_row);
HWY_EXPORT(eliminate_sheets_row);
HWY_EXPORT(substitute_row);
HWY_EXPORT(substitute_and_trace_row);

void eliminate_source(const Waves& waves, const RowElimination& cell, double weight,
                      const Prefetch& prefetch) {
  HWY_DYNAMIC_DISPATCH(eliminate_source_row)(waves, cell, weight, prefetch);
}

void eliminate_sheets(const Waves& waves, const RowElimination& cell, const double* sheets,
                      const Prefetch& prefetch) {
  HWY_DYNAMIC_DISPATCH(eliminate_sheets_row)(waves, cell, sheets, prefetch);
}

void substitute(const Waves& waves, const RowSubstitution& cell, const double* other_partial,
                const Prefetch& prefetch) {
  HWY_DYNAMIC_DISPATCH(substitute_row)(waves, cell, other_partial, prefetch);
}

void substitute_and_trace(const Waves& waves, const RowSubstitution& cell, double* traces,
                          const Prefetch& prefetch) {
  HWY_DYNAMIC_DISPATCH(substitute_and_trace_row)(waves, cell, traces, prefetch);
}

}  // namespace millrace::inline kernels
#endif
