#include "kernels/flow/slots.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/slots.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/curvature-inl.hpp"
#include "kernels/flow/sheets-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

template <class Real>
Index chunk_values() {
  return kChunk<Real>;
}

// What the stages have fetched has mostly gone on to the last cache by now.
template <class Real>
HWY_INLINE Index rows_ahead(const Patch& patch) {
  return ceil_div(kFetchedAhead<Real>, patch.width);
}
template <class Real>
HWY_INLINE void fetch_row(const Real* line, const Patch& patch) {
  for (Index i = -kMargin; i < patch.width; i += 2 * kVectorValues<Real>) {
    __builtin_prefetch(line + i);
    __builtin_prefetch(line + i + kVectorValues<Real>);
  }
}

template <class Real>
HWY_FLATTEN FramedBits<Real> copy_rows(const Real* from, Index pitch, const Frame<Real>& frame,
                                       Sheet<Real> to, Patch patch, Ledger<Real>& ledger) {
  // Whole rows go first, and what lies outside the tile or its frame is then taken out.
  const Index ahead = rows_ahead<Real>(patch) * pitch;
  BitSum<Real> of_all = 0;
  FramedBits<Real> bits;
  const auto copy = [&](Range rows, bool are_own, bool count) MILLRACE_INLINED {
    if (rows.empty()) return;
    const Range row = patch.whole_row();
    const Index tail = (frame.own.x.end + kMargin) / kLanes<Real> * kLanes<Real> - kMargin;
    const Index head = std::min(row.begin + round_up(kMargin, kLanes<Real>), tail);
    Bits<Real> whole, outside, beside;
    for (Index k = rows.begin; k < rows.end; ++k) {
      const Real* const line = from + k * pitch;
      const Sheet<Real> sheet = to + patch.place(k);
      fetch_row(line + ahead, patch);
      unrolled<Real>(patch.whole_row(), [&](Index i) HWY_ATTR {
        const Vector<Real> value = held(load(line + i));
        Writer<Real>::lay(value, sheet + i);
        whole.add(value);
      });
      const auto take_out = [&](Range cells) MILLRACE_INLINED {
        for (Index i = cells.begin; i < cells.end; i += kLanes<Real>) {
          outside.add(hn::AndNot(load(frame.own_cells.line() + i), load(sheet + i)));
          beside.add(hn::AndNot(load(frame.all_cells.line() + i), load(sheet + i)));
        }
      };
      take_out({row.begin, head});
      take_out({tail, row.end});
    }
    const BitSum<Real> all = whole.total(), inner = are_own ? all - outside.total() : 0;
    of_all += all;
    bits.inner += inner;
    if (count) bits.frame += all - beside.total() - inner;
  };
  const std::array edges{patch.rows.begin, frame.whole.z.begin, frame.own.z.begin,
                         frame.own.z.end,  frame.whole.z.end,   patch.rows.end};
  for (int n = 0; n < 5; ++n)
    copy(patch.rows.intersect({edges[n], edges[n + 1]}), n == 2, n > 0 && n < 4);
  ledger.enter(of_all);
  return bits;
}

template <class Real, int kStages>
HWY_FLATTEN void guess_for_stages(const PressurePlanes<Real>& given, const PressureGuess* of_stages,
                                  const CurvatureWeights& weights, const Sheet<Real>* sheets,
                                  Patch patch, Ledger<Real>& ledger) {
  const PressurePlanes<Real> pressures = given;  // a copy, which no store can change
  const Index ahead = rows_ahead<Real>(patch) * pressures.pitch;
  const Curvature<Real> curvature_of(weights);
  // With one stage, the others are not used.
  const std::array guesses{Guess<Real>(of_stages[0]), Guess<Real>(of_stages[kStages / 2]),
                           Guess<Real>(of_stages[kStages - 1])};
  Writer<Real> writer(ledger);
  for (Index row = patch.rows.begin; row < patch.rows.end; ++row) {
    const Real* const newer = pressures.first[0] + row * pressures.pitch;
    const Real* const older = pressures.first[1] + row * pressures.pitch;
    std::array<Sheet<Real>, kStages> to;
#pragma GCC unroll 3
    for (int stage = 0; stage < kStages; ++stage) to[stage] = sheets[stage] + patch.place(row);
    fetch_row(newer + ahead, patch);
    fetch_row(older + ahead, patch);
    unrolled<Real>(patch.whole_row(), [&](Index i) MILLRACE_INLINED {
      const Vector<Real> p = held(load(newer + i)), p_before = held(load(older + i));
      const Vector<Real> curvature =
          curvature_of(newer + i, p, load(older + i - 1) - load(older + i + 1));
      writer.put(guesses[0](p, p_before), to[0] + i);
#pragma GCC unroll 2
      for (int stage = 1; stage < kStages; ++stage)
        writer.put(guesses[stage](p, p_before, curvature), to[stage] + i);
    });
  }
}

