#include "kernels/transform/strip_sweep.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/transform/strip_sweep.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "kernels/transform/complex-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::HWY_NAMESPACE {
namespace {

using namespace lanes;

// Two pairs are swept together, so that one's division runs while the other's is awaited.
struct Batch {
  WavePair first, second;
};

struct Amplitudes {
  Complex wave, opposite;
};

HWY_INLINE Amplitudes read(Bundles row, const WavePair& pair, Index lane) {
  if (row.first == nullptr) return {zero(), zero()};
  return {load(row[pair.place] + lane), load(row[pair.opposite_place] + lane)};
}

HWY_INLINE void write(const Amplitudes& value, Bundles row, const WavePair& pair, Index lane) {
  store(value.wave, row[pair.place] + lane);
  store(value.opposite, row[pair.opposite_place] + lane);
}

HWY_INLINE void prefetch(Bundles row, const WavePair& pair) {
  if (row.first == nullptr) return;
  prefetch_bundle(row[pair.place]);
  prefetch_bundle(row[pair.opposite_place]);
}

// What elimination keeps of one pair in one cell: p(j) = partial + gain p(j + 1).
struct Eliminated {
  Amplitudes partial;
  Real gain;
};

struct Elimination {
  Real shift, leak;
  Amplitudes partial;

  HWY_INLINE Elimination(const Strip& strip, const WavePair& pair, Index lane)
      : shift(load_real(strip.lane_shifts + lane) + all(pair.shift)),
        leak(all(strip.ladder.link[0])),
        partial(read(strip.below, pair, lane)) {}

  template <bool kSheets>
  HWY_INLINE Eliminated step(const Strip& strip, const WavePair& pair, Index j, Index lane) {
    const Real below = all(strip.ladder.link[j]), above = all(strip.ladder.link[j + 1]);
    leak = leak + all(strip.ladder.dy[j]) * shift;
    const Real inverse = all(1) / (leak + above), gain = above * inverse;
    leak = gain * leak;
    Amplitudes sum{below * partial.wave, below * partial.opposite};
    if (const StripCell& cell = strip.cells[j]; cell.source.first != nullptr) {
      const Amplitudes source = read(cell.source, pair, lane);
      const Real weight = all(cell.weight);
      sum = {sum.wave + weight * source.wave, sum.opposite + weight * source.opposite};
    }
    if (kSheets) {
      const double* const sheets = strip.sheets + 2 * j * kBundle + lane;
      const Complex b = load(sheets + kBundle);
      const Complex even = load(sheets) - all(pair.versine) * b, odd = all(pair.sin) * b;
      sum = {sum.wave + plus_i(even, odd), sum.opposite + minus_i(even, odd)};
    }
    partial = {inverse * sum.wave, inverse * sum.opposite};
    return {partial, gain};
  }
};

HWY_INLINE Amplitudes substitute(const Eliminated& cell, const Amplitudes& next) {
  return {cell.partial.wave + cell.gain * next.wave,
          cell.partial.opposite + cell.gain * next.opposite};
}

HWY_INLINE void add_traces(const Amplitudes& p, const WavePair& pair, Complex& value,
                           Complex& rise) {
  const Complex sum = all(pair.share) * (p.wave + p.opposite);
  value = value + sum;
  rise = rise + plus_i(all(pair.versine) * sum, all(pair.share * pair.sin) * (p.wave - p.opposite));
}

template <bool kSheets>
void sweep_batch(const Strip strip, const Batch batch, const Batch next, Index lane,
                 Eliminated* HWY_RESTRICT kept) {
  const Index cells = strip.ladder.cells;
  Elimination first(strip, batch.first, lane), second(strip, batch.second, lane);
  for (Index j = 0; j < cells; ++j) {
    if (lane == 0) prefetch(strip.cells[j].source, next.first);
    kept[2 * j] = first.step<kSheets>(strip, batch.first, j, lane);
    kept[2 * j + 1] = second.step<kSheets>(strip, batch.second, j, lane);
  }
  Amplitudes p = read(strip.above, batch.first, lane), q = read(strip.above, batch.second, lane);
  for (Index j = cells - 1; j >= 0; --j) {
    if (lane == 0) prefetch(strip.cells[j].source, next.second);
    p = substitute(kept[2 * j], p);
    q = substitute(kept[2 * j + 1], q);
    if (const Bundles row = strip.cells[j].solution; row.first != nullptr) {
      write(p, row, batch.first, lane);
      write(q, row, batch.second, lane);
    }
    if (strip.traces == nullptr) continue;
    double* const traces = strip.traces + 2 * j * kBundle + lane;
    Complex value = load(traces), rise = load(traces + kBundle);
    add_traces(p, batch.first, value, rise);
    add_traces(q, batch.second, value, rise);
    store(value, traces);
    store(rise, traces + kBundle);
  }
}

// An odd pair out is swept twice over, and counted once.
Batch batch_at(std::span<const WavePair> waves, Index n) {
  if (n + 1 < std::ssize(waves)) return {waves[n], waves[n + 1]};
  Batch last{waves.back(), waves.back()};
  last.second.share = 0;
  return last;
}

}  // namespace

void sweep_waves(const Strip& strip, double* scratch) {
  static_assert(2 * sizeof(Eliminated) <= strip_scratch_size(1) * sizeof(double));
  const auto sweep = strip.sheets != nullptr ? sweep_batch<true> : sweep_batch<false>;
  for (Index n = 0; n < std::ssize(strip.waves); n += 2)
    for (Index lane = 0; lane < kLaneCount; lane += kWidth)
      sweep(strip, batch_at(strip.waves, n), batch_at(strip.waves, n + 2), lane,
            reinterpret_cast<Eliminated*>(scratch));
}

}  // namespace millrace::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace {

HWY_EXPORT(sweep_waves);

void sweep_strip(const Strip& strip, double* scratch) {
  HWY_DYNAMIC_DISPATCH(sweep_waves)(strip, scratch);
}

}  // namespace millrace
#endif
