#include "pressure/surface/corner_terms.hpp"

#include "pressure/operator.hpp"
#include "pressure/surface/sign_quadrature.hpp"

namespace millrace::inline pressure {

CornerTerms::CornerTerms(std::span<const double> eigenvalues, const Axis& x, const Axis& z,
                         int bits) {
  std::vector<CornerShifts> all_shifts{{0, 0, 0}};
  std::vector<double> all_weights{1};
  std::vector<Range> terms;
  const double finest = std::min(x.spacing(), z.spacing()), highest = 4 / (finest * finest);
  // Half of a bound on the lowest shift in x but zero, of the ring and of any closed block in it.
  const double aside =
      shift_of_wavenumber(1, 2 * Closure::anti_periodic(x.cuts().back()).period, x.spacing()) / 2;
  for (const double eigenvalue : eigenvalues) {
    const bool constant = terms.empty();
    const double lowest = constant ? aside : eigenvalue / 2;
    for (const QuadraturePoint& point : sign_quadrature(lowest, highest + lowest, bits)) {
      all_shifts.push_back({constant ? -lowest : lowest, lowest, point.t});
      all_weights.push_back(point.weight);
    }
    terms.push_back({constant ? 0 : terms.back().end, std::ssize(all_shifts)});
  }
  shifts = std::move(all_shifts);
  weights = std::move(all_weights);
  of_mode = std::move(terms);
}

}  // namespace millrace::inline pressure
