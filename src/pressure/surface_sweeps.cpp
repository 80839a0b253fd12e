#include "pressure/surface_sweeps.hpp"

#include <utility>

#include "base/portable_math.hpp"

namespace millrace {
namespace {

constexpr Index kElement = WallNormalModes::kElement;

// Along z, in the block's plane j, counted from 0.
Bundles in_field(const View& field, Index j, Index bundle) {
  return {field.first + j * field.stride_y + bundle * kBundle, field.stride_z};
}

void copy_bundles(Index count, Bundles from, Bundles to) {
  for (Index k = 0; k < count; ++k)
    for_each_double([&](Index at, Index) { to[k][at] = from[k][at]; });
}

}  // namespace

SurfaceSweeps::SurfaceSweeps(const Grid& grid, const Layout& layout, Rank rank)
    : layout_(layout),
      row_(layout.row_of(rank)),
      ny_(grid.ny()),
      closure_(layout.z_range(layout.column_of(rank)).size()),
      row_size_(closure_.period * kBundle),
      scale_(1 / static_cast<double>(grid.nx * closure_.period)),
      y_(grid),
      modes_(y_.ladder({0, ny_})),
      x_shifts_(streamwise_shifts(grid)),
      z_fft_(closure_.period, Fft::Ends::anti_periodic) {
  const Index period = closure_.period, gap = closure_.gap();
  for (Index turns = 1; turns <= period; turns += 2)
    waves_.push_back({.place = z_fft_.place(turns / 2),
                      .opposite_place = z_fft_.place(period - 1 - turns / 2),
                      .shift = shift_of_wave(turns, 2 * period, grid.dz()),
                      .versine = shift_of_wave(turns * gap, 2 * period, 1) / 2,
                      .sin = portable::sin_pi(turns * gap, period),
                      .share = turns == period ? 0.5 : 1});
}

SurfaceSweeps::Workspace SurfaceSweeps::make_workspace() const {
  return {Buffer(std::max(strip_scratch_size(ny_), z_fft_.scratch_size())), Buffer(line_size()),
          Buffer(2 * rows() * row_size_),
          Buffer(closure_.padded() ? layout_.y_range(row_).size() * row_size_ : 0),
          std::vector<StripCell>(ny_)};
}

Index SurfaceSweeps::faces_size(Index row) const {
  const Index ends = (row > 0 ? 1 : 0) + (row + 1 < rows() ? 1 : 0);
  return layout_.y_range(row).size() * kElement + ends * row_size_;
}

Bundles SurfaceSweeps::lower_end(Index row, double* faces) const {
  return {row > 0 ? faces + layout_.y_range(row).size() * kElement : nullptr};
}

Bundles SurfaceSweeps::upper_end(Index row, double* faces) const {
  return {row + 1 < rows() ? faces + faces_size(row) - row_size_ : nullptr};
}

void SurfaceSweeps::append_shifts(Index bundle, std::vector<double>& shifts) const {
  for (const double eigenvalue : modes_.eigenvalues())
    for (Index lane = 0; lane < kLaneCount; ++lane)
      shifts.push_back(eigenvalue + x_shifts_[bundle * kLaneCount + lane]);
}

Strip SurfaceSweeps::strip_of(Range cells, Index bundle, Workspace& work) const {
  std::fill_n(work.cells.begin(), cells.size(), StripCell{});
  return {y_.ladder(cells), waves_, &x_shifts_[bundle * kLaneCount], work.cells.data()};
}

Strip SurfaceSweeps::block_strip(const View& field, Index bundle, Workspace& work) const {
  const Strip strip = strip_of(field.box.y, bundle, work);
  for (Index j = 0; j < strip.ladder.cells; ++j)
    work.cells[j] = {
        closure_.padded() ? Bundles{&work.padded_rows[j * row_size_]} : in_field(field, j, bundle),
        -scale_ * strip.ladder.dy[j]};
  return strip;
}

// From the field into the sources of the block's strip.
void SurfaceSweeps::transform_rows(const View& field, Index bundle, Workspace& work) const {
  const Index cells = field.box.y.size();
  for (Index j = 0; j < cells; ++j) {
    const Bundles row = work.cells[j].source;
    if (closure_.padded()) {
      copy_bundles(closure_.width, in_field(field, j, bundle), row);
      std::fill(row[closure_.width], row[closure_.period], 0.0);
    }
    z_fft_.forward(row, row, work.scratch.data(),
                   j + 1 < cells ? in_field(field, j + 1, bundle) : Bundles{});
  }
}

// Side by side, the isolated solutions fail their equations only next to each cut, where each
// lacks the other's end row. With that as its source, this strip solves for the correction.
Strip SurfaceSweeps::column_strip(Index bundle, std::span<double* const> faces,
                                  Workspace& work) const {
  const Strip strip = strip_of({0, ny_}, bundle, work);
  for (Index row = 1; row < rows(); ++row) {
    const Index cut = layout_.y_cuts[row];
    work.cells[cut - 1] = {lower_end(row, faces[row]), strip.ladder.link[cut]};
    work.cells[cut] = {upper_end(row - 1, faces[row - 1]), strip.ladder.link[cut]};
  }
  return strip;
}

void SurfaceSweeps::isolate_block(const View& field, Index bundle, double* faces,
                                  Workspace& work) const {
  Strip strip = block_strip(field, bundle, work);
  const Index cells = strip.ladder.cells;
  transform_rows(field, bundle, work);
  work.cells[0].solution = lower_end(row_, faces);
  work.cells[cells - 1].solution = upper_end(row_, faces);
  strip.traces = faces;
  std::fill_n(faces, cells * kElement, 0.0);
  sweep_strip(strip, work.scratch.data());
}

void SurfaceSweeps::find_traces(Index bundle, std::span<double* const> faces, double* modes,
                                Workspace& work) const {
  for (Index row = 0; row < rows(); ++row) {
    const Range cells = layout_.y_range(row);
    std::copy_n(faces[row], cells.size() * kElement, &work.line[cells.begin * kElement]);
  }
  if (rows() > 1) {
    Strip strip = column_strip(bundle, faces, work);
    strip.traces = work.line.data();
    sweep_strip(strip, work.scratch.data());
  }
  modes_.to_modes(work.line.data(), modes);
}

void SurfaceSweeps::answer_blocks(Index bundle, std::span<double* const> faces, const double* modes,
                                  Workspace& work) const {
  modes_.from_modes(modes, work.line.data());
  for (Index row = 0; row < rows(); ++row) {
    const Range cells = layout_.y_range(row);
    std::copy_n(&work.line[cells.begin * kElement], cells.size() * kElement, faces[row]);
  }
  if (rows() == 1) return;
  Strip strip = column_strip(bundle, faces, work);
  strip.sheets = work.line.data();
  for (Index row = 1; row < rows(); ++row)
    for (const Index side : {0, 1})
      work.cells[layout_.y_cuts[row] - 1 + side].solution = {
          &work.ends[(2 * row + side) * row_size_]};
  sweep_strip(strip, work.scratch.data());
  // Each side of a cut gets the other's corrected end row.
  for (Index row = 1; row < rows(); ++row) {
    double* const lower = upper_end(row - 1, faces[row - 1]).first;
    double* const upper = lower_end(row, faces[row]).first;
    const double* const corrections = &work.ends[2 * row * row_size_];
    for (Index n = 0; n < row_size_; ++n)
      upper[n] = std::exchange(lower[n], upper[n] + corrections[row_size_ + n]) + corrections[n];
  }
}

void SurfaceSweeps::finish_block(const View& field, Index bundle, double* faces,
                                 Workspace& work) const {
  Strip strip = block_strip(field, bundle, work);
  const Index cells = strip.ladder.cells;
  if (closure_.padded()) transform_rows(field, bundle, work);
  for (Index j = 0; j < cells; ++j) work.cells[j].solution = work.cells[j].source;
  strip.below = lower_end(row_, faces);
  strip.above = upper_end(row_, faces);
  strip.sheets = faces;
  sweep_strip(strip, work.scratch.data());
  for (Index j = 0; j < cells; ++j) {
    const Bundles row = work.cells[j].solution;
    z_fft_.inverse(row, row, work.scratch.data());
    if (closure_.padded()) copy_bundles(closure_.width, row, in_field(field, j, bundle));
  }
}

}  // namespace millrace