template <class Real>
void guess_pressures(const PressurePlanes<Real>& pressures, std::span<const PressureGuess> guesses,
                     const CurvatureWeights& curvature, const Sheet<Real>* to, Patch patch,
                     Ledger<Real>& ledger) {
  (guesses.size() == 1 ? guess_for_stages<Real, 1>
                       : guess_for_stages<Real, kMostStages>)(pressures, guesses.data(), curvature,
                                                              to, patch, ledger);
}

template <class Real>
HWY_FLATTEN BitSum<Real> bits_in(Sheet<Real> sheet, Index slots, Patch patch) {
  Bits<Real> bits;
  for (; slots > 0; --slots, sheet += kSlotValues<Real>)
    unrolled<Real>(patch.whole_rows(), [&](Index i) HWY_ATTR { bits.add(load(sheet + i)); });
  return bits.total();
}

template <class Real>
HWY_FLATTEN void clear_slot(Sheet<Real> to, Patch patch, Ledger<Real>& ledger) {
  Writer<Real> writer(ledger);
  for_each_vector<Real>(patch, [&](Index, RowPlaces row, Index i) HWY_ATTR {
    writer.put(hn::Zero(LanesOf<Real>()), to + row.here + i);
  });
}

template <class Real>
HWY_FLATTEN void mirror_slot(Sheet<Real> to, double weight, Sheet<Real> from, Patch patch,
                             Ledger<Real>& ledger) {
  const Spread<Real> all;
  Writer<Real> writer(ledger);
  for_each_vector<Real>(patch, [&](Index, RowPlaces row, Index i) HWY_ATTR {
    const Index place = row.here + i;
    writer.replace(load(to + place), all(weight) * load(from + place), to + place);
  });
}

template <class Real>
HWY_FLATTEN void add_divergence_to_w(Sheet<Real> to, double scale, const Stencil<Real>& velocity,
                                     const Spacing& spacing, Patch patch, Ledger<Real>& ledger) {
  const Triple<Real> per_length = per_cell_length<Real>(spacing, scale);
  const Stencil<Real> planes = velocity;
  Writer<Real> writer(ledger);
  for_each_vector<Real>(patch, [&](Index, RowPlaces row, Index i) HWY_ATTR {
    const RowPlaces behind{.here = row.behind, .ahead = row.here};
    const Vector<Real> both = Cells<Real>{planes, behind, i}.divergence(per_length) +
                              Cells<Real>{planes, row, i}.divergence(per_length);
    const Real* const at = to + kW * kSlotValues<Real> + row.here + i;
    const Vector<Real> old = load(at);
    writer.replace(old, old + both, at);
  });
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
Index chunk_values() {
  return MILLRACE_CHOSEN(chunk_values<Real>)();
}
MILLRACE_IN_BOTH_PRECISIONS(chunk_values);

template <class Real>
FramedBits<Real> copy_rows(const Real* from, Index pitch, const Frame<Real>& frame, Sheet<Real> to,
                           Patch patch, Ledger<Real>& ledger) {
  return MILLRACE_CHOSEN(copy_rows<Real>)(from, pitch, frame, to, patch, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(copy_rows);

template <class Real>
void guess_pressures(const PressurePlanes<Real>& pressures, std::span<const PressureGuess> guesses,
                     const CurvatureWeights& curvature, const Sheet<Real>* to, Patch patch,
                     Ledger<Real>& ledger) {
  MILLRACE_CHOSEN(guess_pressures<Real>)(pressures, guesses, curvature, to, patch, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(guess_pressures);

template <class Real>
BitSum<Real> bits_in(Sheet<Real> sheet, Index slots, Patch patch) {
  return MILLRACE_CHOSEN(bits_in<Real>)(sheet, slots, patch);
}
MILLRACE_IN_BOTH_PRECISIONS(bits_in);

template <class Real>
void clear_slot(Sheet<Real> to, Patch patch, Ledger<Real>& ledger) {
  MILLRACE_CHOSEN(clear_slot<Real>)(to, patch, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(clear_slot);

template <class Real>
void mirror_slot(Sheet<Real> to, double weight, Sheet<Real> from, Patch patch,
                 Ledger<Real>& ledger) {
  MILLRACE_CHOSEN(mirror_slot<Real>)(to, weight, from, patch, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(mirror_slot);

template <class Real>
void add_divergence_to_w(Sheet<Real> to, double scale, const Stencil<Real>& velocity,
                         const Spacing& spacing, Patch patch, Ledger<Real>& ledger) {
  MILLRACE_CHOSEN(add_divergence_to_w<Real>)(to, scale, velocity, spacing, patch, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(add_divergence_to_w);

}  // namespace millrace::inline kernels
#endif
