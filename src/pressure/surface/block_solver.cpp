#include "pressure/surface/block_solver.hpp"

namespace millrace::inline pressure {

BlockSolver::BlockSolver(const Box& box, const WallNormalOperator& y, const Axis& x, const Axis& z,
                         ThreadPool& threads)
    : y_(y.whole()),
      x_(x),
      z_(z),
      shape_{x.closure(), z.closure()},
      fft_(shape_),
      storage_(y_.cells * shape_.plane_stride() + kLaneCount),
      field_{&storage_[shape_.line_stride()], box, shape_.plane_stride(), shape_.line_stride()},
      x_faces_(x.has_faces() ? shape_.z.groups() : 0, y_.cells),
      z_faces_(z.has_faces() ? shape_.x.groups() : 0, y_.cells),
      threads_(threads.size()),
      loops_(threads,
             std::max(tile_scratch_size(y_.cells),
                      fft_.scratch_size() + shape_.quad_at(0, 1) + shape_.z.groups() * kBundle)) {}

template <class Body>
void BlockSolver::for_each_plane(const Body& body) {
  constexpr Index kTasksPerThread = 8;
  const Index tasks = std::min(y_.cells, kTasksPerThread * threads_);
  loops_.for_each(tasks, [&](Index task, double* scratch) {
    const Range planes = Range{0, y_.cells}.part(task, tasks);
    for (Index j = planes.begin; j < planes.end; ++j)
      body(j, j + 1 < planes.end ? plane(j + 1) : nullptr, scratch);
  });
}

void BlockSolver::transform() {
  for_each_plane(
      [&](Index j, const double* next, double* scratch) { fft_.forward(plane(j), scratch, next); });
}

Tile BlockSolver::tile(Index x_group, Index z_group) {
  const Index first = x_group * kLaneCount;
  return {{plane(0) + shape_.quad_at(first, z_group), field_.stride_y},
          std::min(kLaneCount, shape_.x.wavenumbers() - first),
          x_.group(x_group),
          z_.group(z_group),
          1 / fft_.factor(),
          x_faces_.quad(z_group),
          z_faces_.quad(x_group)};
}

// Each face's sum has one order, whatever the threads. High wavenumbers mostly come first, since
// their terms are the smallest.
void BlockSolver::find_traces() {
  loops_.for_each(x_faces_.groups() + z_faces_.groups(), [&](Index task, double*) {
    const Index z_task = task - x_faces_.groups();
    std::fill_n(z_task < 0 ? x_faces_.quad(task) : z_faces_.quad(z_task), y_.cells * kQuad, 0.0);
  });
  const Index in_x = shape_.x.groups(), in_z = shape_.z.groups();
  if (!x_.has_faces() || !z_.has_faces()) {
    loops_.for_each(x_.has_faces() ? in_z : in_x, [&](Index own, double* scratch) {
      for (Index other = (x_.has_faces() ? in_x : in_z) - 1; other >= 0; --other)
        trace_tile(y_, x_.has_faces() ? tile(other, own) : tile(own, other), scratch);
    });
    return;
  }
  // The tiles of a diagonal share no face.
  const Index diagonals = std::max(in_x, in_z);
  for (Index diagonal = diagonals - 1; diagonal >= 0; --diagonal)
    loops_.for_each(std::min(in_x, in_z), [&](Index own, double* scratch) {
      const Index other = (diagonal + own) % diagonals;
      trace_tile(y_, in_x >= in_z ? tile(other, own) : tile(own, other), scratch);
    });
}

void BlockSolver::solve_with_sheets() {
  const Index in_x = shape_.x.groups();
  loops_.for_each(in_x * shape_.z.groups(), [&](Index task, double* scratch) {
    solve_tile(y_, tile(task % in_x, task / in_x), scratch);
  });
}

void BlockSolver::put_jumps_in_ghost_lines() {
  loops_.for_each(ceil_div(y_.cells, kBundle), [&](Index task, double* quads) {
    PlaneFft::Lines lines{};
    std::fill_n(quads, shape_.quad_at(0, 1), 0.0);
    for (Index n = 0, j = task * kBundle; n < kBundle && j < y_.cells; ++n, ++j) {
      lines[n] = plane(j) - field_.stride_z;
      const double factor = jump_per_sheet(z_, j);
      double* const jumps = quads + n % 2 * kBundle + n / 2;
      for (Index l = 0, count = shape_.x.wavenumbers(); l < count; ++l) {
        const double* const sheets = z_faces_.quad(l / kLaneCount, j) + l % kLaneCount;
        for (const Index part : {Index{0}, kLaneCount})
          jumps[l * kQuad + part] = factor * (sheets[part] + sheets[kBundle + part]);
      }
    }
    fft_.inverse_in_x(quads, lines, quads + shape_.quad_at(0, 1));
  });
}

void BlockSolver::transform_back() {
  if (z_.has_faces()) put_jumps_in_ghost_lines();
  for_each_plane([&](Index j, const double* next, double* x_jumps) {
    const double factor = jump_per_sheet(x_, j);
    for (Index group = 0; group < x_faces_.groups(); ++group) {
      const double* const sheets = x_faces_.quad(group, j);
      for_each_double([&](Index at, Index) {
        x_jumps[group * kBundle + at] = factor * (sheets[at] + sheets[kBundle + at]);
      });
    }
    fft_.inverse(plane(j), x_jumps, x_jumps + x_faces_.groups() * kBundle, next);
  });
}

}  // namespace millrace::inline pressure
