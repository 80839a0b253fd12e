// Elimination gives s(j) = gain(j - 1) s(j - 1) + source(j), and then
// p(j) = s(j) / pivot(j) + gain(j) p(j + 1).
#include "kernels/tridiagonal/column_sweep.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/tridiagonal/column_sweep.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "kernels/fft/waves-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

using namespace lanes;

constexpr Index kElement = 2 * kBundle;

// One pair's elimination on its way up the line.
struct Pivots {
  Real shift, leak, inverse, gain;
  Real carried;  // the product of the gains so far in this block

  HWY_INLINE void start(const Waves& waves, const WavePair& pair, Index lane) {
    shift = load_real(waves.lane_shifts + lane) + all(pair.shift);
    leak = inverse = gain = carried = all(0);
  }

  // Returns what this cell's p gets from a unit of s in the block's first cell.
  HWY_INLINE Real step(const Ladder& ladder, Index j) {
    leak = multiply_add(all(ladder.link[j]) * leak, inverse, all(ladder.dy[j]) * shift);
    inverse = all(1) / (leak + all(ladder.link[j + 1]));
    gain = all(ladder.link[j + 1]) * inverse;
    const Real weight = carried * inverse;
    carried = hn::Max(carried * gain, all(1e-100));  // subnormal numbers are slow
    return weight;
  }
};

// Several pairs are swept together, so that one's division runs while another's is awaited. The
// last batch is filled with a repeat.
const WavePair& pair_at(const Waves& waves, Index n) {
  return waves.pairs[std::min(n, std::ssize(waves.pairs) - 1)];
}

// s in the first cell above a cut, given gain times s from the block below without this cut.
HWY_INLINE Couple cross_cut(const Couple& passed, Real link, Real gain, const Couple& below,
                            const Couple& above) {
  return plus_times(passed, link, plus_times(below, gain, above));
}

constexpr Index kTracedPairs = 4;

struct TracedCell {
  Real weight, gain;
};
struct TracedBlock {
  Couple first_sum, first_row;  // s and the isolated solution in the first cell
};

// The sweep is linear, so it works on what the amplitudes add to the traces.
void trace_batch(const Column column, Index first, Index lane, double* traces,
                 TracedCell* HWY_RESTRICT cells, TracedBlock* HWY_RESTRICT blocks) {
  const Index count = std::ssize(column.faces) - 1;
  Pivots pivots[kTracedPairs];
#pragma GCC unroll 4
  for (Index n = 0; n < kTracedPairs; ++n) {
    pivots[n].start(column.waves, pair_at(column.waves, first + n), lane);
    blocks[n].first_sum = blocks[n].first_row = {zero(), zero()};
  }
  for (Index block = 0; block < count; ++block) {
    const Index end = column.faces[block + 1];
    for (Index j = column.faces[block]; j < end; ++j) {
#pragma GCC unroll 4
      for (Index n = 0; n < kTracedPairs; ++n) {
        cells[j * kTracedPairs + n].weight = pivots[n].step(column.ladder, j);
        cells[j * kTracedPairs + n].gain = pivots[n].gain;
      }
    }
    if (block + 1 == count) break;
#pragma GCC unroll 4
    for (Index n = 0; n < kTracedPairs; ++n) {
      const WavePair& pair = pair_at(column.waves, first + n);
      const Real counted = all(first + n < std::ssize(column.waves.pairs) ? 1 : 0);
      const auto traced = [&](const double* row) {
        return counted * traces_of(load_pair(row + lane, pair), pair);
      };
      const Couple above = traced(column.cuts[block].above);
      blocks[(block + 1) * kTracedPairs + n] = {
          cross_cut(pivots[n].carried * blocks[block * kTracedPairs + n].first_sum,
                    all(column.ladder.link[end]), pivots[n].gain, traced(column.cuts[block].below),
                    above),
          above};
      pivots[n].carried = all(1);
    }
  }
  Couple p[kTracedPairs];
#pragma GCC unroll 4
  for (Couple& value : p) value = {zero(), zero()};
  for (Index block = count - 1; block >= 0; --block) {
    const TracedBlock* const kept = blocks + block * kTracedPairs;
    const Index begin = column.faces[block];
    for (Index j = column.faces[block + 1] - 1; j >= begin; --j) {
      Couple sum = load_couple(traces + j * kElement + lane);
#pragma GCC unroll 4
      for (Index n = 0; n < kTracedPairs; ++n) {
        const TracedCell& cell = cells[j * kTracedPairs + n];
        p[n] = plus_times(cell.weight * kept[n].first_sum, cell.gain, p[n]);
        sum = sum + p[n];
      }
      store(sum, traces + j * kElement + lane);
    }
#pragma GCC unroll 4
    for (Index n = 0; n < kTracedPairs; ++n) p[n] = p[n] + kept[n].first_row;
  }
}

constexpr Index kSolvedPairs = 2;

// The correction in each end cell of a block is a partial, plus a gain times the true row above.
struct SolvedBlock {
  Couple first_partial, last_partial;
  Real first_gain, last_gain;
};

