#include "analysis/statistics/spectra.hpp"

#include <set>

namespace millrace::inline analysis {
namespace {

// The planes of one height. v's spectrum is the mean of its two faces', as its variance is.
constexpr std::array kPlanes{Variable::u, Variable::v, Variable::v, Variable::w, Variable::p};
constexpr Index kPlanesAtHeight = kPlanes.size();
constexpr Index kUpperFace = 2;
constexpr Index kLinesAtOnce = 8;

std::vector<Index> own_planes(const Case& settings, const Team& team) {
  std::vector<Index> planes = spectra_planes(settings);
  std::erase_if(planes, [&](Index j) { return !team.layout.y_range(team.row()).contains(j); });
  return planes;
}

// Of one height.
Index typical_bytes(const Grid& grid, const Layout& layout) {
  return kPlanesAtHeight * grid.nx * grid.nz * Index{sizeof(double)} /
         (layout.columns() * layout.columns());
}

}  // namespace

std::vector<Index> spectra_planes(const Case& settings) {
  std::vector<double> heights = settings.statistics.spectra_y;
  if (heights.empty()) {
    heights = {0};
    const FlowSettings& flow = settings.flow;
    for (const double y_plus : {15, 100})
      if (y_plus * flow.viscosity < 0.6 * flow.expected_friction_velocity)
        heights.push_back(y_plus * flow.viscosity / flow.expected_friction_velocity - 1);
  }
  std::set<Index> planes;
  for (const double y : heights) planes.insert(cell_at_height(settings.grid, y));
  return {planes.begin(), planes.end()};
}

Spectra::Spectra(const Case& settings, Team& team)
    : settings_(settings),
      team_(team),
      shape_(settings.grid),
      heights_(own_planes(settings, team)),
      along_x_(settings.grid.nx),
      along_z_(settings.grid.nz),
      workspaces_(team.threads.size()),
      received_(team.layout.columns()),
      by_plane_(planes() * (shape_.x_modes + shape_.z_modes)),
      energies_(heights_.size() * shape_.size()),
      exchange_(team, team.layout.row_group(team.rank()),
                typical_bytes(settings.grid, team.layout)),
      reduction_(team, Reduction::Over::row, Reduction::To::first, std::ssize(energies_), 0) {
  const Index longest = std::max(settings.grid.nx, settings.grid.nz);
  for (Workspace& workspace : workspaces_) {
    workspace.lines.resize(kLinesAtOnce * longest);
    workspace.modes.resize(kLinesAtOnce * (longest / 2 + 1));
  }
}

Index Spectra::planes() const { return std::ssize(heights_) * kPlanesAtHeight; }

ConstView Spectra::source(const Flow& flow, Index plane) const {
  const Index kind = plane % kPlanesAtHeight;
  const ConstView field = std::array{flow.u, flow.v, flow.w, flow.p}[index_of(kPlanes[kind])];
  const Index j = heights_[plane / kPlanesAtHeight] + (kind == kUpperFace ? 1 : 0);
  return field.sub({{j, j + 1}, field.box.z, field.box.x});
}

double Spectra::shift(Index plane) const {
  return kPlanes[plane % kPlanesAtHeight] == Variable::u ? settings_.flow.frame_velocity : 0;
}

Range Spectra::share_of_x(Index column) const {
  return Range{0, settings_.grid.nx}.part(column, team_.layout.columns());
}

// For each plane, puts the energies of `lines` lines in `by_plane_`, from `first_mode` on.
template <class Fill>
void Spectra::transform(const RealFft& fft, Index length, Index lines, Index first_mode,
                        const Fill& fill_line) {
  const Index modes = length / 2 + 1;
  const double scale = 1 / static_cast<double>(length * settings_.grid.nx * settings_.grid.nz);
  team_.threads.for_each(planes(), [&](Index plane, int thread) {
    Workspace& work = workspaces_[thread];
    double* energies = &by_plane_[plane * (shape_.x_modes + shape_.z_modes) + first_mode];
    std::fill_n(energies, modes, 0);
    for (Index first = 0; first < lines; first += kLinesAtOnce) {
      const Index count = std::min(kLinesAtOnce, lines - first);
      for (Index line = 0; line < count; ++line)
        fill_line(plane, first + line, &work.lines[line * length]);
      fft.forward(std::span(work.lines).first(count * length),
                  std::span(work.modes).first(count * modes), work.scratch);
      for (Index line = 0; line < count; ++line)
        for (Index k = 0; k < modes; ++k) {
          const std::complex<double> mode = work.modes[line * modes + k];
          energies[k] += mode.real() * mode.real() + mode.imag() * mode.imag();
        }
    }
    for (Index k = 0; k < modes; ++k) energies[k] *= k == 0 || 2 * k == length ? scale : 2 * scale;
  });
}

void Spectra::start(const Flow& flow) {
  if (heights_.empty()) return;
  send(flow);
  const Index nx = settings_.grid.nx;
  const Range z = flow.u.box.z;
  transform(along_x_, nx, z.size(), 0, [&](Index plane, Index line, double* into) {
    const ConstView values = source(flow, plane);
    const double* from = values.line(values.box.y.begin, z.begin + line);
    const double added = shift(plane);
    for (Index i = 0; i < nx; ++i) into[i] = from[i] + added;
  });
  awaits_spanwise_ = true;
}

// Each column gets its share of x, in (plane, x, z) order.
void Spectra::send(const Flow& flow) {
  const Range z = flow.u.box.z;
  for (Index column = 0; column < exchange_.size(); ++column) {
    const Range x = share_of_x(column);
    Message message = team_.mesh.allocate_doubles(planes() * x.size() * z.size());
    team_.threads.for_each(planes(), [&](Index plane, int) {
      const ConstView values = source(flow, plane);
      const double added = shift(plane);
      double* into = message.doubles().data() + plane * x.size() * z.size();
      for (Index i = x.begin; i < x.end; ++i)
        for (Index k = z.begin; k < z.end; ++k) *into++ = values(values.box.y.begin, k, i) + added;
    });
    exchange_.send(column, std::move(message));
  }
}

void Spectra::transform_spanwise() {
  if (!std::exchange(awaits_spanwise_, false)) return;
  for (Index count = 0; count < exchange_.size(); ++count) {
    AllToAll::Arrival arrival = exchange_.receive();
    received_[arrival.from] = std::move(arrival.message);
  }
  const Index lines = share_of_x(team_.column()).size();
  transform(along_z_, settings_.grid.nz, lines, shape_.x_modes,
            [&](Index plane, Index line, double* into) {
              for (Index column = 0; column < exchange_.size(); ++column) {
                const Range z = team_.layout.z_range(column);
                std::copy_n(received_[column].doubles().data() + (plane * lines + line) * z.size(),
                            z.size(), into + z.begin);
              }
            });
  for (Message& message : received_) message = {};

  const Index modes = shape_.x_modes + shape_.z_modes;
  std::fill(energies_.begin(), energies_.end(), 0);
  for (Index plane = 0; plane < planes(); ++plane) {
    const Variable variable = kPlanes[plane % kPlanesAtHeight];
    const double share = variable == Variable::v ? 0.5 : 1;
    double* into = &energies(plane / kPlanesAtHeight)[shape_.first_in_x(variable)];
    for (Index k = 0; k < modes; ++k) into[k] += share * by_plane_[plane * modes + k];
  }
  reduction_.start(energies_);
}

void Spectra::finish() {
  if (heights_.empty()) return;
  transform_spanwise();
  reduction_.finish(energies_);
}

std::span<double> Spectra::energies(Index place) {
  return std::span(energies_).subspan(place * shape_.size(), shape_.size());
}

}  // namespace millrace::inline analysis
