#include "pressure/streamwise_transform.hpp"

namespace millrace::inline pressure {
namespace {

Index lines_in(const Box& box) { return box.y.size() * box.z.size(); }

// The first eight of these lines of `box`. The last is repeated if there are fewer.
BundleLines first_eight(const Spectrum& array, const Box& box, Range lines) {
  BundleLines eight{{}, array.stride_x};
  Index j = box.y.begin + lines.begin / box.z.size(), k = box.z.begin + lines.begin % box.z.size();
  for (Index lane = 0; lane < kLaneCount; ++lane) {
    eight.first[lane] = array.at(0, j, k);
    if (lane + 1 >= lines.size() || ++k < box.z.end) continue;
    k = box.z.begin;
    ++j;
  }
  return eight;
}

}  // namespace

void StreamwiseTransform::apply(Direction direction, const View& field, const Spectrum& spectrum) {
  constexpr Index kLinesPerTask = 8 * kLaneCount;
  const Index lines = lines_in(field.box);
  loops_.for_each(ceil_div(lines, kLinesPerTask), [&](Index task, double* scratch) {
    const Index first = task * kLinesPerTask;
    apply(direction, field, spectrum, {first, std::min(first + kLinesPerTask, lines)}, scratch);
  });
}

void StreamwiseTransform::apply(Direction direction, const View& field, const Spectrum& spectrum,
                                Range lines, double* scratch) const {
  const Spectrum values = Spectrum::within(field);
  const Box& box = field.box;
  const bool forward = direction == Direction::forward;
  for (; !lines.empty(); lines.begin += kLaneCount) {
    const Range upcoming{std::min(lines.begin + kLaneCount, lines_in(box) - 1), lines_in(box)};
    const BundleLines next = first_eight(forward ? values : spectrum, box, upcoming);
    const Prefetch prefetch{&next, 0, spectrum.bundles() * kLaneCount};
    const RealFft::Lines real = first_eight(values, box, lines).first;
    if (forward) {
      fft_.forward(real, first_eight(spectrum, box, lines), scratch, stores_, prefetch);
    } else {
      fft_.inverse(first_eight(spectrum, box, lines), real, scratch, stores_, prefetch);
    }
  }
}

}  // namespace millrace::inline pressure