void substitute_cuts(const Column& column, const WavePair pair, Index lane,
                     const SolvedBlock* blocks) {
  Couple above{zero(), zero()};
  for (Index cut = std::ssize(column.cuts) - 1; cut >= 0; --cut) {
    const SolvedBlock& upper = blocks[(cut + 1) * kSolvedPairs];
    const SolvedBlock& lower = blocks[cut * kSolvedPairs];
    const CutRows rows = column.cuts[cut];
    above = load_pair(rows.above + lane, pair) +
            plus_times(upper.first_partial, upper.first_gain, above);
    const Couple below =
        load_pair(rows.below + lane, pair) + plus_times(lower.last_partial, lower.last_gain, above);
    store_pair(below, rows.below + lane, pair);
    store_pair(below, rows.above + lane, pair);
  }
}

// Within a block the sweep works on the sheets themselves, and only at its end on their waves.
void solve_batch(const Column column, Index first, Index lane, const double* sheets,
                 SolvedBlock* HWY_RESTRICT blocks) {
  const Index count = std::ssize(column.faces) - 1;
  Pivots pivots[kSolvedPairs];
  Couple first_sums[kSolvedPairs];
#pragma GCC unroll 2
  for (Index n = 0; n < kSolvedPairs; ++n) {
    pivots[n].start(column.waves, pair_at(column.waves, first + n), lane);
    first_sums[n] = {zero(), zero()};
  }
  for (Index block = 0; block < count; ++block) {
    const Index end = column.faces[block + 1];
    Couple sums[kSolvedPairs], sent_down[kSolvedPairs];
    Real echoes[kSolvedPairs];
#pragma GCC unroll 2
    for (Index n = 0; n < kSolvedPairs; ++n) {
      sums[n] = sent_down[n] = {zero(), zero()};
      echoes[n] = all(0);
      pivots[n].carried = all(1);
    }
    for (Index j = column.faces[block]; j < end; ++j) {
#pragma GCC unroll 2
      for (Index n = 0; n < kSolvedPairs; ++n) {
        sums[n] = plus_times(load_couple(sheets + j * kElement + lane), pivots[n].gain, sums[n]);
        const Real carried = pivots[n].carried, weight = pivots[n].step(column.ladder, j);
        sent_down[n] = plus_times(sent_down[n], weight, sums[n]);
        echoes[n] = multiply_add(weight, carried, echoes[n]);
      }
    }
#pragma GCC unroll 2
    for (Index n = 0; n < kSolvedPairs; ++n) {
      const WavePair& pair = pair_at(column.waves, first + n);
      const Pivots& last = pivots[n];
      const Real link = all(column.ladder.link[end]);
      SolvedBlock& kept = blocks[block * kSolvedPairs + n];
      kept.first_partial = plus_times(source_of(sent_down[n], pair), echoes[n], first_sums[n]);
      kept.first_gain = last.carried;
      if (block + 1 == count) continue;
      const Couple passed =
          plus_times(last.gain * source_of(sums[n], pair), last.carried, first_sums[n]);
      kept.last_partial = all(1 / column.ladder.link[end]) * passed;
      kept.last_gain = last.gain;
      first_sums[n] =
          cross_cut(passed, link, last.gain, load_pair(column.cuts[block].below + lane, pair),
                    load_pair(column.cuts[block].above + lane, pair));
    }
  }
  for (Index n = 0; n < kSolvedPairs && first + n < std::ssize(column.waves.pairs); ++n)
    substitute_cuts(column, column.waves.pairs[first + n], lane, blocks + n);
}

static_assert(kTracedPairs * sizeof(TracedCell) <= column_scratch_size(1, 0) * sizeof(double));
static_assert(std::max(kTracedPairs * sizeof(TracedBlock), kSolvedPairs * sizeof(SolvedBlock)) <=
              column_scratch_size(0, 1) * sizeof(double));

}  // namespace

void trace_column(const Column& column, double* traces, double* scratch) {
  double* const blocks = scratch + column_scratch_size(column.ladder.cells, 0);
  for (Index first = 0; first < std::ssize(column.waves.pairs); first += kTracedPairs)
    for (Index lane = 0; lane < kLaneCount; lane += kWidth)
      trace_batch(column, first, lane, traces, reinterpret_cast<TracedCell*>(scratch),
                  reinterpret_cast<TracedBlock*>(blocks));
}

void solve_column(const Column& column, const double* sheets, double* scratch) {
  for (Index first = 0; first < std::ssize(column.waves.pairs); first += kSolvedPairs)
    for (Index lane = 0; lane < kLaneCount; lane += kWidth)
      solve_batch(column, first, lane, sheets, reinterpret_cast<SolvedBlock*>(scratch));
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(trace_column);
HWY_EXPORT(solve_column);

void correct_traces(const Column& column, double* traces, double* scratch) {
  HWY_DYNAMIC_DISPATCH(trace_column)(column, traces, scratch);
}

void solve_at_cuts(const Column& column, const double* sheets, double* scratch) {
  HWY_DYNAMIC_DISPATCH(solve_column)(column, sheets, scratch);
}

}  // namespace millrace::inline kernels
#endif
