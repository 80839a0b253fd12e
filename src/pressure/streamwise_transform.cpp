#include "pressure/streamwise_transform.hpp"

namespace millrace {

void StreamwiseTransform::apply(Direction direction, const View& field) {
  constexpr Index kLinesPerTask = 8 * kLaneCount;
  const Index lines = field.box.y.size() * field.box.z.size();
  loops_.for_each(ceil_div(lines, kLinesPerTask), [&](Index task, double* scratch) {
    const Index first = task * kLinesPerTask;
    apply(direction, field, {first, std::min(first + kLinesPerTask, lines)}, scratch);
  });
}

void StreamwiseTransform::apply(Direction direction, const View& field, Range lines,
                                double* scratch) const {
  const Index width = field.box.z.size();
  for (Index first = lines.begin; first < lines.end; first += kLaneCount) {
    RealFft::Lines tile;
    for (Index lane = 0; lane < kLaneCount; ++lane) {
      const Index line = std::min(first + lane, lines.end - 1);
      tile[lane] = field.first + line / width * field.stride_y + line % width * field.stride_z;
    }
    if (direction == Direction::forward) {
      fft_.forward(tile, scratch);
    } else {
      fft_.inverse(tile, scratch);
    }
  }
}

}  // namespace millrace
