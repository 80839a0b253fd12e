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

  HWY_INLINE ExcessTerms(const Excess<Real>& excess, const ImplicitRows& rows)
      : now_(excess.now), older_(excess.older), carrier_(excess.carrier), room_(excess.room) {
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c) {
      const ImplicitRow& row = rows[c];
      below_[c] = {all(row.limit_below), all(row.on_next / 2), all(row.on_older / 2),
                   all(row.of_means.behind / 2)};
      above_[c] = {all(row.limit_above), all(-row.on_next / 2), all(-row.on_older / 2),
                   all(-row.of_means.ahead / 2)};
    }
  }

  // For each slot of one vector, calls body(slot, add), where add(RowOfLines&) adds the excess.
  template <bool kHasOlder, class Body>
  HWY_INLINE void for_each_slot(RowPlaces places, Index i, const Body& body) const {
    const Cursor<Real> carrier(carrier_, places, i), scalar(now_, places, i),
        older(older_, places, i);
    const Around around{carrier, kScalar ? scalar : carrier, older, room_(carrier, {})};
#pragma GCC unroll 3
    for (int c = 0; c < kSlots; ++c) {
      body(c, [&](RowOfLines<Real>& row) MILLRACE_INLINED {
        // The room of the other cell that each side touches.
        const Vector<Real> behind = room_(carrier, -along(kScalar ? kV : c));
        const Vector<Real> above = kScalar   ? room_(carrier, along(kV))
                                   : c == kV ? around.room
                                             : behind;
        add_side<-1, kHasOlder>(around, c, behind, below_[c], row);
        add_side<1, kHasOlder>(around, c, above, above_[c], row);
      });
    }
  }

 private:
  static constexpr Spread<Real> all{};

  // What the slots of one vector share.
  struct Around {
    const Cursor<Real>&carrier, &now, &older;
    Vector<Real> room;
  };
  struct Side {
    Vector<Real> limit, on_next, on_older, of_means;
  };

  template <int kUp, bool kHasOlder>
  static HWY_INLINE void add_side(const Around& around, int c, Vector<Real> other, const Side& w,
                                  RowOfLines<Real>& row) {
    constexpr Shift kSide = kUp > 0 ? along(kV) : -along(kV);
    constexpr Shift kFace = kUp > 0 ? along(kV) : Shift{};
    const Cursor<Real>& carrier = around.carrier;
    const Vector<Real> v =
        carrier.at(kV, kScalar ? kFace : kFace - along(c)) + carrier.at(kV, kFace);
    const Vector<Real> excess =
        held(beyond(v, w.limit * other + w.limit * (c == kV ? other : around.room)));
    const auto pair = [&](const Cursor<Real>& cells) HWY_ATTR {
      return kScalar ? cells.at(c, kSide) + cells.at(c) : cells.at(c, kSide) - cells.at(c);
    };
    const Vector<Real> rise = pair(around.now);
    const Vector<Real> rest =
        kHasOlder ? multiply_add(w.on_older, pair(around.older) - rise, w.of_means) : w.of_means;
    if constexpr (kScalar) row.own = negated_multiply_add(w.on_next + w.on_next, excess, row.own);
    Vector<Real>& weight = kUp > 0 ? row.upper : row.lower;
    weight = held(multiply_add(w.on_next, excess, weight));
    row.r = held(multiply_add(excess, negated_multiply_add(w.on_next, rise, rest), row.r));
  }

  const Stencil<Real> now_, older_, carrier_;
  const Room<Real> room_;
  std::array<Side, kSlots> below_, above_;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
