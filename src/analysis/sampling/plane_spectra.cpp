#include "analysis/sampling/plane_spectra.hpp"

namespace millrace::inline analysis {
namespace {

// Messages hold each mode's real and imaginary parts, by plane, line, signal and wavenumber.
constexpr Index kParts = 2;

// Copies the wavenumbers `wanted` out of rows that hold `held`. Returns where it stopped.
template <class From, class To>
To* copy_modes(std::span<From> rows, Range held, Range wanted, To* into) {
  for (Index row = 0; row < std::ssize(rows); row += kParts * held.size())
    into = std::copy_n(rows.data() + row + kParts * (wanted.begin - held.begin),
                       kParts * wanted.size(), into);
  return into;
}

template <class Real>
std::span<Real> values_in(const Message& message) {
  return {reinterpret_cast<Real*>(message.bytes().data()), message.bytes().size() / sizeof(Real)};
}

}  // namespace

PlaneSpectra::PlaneSpectra(const SpectraRecipe& recipe, std::vector<Index> planes,
                           const Case& settings, Team& team)
    : recipe_(recipe),
      planes_(std::move(planes)),
      grid_(settings.grid),
      in_float_(settings.solver.precision == Precision::mixed),
      team_(team),
      signals_(std::ssize(recipe.signals)),
      fft_(grid_.nz),
      along_x_(team, team.layout.along_x(team.rank()), 0),
      along_z_(team, team.layout.along_z(team.rank()), 0),
      x_bands_(bands_of(grid_.nx)),
      z_bands_(bands_of(grid_.nz)),
      own_modes_(modes_at(team.x_place(), team.z_place())),
      workspaces_(team.threads.size()) {
  for (const Range band : x_bands_) {
    own_bands_.begin += band.end <= own_modes_.begin ? 1 : 0;
    own_bands_.end += band.begin < own_modes_.end && !own_modes_.empty() ? 1 : 0;
  }
  for (FftWorkspace& work : workspaces_) {
    work.lines.resize(kParts * signals_ * grid_.nz);
    work.modes.resize(kParts * signals_ * modes_of(grid_.nz));
    fft_.forward({}, {}, work.scratch);
  }
}

Range PlaneSpectra::modes_at(Index x_place) const {
  return Range{0, modes_of(grid_.nx)}.part(x_place, team_.layout.in_x());
}
Range PlaneSpectra::modes_at(Index x_place, Index z_place) const {
  return modes_at(x_place).part(z_place, team_.layout.in_z());
}

void PlaneSpectra::send() { in_float_ ? send_as<float>() : send_as<double>(); }
void PlaneSpectra::relay() { in_float_ ? relay_as<float>() : relay_as<double>(); }

template <class Real>
void PlaneSpectra::send_as() {
  const Range all{0, modes_of(grid_.nx)};
  const std::span<const double> values = values_of(std::span(modes_));
  send_to_each(along_x_, [&](Index member) {
    const Range wanted = modes_at(member);
    Message message = team_.mesh.allocate(Index{sizeof(Real)} * (std::ssize(values) / all.size()) *
                                          wanted.size());
    copy_modes(values, all, wanted, values_in<Real>(message).data());
    return message;
  });
}

template <class Real>
void PlaneSpectra::relay_as() {
  received_.receive(along_x_);
  const Index rows = std::ssize(planes_) * team_.layout.z_range(team_.z_place()).size() * signals_;
  send_to_each(along_z_, [&](Index member) {
    const Range wanted = modes_at(team_.x_place(), member);
    Message message = team_.mesh.allocate(Index{sizeof(Real)} * kParts * rows * wanted.size());
    Real* into = values_in<Real>(message).data();
    for (const Message& lines : received_.messages())
      into = copy_modes(values_in<Real>(lines), modes_at(team_.x_place()), wanted, into);
    return message;
  });
  received_.release();
}

template <class Real>
BitSum<double> PlaneSpectra::gather_lines(Index plane, Index kx, FftWorkspace& work) const {
  const Index nz = grid_.nz;
  BitSum<double> written = 0;
  for (Index member = 0; member < along_z_.size(); ++member) {
    const Range z = team_.layout.z_range(member);
    const Real* from = values_in<Real>(received_[member]).data() + kParts * (kx - own_modes_.begin);
    for (Index k = z.begin; k < z.end; ++k)
      for (Index signal = 0; signal < signals_; ++signal) {
        const Index row = (plane * z.size() + k - z.begin) * signals_ + signal;
        for (Index part = 0; part < kParts; ++part) {
          const double value = from[kParts * row * own_modes_.size() + part];
          work.lines[(kParts * signal + part) * nz + k] = value;
          written += bits_of(value);
        }
      }
  }
  return written;
}

// With kz and -kz together, the energy is that of the real part's spectrum and the imaginary's.
void PlaneSpectra::add_mode(Index plane, Index kx, FftWorkspace& work, double* energies) const {
  const Index nz = grid_.nz, modes = modes_of(nz);
  const BitSum<double> written =
      in_float_ ? gather_lines<float>(plane, kx, work) : gather_lines<double>(plane, kx, work);
  work.transform(fft_, std::ssize(work.lines), written, work.modes);

  const auto cells = static_cast<double>(grid_.nx * nz);
  for (const SignalProduct& product : recipe_.products) {
    const std::complex<double>* real = &work.modes[kParts * product.first * modes];
    const double scale = product.share * sides_of(kx, grid_.nx) / (cells * cells);
    double* into = energies + product.spectrum * std::ssize(z_bands_);
    for (const Range band : z_bands_) {
      // The plane's mean is left out.
      for (Index kz = std::max<Index>(band.begin, kx == 0 ? 1 : 0); kz < band.end; ++kz)
        for (const std::complex<double> mode : {real[kz], real[modes + kz]})
          *into +=
              scale * sides_of(kz, nz) * (mode.real() * mode.real() + mode.imag() * mode.imag());
      ++into;
    }
  }
}

void PlaneSpectra::transform(HeightSums& sums) {
  received_.receive(along_z_);
  const Index bands = own_bands_.size(), width = recipe_.spectra() * std::ssize(z_bands_);
  energies_.assign(std::ssize(planes_) * bands * width, 0);
  team_.threads.for_each(std::ssize(planes_) * bands, [&](Index task, int thread) {
    const Range modes = x_bands_[own_bands_.begin + task % bands].intersect(own_modes_);
    for (Index kx = modes.begin; kx < modes.end; ++kx)
      add_mode(task / bands, kx, workspaces_[thread], &energies_[task * width]);
  });
  for (const FftWorkspace& work : workspaces_) work.verify();
  received_.release();
  for (Index plane = 0; plane < std::ssize(planes_) && bands > 0; ++plane)
    sums.add(Statistic::plane_spectra, planes_[plane], own_bands_.begin * width,
             std::span(energies_).subspan(plane * bands * width, bands * width));
}

}  // namespace millrace::inline analysis
