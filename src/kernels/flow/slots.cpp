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

template <class Real>
HWY_FLATTEN FramedBits<Real> copy_rows(const Real* from, Index pitch, const Frame<Real>& frame,
                                       Sheet<Real> to, Patch patch, Ledger<Real>& ledger) {
  const Range row = patch.whole_row();
  const Range own_rows = frame.own.z, all_rows = frame.whole.z;
  // The vectors of a row that hold only the tile's own cells.
  const Index first_plain = row.begin + round_up(kMargin, kLanes<Real>);
  const Index end_plain = frame.own.x.end - kLanes<Real> + 1;
  Bits<Real> plain, in_rim, beside;
  for (Index k = patch.rows.begin; k < patch.rows.end; ++k) {
    const Real* const line = from + k * pitch;
    const Sheet<Real> copy = to + patch.places[k];
    const bool is_own = own_rows.contains(k), counts = all_rows.contains(k);
    const auto take = [&](Index i) HWY_ATTR {
      const Vector<Real> value = load(line + i);
      Writer<Real>::lay(value, copy + i);
      return value;
    };
    const auto take_edge = [&](Index i) HWY_ATTR {
      const Vector<Real> value = take(i);
      const Vector<Real> own =
          is_own ? hn::And(value, load(frame.own_cells.line() + i)) : hn::Zero(LanesOf<Real>());
      const Vector<Real> read =
          counts ? hn::And(value, load(frame.all_cells.line() + i)) : hn::Zero(LanesOf<Real>());
      plain.add(own);
      in_rim.add(hn::Xor(read, own));
      beside.add(hn::Xor(value, read));
    };
    Index i = row.begin;
    if (is_own) {
      for (; i < first_plain; i += kLanes<Real>) take_edge(i);
#pragma GCC unroll 4
      for (; i < end_plain; i += kLanes<Real>) plain.add(take(i));
    }
    for (; i < row.end; i += kLanes<Real>) take_edge(i);
  }
  const FramedBits<Real> bits{plain.total(), in_rim.total()};
  ledger.enter(bits.inner + bits.frame + beside.total());
  return bits;
}

template <class Real, int kStages>
HWY_FLATTEN void guess_for_stages(const PressurePlanes<Real>& given, const PressureGuess* of_stages,
                                  const CurvatureWeights& weights, const Sheet<Real>* sheets,
                                  Patch patch, Ledger<Real>& ledger) {
  // Copies, which no store can change.
  const PressurePlanes<Real> pressures = given;
  const CurvatureWeights curvature_weights = weights;
  std::array<PressureGuess, kStages> guesses;
  std::array<Sheet<Real>, kStages> to;
#pragma GCC unroll 3
  for (int stage = 0; stage < kStages; ++stage) {
    guesses[stage] = of_stages[stage];
    to[stage] = sheets[stage];
  }
  Writer<Real> writer(ledger);
  for_each_vector<Real>(patch, [&](Index row, RowPlaces places, Index i) HWY_ATTR {
    const auto at = [&](int which, int x)
                        HWY_ATTR { return pressure_at(pressures, which, row, i, {.x = x}); };
    const Vector<Real> p = at(0, 0), p_before = at(1, 0);
    const Vector<Real> curvature =
        curvature_of<Real>({at(0, -1), p, at(0, 1)}, at(1, -1), at(1, 1), curvature_weights);
    writer.put(guess_of<Real>(guesses[0], p, p_before), to[0] + places.here + i);
#pragma GCC unroll 2
    for (int stage = 1; stage < kStages; ++stage)
      writer.put(guess_of<Real>(guesses[stage], p, p_before, curvature),
                 to[stage] + places.here + i);
  });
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
    for_each_vector<Real>(patch, [&](Index, RowPlaces row, Index i)
                                     HWY_ATTR { bits.add(load(sheet + row.here + i)); });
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
