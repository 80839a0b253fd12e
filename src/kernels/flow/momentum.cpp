#include "kernels/flow/momentum.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/momentum.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/sheets-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// MomentumWeights for every lane, in units of advect_x. Those of the side ahead have the other
// sign.
template <class Real>
struct SpreadWeights {
  struct Pair {
    Vector<Real> behind, ahead;
  };

  HWY_INLINE SpreadWeights(const MomentumWeights& w, double of_divergence, bool has_older,
                           bool in_band) {
    const double scale = 1 / w.advect_x, in_z = scale * w.advect_z;
    const Spread<Real> plain;
    const auto all = [&](double value) HWY_ATTR { return plain(scale * value); };
    const auto pair = [&](Sides s) HWY_ATTR { return Pair{all(s.behind), all(-s.ahead)}; };
    unit = plain(w.advect_x);
    advect_y = all(w.centre.advect_y);
    advect_z = all(w.advect_z);
    advect_v = all(w.face.advect_y);
    shares_x = {plain(w.share_below), plain(w.share_above)};
    shares_z = {plain(in_z * w.share_below), plain(in_z * w.share_above)};
#pragma GCC unroll 3
    for (int n = 0; n < kComponents; ++n) {
      centre[n] = pair(w.centre.linear[n]);
      face[n] = pair(w.face.linear[n]);
      if (n != kV) shear[n] = pair(w.shear[n]);
      gradient[n] = all(w.gradient[n]);
    }
    if (!has_older) return;
    carry = all(w.carry);
    mean_flow = plain(-w.mean_flow);
    relaxation = plain(of_divergence);
    if (!in_band) return;
    older_centre = pair(w.centre.older);
    older_face = pair(w.face.older);
  }

  Vector<Real> unit, advect_y, advect_z, advect_v;
  Pair shares_x, shares_z;  // of the cells below and above
  std::array<Pair, kComponents> centre, face, shear;
  Triple<Real> gradient;
  Vector<Real> carry, mean_flow, relaxation;
  Pair older_centre, older_face;
};

// Advection and viscosity of one vector of cells, in units of advect_x. It goes through the cells'
// edges, since the two components that meet on an edge read the same values.
template <class Real>
class Transport {
 public:
  HWY_INLINE Transport(const Cursor<Real>& now, const SpreadWeights<Real>& weights)
      : now_(now), w_(weights) {
    edges_in_the_plane();
    along_v();
    edges_with_v<kU>();
    edges_with_v<kW>();
  }

  Triple<Real> own, sum;
  Vector<Real> convergence;  // -div dx

 private:
  HWY_INLINE Vector<Real> at(int c, Shift shift) const { return now_.at(c, shift); }
  // The term of one side, from its weight and its neighbour.
  HWY_INLINE void add_behind(int c, Vector<Real> weight, Vector<Real> neighbour) {
    sum[c] = held(multiply_add(weight, neighbour - own[c], sum[c]));
  }
  HWY_INLINE void add_ahead(int c, Vector<Real> weight, Vector<Real> neighbour) {
    sum[c] = held(multiply_add(weight, own[c] - neighbour, sum[c]));
  }
  // Begins a component's sum with the side ahead along itself, and returns its fall to there.
  HWY_INLINE Vector<Real> begin(int c, Vector<Real> weight) {
    const Vector<Real> fall = held(own[c] - ahead_[c]);
    sum[c] = held(weight * fall);
    return fall;
  }

