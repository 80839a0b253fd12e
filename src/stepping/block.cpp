#include "stepping/block.hpp"

namespace millrace::inline stepping {
namespace {

constexpr Index kSkewStep = 7 * kVectorDoubles;

}  // namespace

std::vector<Range> split(Range range, Index largest) {
  std::vector<Range> parts;
  const Index count = ceil_div(range.size(), largest);
  for (Index part = 0; part < count; ++part) parts.push_back(range.part(part, count));
  return parts;
}

Lines::Lines(const Box& box, Index skew) {
  const Index stride = line_stride(box.x.size());
  const Index lead = kVectorDoubles + skew * kSkewStep;
  buffer_ = Buffer(lead + box.y.size() * box.z.size() * stride);
  view_ = {buffer_.data() + lead, box, box.z.size() * stride, stride};
}

Field::Field(const Box& box, Index skew)
    : lines_({widened(box.y), widened(box.z), box.x}, skew), view_(lines_.view().sub(box)) {}

}  // namespace millrace::inline stepping
