// What the excess of v adds to the rows of an implicit system, as ImplicitRow says. Highway
// compiles this once for each target, hence the guard.
#if defined(MILLRACE_FLOW_EXCESS) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FLOW_EXCESS
#undef MILLRACE_FLOW_EXCESS
#else
#define MILLRACE_FLOW_EXCESS
#endif

#include "kernels/flow/room-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::flow {

// A BandRow and its right-hand side, for a vector of lines.
template <class Real>
struct RowOfLines {
  Vector<Real> lower, upper, own, r;
};

// For one plane. It works with twice each excess, upwards. The half and the direction are in its
// weights, where they round nothing.
template <class Real, bool kScalar>
class ExcessTerms {
 public:
  static constexpr int kSlots = kScalar ? 1 : kComponents;

  // What the slots of one vector share.
  struct Around {
    RowPlaces row;
    Index i;
    Vector<Real> room;
    Triple<Real> rooms_behind;  // along each axis
  };

  HWY_INLINE ExcessTerms(const Excess<Real>& excess, const ImplicitRows& rows)
      : now_(excess.now),
        older_(excess.older),
        carrier_(kScalar ? excess.carrier : excess.now),
        has_older_(older_.here != now_.here),
        room_(excess.room) {
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c) {
      const ImplicitRow& row = rows[c];
      below_[c] = {all(row.limit_below), all(row.on_next / 2), all(row.on_older / 2),
                   all(row.of_means.behind / 2)};
      above_[c] = {all(row.limit_above), all(-row.on_next / 2), all(-row.on_older / 2),
                   all(-row.of_means.ahead / 2)};
    }
  }

  HWY_INLINE Around around(RowPlaces row, Index i) const {
    const Cells<Real> cells{carrier_, row, i};
    return {row,
            i,
            room_(cells, {}),
            {room_(cells, -along(kU)), room_(cells, -along(kV)), room_(cells, -along(kW))}};
  }

  HWY_INLINE void add(const Around& around, int slot, RowOfLines<Real>& row) const {
    add_side<-1>(around, slot, below_[slot], row);
    add_side<1>(around, slot, above_[slot], row);
  }

 private:
  static constexpr Spread<Real> all{};

  struct Side {
    Vector<Real> limit, on_next, on_older, of_means;
  };

  template <int kUp>
  HWY_INLINE void add_side(const Around& around, int c, const Side& w,
                           RowOfLines<Real>& row) const {
    constexpr Shift kSide = kUp > 0 ? along(kV) : -along(kV);
    constexpr Shift kFace = kUp > 0 ? along(kV) : Shift{};
    const Cells<Real> carrier{carrier_, around.row, around.i};
    const Vector<Real> v =
        carrier.at(kV, kScalar ? kFace : kFace - along(c)) + carrier.at(kV, kFace);
    const Vector<Real> other = kScalar              ? room_(carrier, kSide)
                               : c == kV && kUp > 0 ? around.room
                                                    : around.rooms_behind[c];
    const Vector<Real> excess =
        beyond(v, w.limit * other + w.limit * (c == kV ? other : around.room));
    const auto pair = [&](const Cells<Real>& cells) HWY_ATTR {
      return kScalar ? cells.at(c, kSide) + cells.at(c) : cells.at(c, kSide) - cells.at(c);
    };
    const Vector<Real> rise = pair({now_, around.row, around.i});
    const Vector<Real> rest =
        has_older_
            ? multiply_add(w.on_older, pair({older_, around.row, around.i}) - rise, w.of_means)
            : w.of_means;
    if constexpr (kScalar) row.own = negated_multiply_add(w.on_next + w.on_next, excess, row.own);
    Vector<Real>& weight = kUp > 0 ? row.upper : row.lower;
    weight = multiply_add(w.on_next, excess, weight);
    row.r = multiply_add(excess, negated_multiply_add(w.on_next, rise, rest), row.r);
  }

  // Copies, which no store can change.
  const Stencil<Real> now_, older_, carrier_;
  const bool has_older_;
  const Room<Real> room_;
  std::array<Side, kSlots> below_, above_;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