  HWY_INLINE void edges_in_the_plane() {
    constexpr Shift kX = along(kU), kZ = along(kW);
    const Vector<Real> u = own[kU] = held(at(kU, {})), w = own[kW] = held(at(kW, {}));
    ahead_[kU] = held(at(kU, kX));
    ahead_[kW] = held(at(kW, kZ));
    const Vector<Real> in_z = held(w_.advect_z);
    // The parts of the weights that u and w share.
    const Vector<Real> x_ahead = held(ahead_[kU] + w_.centre[kU].ahead);
    const Vector<Real> z_ahead = held(multiply_add(in_z, ahead_[kW], w_.centre[kW].ahead));
    const Vector<Real> fall_of_u = begin(kU, x_ahead + u);
    convergence = held(multiply_add(in_z, begin(kW, multiply_add(in_z, w, z_ahead)), fall_of_u));
    add_ahead(kW, x_ahead + at(kU, kX - kZ), at(kW, kX));
    add_ahead(kU, multiply_add(in_z, at(kW, kZ - kX), z_ahead), at(kU, kZ));

    const Vector<Real> x_behind = held(u + w_.centre[kU].behind);
    const Vector<Real> z_behind = held(multiply_add(in_z, w, w_.centre[kW].behind));
    const Vector<Real> u_in_z = held(at(kU, -kZ)), w_in_x = held(at(kW, -kX));
    add_behind(kW, x_behind + u_in_z, w_in_x);
    add_behind(kU, multiply_add(in_z, w_in_x, z_behind), u_in_z);
    const Vector<Real> u_in_x = held(at(kU, -kX));
    add_behind(kU, x_behind + u_in_x, u_in_x);
    const Vector<Real> w_in_z = held(at(kW, -kZ));
    add_behind(kW, multiply_add(in_z, w_in_z, z_behind), w_in_z);
  }

  HWY_INLINE void along_v() {
    const Vector<Real> v = own[kV] = held(at(kV, {})), below = held(at(kV, -along(kV)));
    ahead_[kV] = held(at(kV, along(kV)));
    const Vector<Real> rate = held(w_.advect_v);
    const Vector<Real> fall = begin(kV, multiply_add(rate, v + ahead_[kV], w_.face[kV].ahead));
    add_behind(kV, multiply_add(rate, v + below, w_.face[kV].behind), below);
    in_y_ = held(w_.advect_y);
    convergence = held(multiply_add(in_y_, fall, convergence));
  }

  template <int kOf>
  HWY_INLINE void edges_with_v() {
    constexpr Shift kAlong = along(kOf), kY = along(kV);
    const auto& shares = kOf == kU ? w_.shares_x : w_.shares_z;
    const Vector<Real> of_below = held(shares.behind), of_own = held(shares.ahead);
    add_ahead(kV,
              multiply_add(of_below, at(kOf, kAlong - kY),
                           multiply_add(of_own, ahead_[kOf], w_.face[kOf].ahead)),
              at(kV, kAlong));
    const Vector<Real> below = held(at(kOf, -kY)), v_behind = held(at(kV, -kAlong));
    const Vector<Real> in = held(v_behind + own[kV]);
    add_behind(kV,
               multiply_add(of_below, below, multiply_add(of_own, own[kOf], w_.face[kOf].behind)),
               v_behind);
    sum[kOf] = multiply_add(w_.shear[kOf].behind, in, sum[kOf]);
    add_behind(kOf, multiply_add(in_y_, in, w_.centre[kV].behind), below);
    const Vector<Real> out = held(at(kV, kY - kAlong) + ahead_[kV]);
    sum[kOf] = multiply_add(w_.shear[kOf].ahead, out, sum[kOf]);
    add_ahead(kOf, multiply_add(in_y_, out, w_.centre[kV].ahead), at(kOf, kY));
  }

  const Cursor<Real>& now_;
  const SpreadWeights<Real>& w_;
  Triple<Real> ahead_;  // each along itself
  Vector<Real> in_y_;
};

enum class Place : std::uint8_t { first, second, third };

