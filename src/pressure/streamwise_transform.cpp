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
  const auto line = [&](Index n) {
    return field.first + n / width * field.stride_y + n % width * field.stride_z;
  };
  for (Index first = lines.begin; first < lines.end; first += kLaneCount) {
    RealFft::Lines tile;
    for (Index lane = 0; lane < kLaneCount; ++lane)
      tile[lane] = line(std::min(first + lane, lines.end - 1));
    double* const upcoming = line(std::min(first + kLaneCount, field.box.y.size() * width - 1));
    if (direction == Direction::forward) {
      fft_.forward(tile, scratch, upcoming);
    } else {
      fft_.inverse(tile, scratch, upcoming);
    }
  }
}

}  // namespace millrace
