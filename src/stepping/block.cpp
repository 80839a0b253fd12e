#include "stepping/block.hpp"

namespace millrace::inline stepping {
namespace {

constexpr Index kGhosts = 2 * kMargin + 1;
constexpr Index kSkewDoubles = 9 * kVectorDoubles;

Index pitch_of(const Box& box) { return round_up(box.x.size() + kGhosts, kVectorDoubles); }
Index plane_of(const Box& box) { return pitch_of(box) * (box.z.size() + kGhosts); }

}  // namespace

// The ghosts before a line's first cell lie in the tail of the line before it.
Field::Field(const Box& box, Index skew) : buffer_(doubles_for(box) + skew * kSkewDoubles) {
  const Index first =
      skew * kSkewDoubles + 2 * kVectorDoubles + plane_of(box) + kMargin * pitch_of(box);
  view_ = {buffer_.data() + first, box, plane_of(box), pitch_of(box)};
}

Index Field::doubles_for(const Box& box) {
  return (box.y.size() + 2) * plane_of(box) + 4 * kVectorDoubles;
}

}  // namespace millrace::inline stepping