template <class Real, Place kPlace, bool kInBand>
HWY_NOINLINE HWY_FLATTEN void advance_rows(const MomentumSheets<Real>& sheets,
                                           const MomentumWeights& weights, const Patch& patch,
                                           Ledger<Real>& ledger, Fetcher& fetcher) {
  const SpreadWeights<Real> w(weights, sheets.relaxation, kPlace != Place::first, kInBand);
  keep_in_memory<Real>(w);
  Writer<Real> writer(ledger);
  const RowPlaces row = patch.around(patch.rows.begin);
  Cursor<Real> now(sheets.now, row), older(sheets.older, row), pressure(sheets.pressure, row);
  Cursor<Real> next({.here = sheets.next}, row);
  Vector<Real> handed_on = hn::Zero(LanesOf<Real>());
  const auto advance = [&]() MILLRACE_INLINED {
    Transport<Real> t(now, w);
    Vector<Real> q = held(pressure.at(0));
    writer.retire(q);
    if constexpr (kPlace == Place::second) {
      q = negated_multiply_add(w.relaxation, t.convergence, q);
      Writer<Real>::lay(q, pressure.place(0));
    }
#pragma GCC unroll 3
    for (int c = kPlace == Place::first ? kU : kV; c < kComponents; ++c)
      t.sum[c] = negated_multiply_add(w.gradient[c], q - pressure.at(0, -along(c)), t.sum[c]);
    if constexpr (kPlace != Place::first) {
      // A cell's pressure and divergence act on its own u, and on that of the next.
      const Vector<Real> carried = held(w.mean_flow * t.convergence),
                         push = held(w.gradient[kU] * q);
      const Vector<Real> to_next = push - carried;
      t.sum[kU] += moved_ahead<Real>(handed_on, to_next) - (push + carried);
      handed_on = to_next;
    }
    const Vector<Real> unit = held(w.unit);
#pragma GCC unroll 3
    for (int c = 0; c < kComponents; ++c) {
      if constexpr (kPlace != Place::first) {
        const Vector<Real> old = held(older.at(c));
        writer.retire(old);
        t.sum[c] = multiply_add(w.carry, t.own[c] - old, t.sum[c]);
        if constexpr (kInBand) {
          const auto& in_y = c == kV ? w.older_face : w.older_centre;
          t.sum[c] = negated_multiply_add(in_y.behind, old - older.at(c, -along(kV)), t.sum[c]);
          t.sum[c] = multiply_add(in_y.ahead, old - older.at(c, along(kV)), t.sum[c]);
        }
      }
      if constexpr (kPlace == Place::third) writer.retire(t.own[c]);
      writer.put(multiply_add(unit, t.sum[c], t.own[c]), next.place(c));
    }
  };
  // Three stages at this pace fetch the velocity and both pressures.
  while_fetching<Real, 2>(patch, fetcher, advance, now, older, pressure, next);
}

template <class Real>
void advance_momentum(const MomentumSheets<Real>& sheets, const MomentumWeights& weights,
                      Patch patch, Ledger<Real>& ledger, Fetcher& fetcher) {
  using enum Place;
  const bool in_band = sheets.older.below != nullptr;
  const auto advance =
      sheets.older.here == nullptr ? advance_rows<Real, first, false>
      : sheets.is_third
          ? (in_band ? advance_rows<Real, third, true> : advance_rows<Real, third, false>)
          : (in_band ? advance_rows<Real, second, true> : advance_rows<Real, second, false>);
  advance(sheets, weights, patch, ledger, fetcher);
}

template <class Real>
HWY_FLATTEN void relax_pressure(const MomentumSheets<Real>& sheets, const MomentumWeights& weights,
                                Patch patch, Ledger<Real>& ledger) {
  const SpreadWeights<Real> w(weights, sheets.relaxation, true, false);
  Writer<Real> writer(ledger);
  for_each_vector<Real>(patch, [&](Index, RowPlaces row, Index i) HWY_ATTR {
    const Cells<Real> now{sheets.now, row, i};
    const auto fall = [&](int c) HWY_ATTR { return now.at(c) - now.ahead(c); };
    const Vector<Real> convergence =
        multiply_add(w.advect_y, fall(kV), multiply_add(w.advect_z, fall(kW), fall(kU)));
    const Real* const at = sheets.pressure.here + row.here + i;
    const Vector<Real> old = load(at);
    writer.retire(old);
    Writer<Real>::lay(negated_multiply_add(w.relaxation, convergence, old), at);
  });
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
void advance_momentum(const MomentumSheets<Real>& sheets, const MomentumWeights& weights,
                      Patch patch, Ledger<Real>& ledger, Fetcher& fetcher) {
  MILLRACE_CHOSEN(advance_momentum<Real>)(sheets, weights, patch, ledger, fetcher);
}
MILLRACE_IN_BOTH_PRECISIONS(advance_momentum);

template <class Real>
void relax_pressure(const MomentumSheets<Real>& sheets, const MomentumWeights& weights, Patch patch,
                    Ledger<Real>& ledger) {
  MILLRACE_CHOSEN(relax_pressure<Real>)(sheets, weights, patch, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(relax_pressure);

}  // namespace millrace::inline kernels
#endif
