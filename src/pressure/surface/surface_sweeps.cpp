#include "pressure/surface/surface_sweeps.hpp"

#include "base/portable_math.hpp"

namespace millrace::inline pressure {
namespace {

constexpr Index kElement = WallNormalModes::kElement;

}  // namespace

SurfaceSweeps::SurfaceSweeps(const Grid& grid, const Layout& layout, Rank rank,
                             const Spectrum& spectrum)
    : layout_(layout),
      spectrum_(spectrum),
      row_(layout.row_of(rank)),
      ny_(grid.ny()),
      closure_(spectrum.box.z.size()),
      row_size_(closure_.period * kBundle),
      scale_(1 / static_cast<double>(grid.nx * closure_.period)),
      y_(grid),
      modes_(y_.ladder({0, ny_})),
      x_shifts_(streamwise_shifts(grid)),
      z_fft_(closure_.period, Fft::Ends::anti_periodic) {
  const Index period = closure_.period, gap = closure_.gap();
  for (Index turns = 1; turns <= period; turns += 2)
    pairs_.push_back({.at = z_fft_.place(turns / 2) * kBundle,
                      .opposite_at = z_fft_.place(period - 1 - turns / 2) * kBundle,
                      .shift = shift_of_wave(turns, 2 * period, grid.dz()),
                      .versine = shift_of_wave(turns * gap, 2 * period, 1) / 2,
                      .sin = portable::sin_pi(turns * gap, period),
                      .share = turns == period ? 0.5 : 1});
  std::ranges::sort(pairs_, {}, &WavePair::at);
}

SurfaceSweeps::Workspace SurfaceSweeps::make_workspace() const {
  const Index cells = spectrum_.box.y.size();
  return {StripScratch(cells, z_fft_, std::ssize(pairs_)),
          Buffer(cells * row_size_),
          Buffer(ny_ * kElement),
          Buffer(column_scratch_size(ny_, rows())),
          Buffer(ny_ * kElement),
          std::vector<CutRows>(rows() - 1)};
}

Index SurfaceSweeps::faces_size(Index row) const {
  const Index ends = (row > 0 ? 1 : 0) + (row + 1 < rows() ? 1 : 0);
  return layout_.y_range(row).size() * kElement + ends * row_size_;
}

double* SurfaceSweeps::lower_end(Index row, double* faces) const {
  return row > 0 ? faces + layout_.y_range(row).size() * kElement : nullptr;
}

double* SurfaceSweeps::upper_end(Index row, double* faces) const {
  return row + 1 < rows() ? faces + faces_size(row) - row_size_ : nullptr;
}

std::span<const double> SurfaceSweeps::lane_shifts(Range bundles) const {
  return x_shifts_.span().subspan(bundles.begin * kLaneCount, bundles.size() * kLaneCount);
}

Strip SurfaceSweeps::strip_of(Range cells, Index bundle, Workspace& work) const {
  return {y_.ladder(cells),
          waves_of(bundle),
          {spectrum_.at(bundle, cells.begin, spectrum_.box.z.begin), spectrum_.stride_y},
          work.strip};
}

Column SurfaceSweeps::column_of(Index bundle, std::span<double* const> faces,
                                Workspace& work) const {
  for (Index row = 1; row < rows(); ++row)
    work.cuts[row - 1] = {upper_end(row - 1, faces[row - 1]), lower_end(row, faces[row])};
  return {y_.ladder({0, ny_}), layout_.y_cuts, work.cuts, waves_of(bundle)};
}

void SurfaceSweeps::isolate_block(Index bundle, double* faces, Workspace& work) const {
  const Strip strip = strip_of(spectrum_.box.y, bundle, work);
  strip.eliminate_all(z_fft_, closure_.width, scale_);
  if (double* const end = upper_end(row_, faces))
    std::copy_n(strip.row(strip.cells() - 1), row_size_, end);
  for (Index j = strip.cells() - 1; j >= 0; --j)
    substitute_and_trace(strip.waves(), strip.substitution(j, nullptr), faces + j * kElement, {});
  if (double* const end = lower_end(row_, faces))
    std::copy_n(work.strip.solution.data(), row_size_, end);
}

void SurfaceSweeps::find_traces(Index bundle, std::span<double* const> faces,
                                Workspace& work) const {
  for (Index row = 0; row < rows(); ++row) {
    const Range cells = layout_.y_range(row);
    std::copy_n(faces[row], cells.size() * kElement, &work.line[cells.begin * kElement]);
  }
  if (rows() > 1)
    correct_traces(column_of(bundle, faces, work), work.line.data(), work.column.data());
  modes_.to_modes(work.line.data(), work.modes.data());
}

void SurfaceSweeps::answer_blocks(Index bundle, std::span<double* const> faces,
                                  Workspace& work) const {
  modes_.from_modes(work.modes.data(), work.line.data());
  for (Index row = 0; row < rows(); ++row) {
    const Range cells = layout_.y_range(row);
    std::copy_n(&work.line[cells.begin * kElement], cells.size() * kElement, faces[row]);
  }
  if (rows() > 1)
    solve_at_cuts(column_of(bundle, faces, work), work.line.data(), work.column.data());
}

// The sheets' elimination reads no row, so meanwhile it fetches the third that are needed first.
void SurfaceSweeps::finish_block(Index bundle, double* faces, Workspace& work) const {
  double* const below = lower_end(row_, faces);
  double* const last = upper_end(row_, faces);
  const Range y = spectrum_.box.y;
  const Strip strip = strip_of({y.begin, y.end - (last != nullptr ? 1 : 0)}, bundle, work);
  const Bundles partials{work.sheet_partials.data(), row_size_};
  const BundleLines memory = BundleLines::dealt({strip.row(0)});
  const Index cold = 2 * strip.cells() / 3;
  const Index share = (strip.cells() - cold) * strip.row_pitch() / strip.cells();
  for (Index j = 0; j < strip.cells(); ++j)
    eliminate_sheets(strip.waves(), strip.elimination(j, partials, below), faces + j * kElement,
                     {&memory, cold * strip.row_pitch() + j * share, share});
  strip.substitute_all(z_fft_, last, partials, cold);
  double* const scratch = work.strip.fft.data();
  if (below != nullptr) z_fft_.inverse({below}, {strip.row(-1)}, scratch);
  if (last != nullptr) z_fft_.inverse({last}, {strip.row(strip.cells())}, scratch);
}

}  // namespace millrace::inline pressure
