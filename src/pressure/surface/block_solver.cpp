#include "pressure/surface/block_solver.hpp"

#include <atomic>
#include <utility>

#include "base/wrong_bits.hpp"
#include "grid/view_sums.hpp"

namespace millrace::inline pressure {

namespace {

constexpr std::string_view kSpectrum = "the pressure's spectrum";

template <class Real>
Index width_of(const PlaneShape<Real>& shape) {
  return std::min(shape.x_groups(), shape.z_groups());
}

// It decides the order of sums, so it may not depend on the number of threads.
template <class Real>
Index sections_of(const PlaneShape<Real>& shape) {
  constexpr Index kEnoughTasks = 16;
  if (shape.x.is_periodic() || shape.z.is_periodic()) return 1;
  const Index length = std::max(shape.x_groups(), shape.z_groups());
  return std::min(length / width_of(shape), ceil_div(kEnoughTasks, width_of(shape)));
}

}  // namespace

template <class Real>
BlockSolver<Real>::BlockSolver(const Box& box, const Tridiagonal& y, const Axis& x, const Axis& z,
                               ThreadPool& threads)
    : dy_(std::vector<Real>(y.dy, y.dy + y.cells)),
      mass_(std::vector<Real>(y.mass, y.mass + y.cells)),
      link_(std::vector<Real>(y.link, y.link + y.cells + 1)),
      y_{y.cells, dy_.data(), mass_.data(), link_.data()},
      x_(x),
      z_(z),
      x_wavenumbers_(x.closure(), x.spacing()),
      z_wavenumbers_(z.closure(), z.spacing()),
      shape_{x.closure(), z.closure()},
      fft_(shape_),
      storage_(y_.cells * shape_.plane_stride() + kVectorValues<Real>),
      field_{&storage_[shape_.line_stride()], box, shape_.plane_stride(), shape_.line_stride()},
      x_faces_(x.has_faces() ? shape_.z_groups() : 0, y_.cells),
      z_faces_(z.has_faces() ? shape_.x_groups() : 0, y_.cells),
      partial_faces_((sections_of(shape_) - 1) * width_of(shape_), y_.cells),
      x_jumps_(x.has_faces() ? ceil_div(y_.cells, kVectorValues<Real>) * strip_size() : 0),
      thread_count_(threads.size()),
      loops_(threads, std::max(stack_scratch_size<Real>(y_.cells),
                               fft_.scratch_size() + shape_.quad_at(0, 1))) {
  BufferOf<Real> folded(kVectorValues<Real>);
  std::copy_n(z_wavenumbers_.group(0).shifts, kVectorValues<Real>, folded.data());
  folded[0] = static_cast<Real>(z.shift(shape_.z.wavenumbers() - 1));
  folded_shifts_ = std::move(folded);
}

template <class Real>
template <class Body>
PassSums<Real> BlockSolver<Real>::sum_over(Index tasks, const Body& body) {
  std::atomic<BitSum<Real>> read = 0, written = 0;
  loops_.for_each(tasks, [&](Index task, Real* scratch) {
    const PassSums<Real> sums = body(task, scratch);
    read += sums.read;
    written += sums.written;
  });
  return {read, written};
}

template <class Real>
template <class Body>
PassSums<Real> BlockSolver<Real>::for_each_plane(const Body& body) {
  constexpr Index kTasksPerThread = 8;
  const Index tasks = std::min(y_.cells, kTasksPerThread * thread_count_);
  return sum_over(tasks, [&](Index task, Real* scratch) {
    const Range planes = Range{0, y_.cells}.part(task, tasks);
    PassSums<Real> total;
    for (Index j = planes.begin; j < planes.end; ++j) {
      const PassSums<Real> sums = body(j, j + 1 < planes.end ? plane(j + 1) : nullptr, scratch);
      total = {total.read + sums.read, total.written + sums.written};
    }
    return total;
  });
}

template <class Real>
BitSum<Real> BlockSolver<Real>::transform() {
  const PassSums<Real> sums = for_each_plane([&](Index j, const Real* next, Real* scratch) {
    const BitSum<Real> read = bit_sum(field_, {j, j + 1});
    return PassSums<Real>{read, fft_.forward(plane(j), scratch, next)};
  });
  spectrum_sum_ = sums.written;
  return sums.read;
}

template <class Real>
Stack<Real> BlockSolver<Real>::stack(Index x_group, Index z_group) {
  const Index first = x_group * kVectorValues<Real>;
  return {{plane(0) + shape_.quad_at(first, z_group), field_.stride_y},
          std::min(kVectorValues<Real>, shape_.x.wavenumbers() - first),
          x_wavenumbers_.group(x_group),
          z_wavenumbers_.group(z_group),
          static_cast<Real>(1 / fft_.factor()),
          x_faces_.quad(z_group),
          z_faces_.quad(x_group),
          z_group == 0 && shape_.folds_highest() ? folded_shifts_.data() : nullptr};
}

// Each face's sum has one order, whatever the threads. High wavenumbers mostly come first, since
// their terms are the smallest.
template <class Real>
void BlockSolver<Real>::find_traces() {
  for (FacesOf<Real>* faces : {&x_faces_, &z_faces_, &partial_faces_})
    loops_.for_each(faces->groups(), [&](Index group, Real*) {
      std::fill_n(faces->quad(group), y_.cells * kQuadOf<Real>, Real{0});
    });
  if (x_.has_faces() && z_.has_faces()) return trace_by_diagonals();
  const Index in_x = shape_.x_groups(), in_z = shape_.z_groups();
  loops_.for_each(x_.has_faces() ? in_z : in_x, [&](Index own, Real* scratch) {
    for (Index other = (x_.has_faces() ? in_x : in_z) - 1; other >= 0; --other)
      trace_stack(y_, x_.has_faces() ? stack(other, own) : stack(own, other), scratch);
  });
}

// The stacks of a diagonal share no face. A long, narrow block's diagonals are too short to occupy
// the threads, so it is cut across into sections, each with its own sums for the short faces.
template <class Real>
void BlockSolver<Real>::trace_by_diagonals() {
  const bool long_in_x = shape_.x_groups() >= shape_.z_groups();
  FacesOf<Real>& short_faces = long_in_x ? x_faces_ : z_faces_;
  const Index width = short_faces.groups(), sections = sections_of(shape_);
  const Range length{0, std::max(shape_.x_groups(), shape_.z_groups())};
  for (Index diagonal = ceil_div(length.size(), sections) - 1; diagonal >= 0; --diagonal)
    loops_.for_each(width * sections, [&](Index task, Real* scratch) {
      const Range section = length.part(task / width, sections);
      if (diagonal >= section.size()) return;
      const Index across = task % width,
                  along = section.begin + (diagonal + across) % section.size();
      Stack<Real> found = long_in_x ? stack(along, across) : stack(across, along);
      if (task >= width)
        (long_in_x ? found.x_face : found.z_face) = partial_faces_.quad(task - width);
      trace_stack(y_, found, scratch);
    });
  loops_.for_each(width, [&](Index group, Real*) {
    Real* const sums = short_faces.quad(group);
    for (Index part = group; part < partial_faces_.groups(); part += width)
      std::transform(sums, sums + y_.cells * kQuadOf<Real>, partial_faces_.quad(part), sums,
                     std::plus{});
  });
}

template <class Real>
void BlockSolver<Real>::solve_with_charges() {
  const Index in_x = shape_.x_groups();
  const PassSums<Real> sums = sum_over(in_x * shape_.z_groups(), [&](Index task, Real* scratch) {
    return solve_stack(y_, stack(task % in_x, task / in_x), scratch);
  });
  require_same_sum(sums.read, std::exchange(spectrum_sum_, sums.written), kSpectrum);
}

template <class Real>
template <class Body>
void BlockSolver<Real>::for_each_jump(const Axis& axis, FacesOf<Real>& faces, Index wavenumbers,
                                      Index j, const Body& body) const {
  constexpr Index kLanes = kVectorValues<Real>;
  const auto per_charge = static_cast<Real>(axis.charge_unit() / y_.mass[j]);
  for (Index first = 0; first < wavenumbers; first += kLanes) {
    const Real* const even = faces.quad(first / kLanes, j);
    const Real* const odd = even + kBundleOf<Real>;
    for (Index lane = 0; lane < std::min(kLanes, wavenumbers - first); ++lane)
      for (Index part = 0; part < 2; ++part)
        body(first + lane, part,
             per_charge * (even[part * kLanes + lane] + odd[part * kLanes + lane]),
             per_charge * (even[part * kLanes + lane] - odd[part * kLanes + lane]));
  }
}

template <class Real>
void BlockSolver<Real>::put_jumps_in_ghost_lines() {
  loops_.for_each(2 * ceil_div(y_.cells, kBundleOf<Real>), [&](Index task, Real* quads) {
    const bool is_ahead = task % 2 != 0;
    const Index first = task / 2 * kBundleOf<Real>;
    typename PlaneFft<Real>::Lines lines{};
    std::fill_n(quads, shape_.quad_at(0, 1), Real{0});
    for (Index n = 0, j = first; n < kBundleOf<Real> && j < y_.cells; ++n, ++j) {
      lines[n] = plane(j) + (is_ahead ? shape_.spare_line_at() : -field_.stride_z);
      Real* const jumps = quads + n % 2 * kBundleOf<Real> + n / 2;
      for_each_jump(z_, z_faces_, shape_.x.wavenumbers(), j,
                    [&](Index l, Index part, Real behind, Real ahead) {
                      jumps[l * kQuadOf<Real> + part * kVectorValues<Real>] =
                          is_ahead ? ahead : behind;
                    });
    }
    fft_.inverse_in_x(quads, lines, quads + shape_.quad_at(0, 1));
  });
}

template <class Real>
void BlockSolver<Real>::find_x_jumps() {
  constexpr Index kPlanes = kVectorValues<Real>;
  loops_.for_each(ceil_div(y_.cells, kPlanes), [&](Index task, Real* scratch) {
    Real* const strip = x_jumps(task * kPlanes);
    std::fill_n(strip, strip_size(), Real{0});
    for (Index n = 0, j = task * kPlanes; n < kPlanes && j < y_.cells; ++n, ++j)
      for_each_jump(x_, x_faces_, shape_.z.wavenumbers(), j,
                    [&](Index l, Index part, Real behind, Real ahead) {
                      Real* const line = strip + (2 * l + part) * kBundleOf<Real>;
                      line[n] = behind;
                      line[n + kPlanes] = ahead;
                    });
    fft_.inverse_in_z(strip, scratch);
  });
}

template <class Real>
BitSum<Real> BlockSolver<Real>::transform_back() {
  if (x_.has_faces()) find_x_jumps();
  if (z_.has_faces()) put_jumps_in_ghost_lines();
  const PassSums<Real> sums = for_each_plane([&](Index j, const Real* next, Real* scratch) {
    const BitSum<Real> read =
        fft_.inverse(plane(j), x_.has_faces() ? x_jumps(j) : nullptr, scratch, next);
    return PassSums<Real>{read, bit_sum(field_, {j, j + 1}) + sum_of_ghosts(field_, {j, j + 1})};
  });
  require_same_sum(sums.read, spectrum_sum_, kSpectrum);
  return sums.written;
}

template class BlockSolver<double>;
template class BlockSolver<float>;

}  // namespace millrace::inline pressure
