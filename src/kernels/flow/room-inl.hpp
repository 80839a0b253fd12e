// How much of a cell's v an explicit step can take. Highway compiles this once for each target,
// hence the guard.
#if defined(MILLRACE_FLOW_ROOM) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FLOW_ROOM
#undef MILLRACE_FLOW_ROOM
#else
#define MILLRACE_FLOW_ROOM
#endif

#include "kernels/flow/implicit.hpp"
#include "kernels/flow/sheets-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::flow {

// The room of RoomWeights, around one plane.
template <class Real>
class Room {
 public:
  HWY_INLINE explicit Room(const RoomWeights& w)
      : most_(all(w.most)), least_(all(w.least)), full_(all(1)) {
#pragma GCC unroll 2
    for (int c = kU; c <= kW; c += kW - kU) {
      per_two_lengths_[c] = all(w.per_length.of(c) / 2);
#pragma GCC unroll 3
      for (int plane = 0; plane < 3; ++plane)
        twice_means_[plane][c] = all(2 * w.means[plane].of(c));
    }
  }

  // Of the cells at `shift`.
  HWY_INLINE Vector<Real> operator()(const Cursor<Real>& velocity, Shift shift) const {
    return held(clamped(unclamped(velocity, shift)));
  }
  HWY_INLINE Vector<Real> clamped(Vector<Real> room) const {
    return hn::Min(hn::Max(room, least_), full_);
  }
  HWY_INLINE Vector<Real> unclamped(const Cursor<Real>& velocity, Shift shift) const {
    const auto take = [&](int c, Vector<Real> from) HWY_ATTR {
      const Vector<Real> both = velocity.at(c, shift) + velocity.at(c, shift + along(c));
      return negated_multiply_add(per_two_lengths_[c], hn::Abs(both + twice_means_[shift.y + 1][c]),
                                  from);
    };
    return take(kW, take(kU, most_));
  }

 private:
  static constexpr Spread<Real> all{};

  Vector<Real> most_, least_, full_;
  // Only u and w have these.
  Triple<Real> per_two_lengths_;
  std::array<Triple<Real>, 3> twice_means_;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
