#include "pressure/surface/block_solver.hpp"

namespace millrace::inline pressure {

namespace {

Index width_of(const PlaneShape& shape) { return std::min(shape.x.groups(), shape.z.groups()); }

// It decides the order of sums, so it may not depend on the number of threads.
Index sections_of(const PlaneShape& shape) {
  constexpr Index kEnoughTasks = 16;
  if (shape.x.is_periodic() || shape.z.is_periodic()) return 1;
  const Index length = std::max(shape.x.groups(), shape.z.groups());
  return std::min(length / width_of(shape), ceil_div(kEnoughTasks, width_of(shape)));
}

}  // namespace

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
      partial_faces_((sections_of(shape_) - 1) * width_of(shape_), y_.cells),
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
  for (Faces* faces : {&x_faces_, &z_faces_, &partial_faces_})
    loops_.for_each(faces->groups(), [&](Index group, double*) {
      std::fill_n(faces->quad(group), y_.cells * kQuad, 0.0);
    });
  if (x_.has_faces() && z_.has_faces()) return trace_by_diagonals();
  const Index in_x = shape_.x.groups(), in_z = shape_.z.groups();
  loops_.for_each(x_.has_faces() ? in_z : in_x, [&](Index own, double* scratch) {
    for (Index other = (x_.has_faces() ? in_x : in_z) - 1; other >= 0; --other)
      trace_tile(y_, x_.has_faces() ? tile(other, own) : tile(own, other), scratch);
  });
}

// The tiles of a diagonal share no face. A long, narrow block's diagonals are too short to occupy
// the threads, so it is cut across into sections, each with its own sums for the short faces.
void BlockSolver::trace_by_diagonals() {
  const bool long_in_x = shape_.x.groups() >= shape_.z.groups();
  Faces& short_faces = long_in_x ? x_faces_ : z_faces_;
  const Index width = short_faces.groups(), sections = sections_of(shape_);
  const Range length{0, std::max(shape_.x.groups(), shape_.z.groups())};
  for (Index diagonal = ceil_div(length.size(), sections) - 1; diagonal >= 0; --diagonal)
    loops_.for_each(width * sections, [&](Index task, double* scratch) {
      const Range section = length.part(task / width, sections);
      if (diagonal >= section.size()) return;
      const Index across = task % width,
                  along = section.begin + (diagonal + across) % section.size();
      Tile found = long_in_x ? tile(along, across) : tile(across, along);
      if (task >= width)
        (long_in_x ? found.x_face : found.z_face) = partial_faces_.quad(task - width);
      trace_tile(y_, found, scratch);
    });
  loops_.for_each(width, [&](Index group, double*) {
    double* const sums = short_faces.quad(group);
    for (Index part = group; part < partial_faces_.groups(); part += width)
      std::transform(sums, sums + y_.cells * kQuad, partial_faces_.quad(part), sums, std::plus{});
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
