#include "pressure/surface/strip.hpp"

namespace millrace::inline pressure {

// The transform is about two thirds of the work, and so does as much of the prefetching.
void Strip::eliminate_all(const Fft& z_fft, Index width, double scale) const {
  const BundleLines memory = BundleLines::dealt({row(0)});
  const Index pitch = row_pitch(), early = 2 * pitch / 3;
  for (Index j = 0; j < cells(); ++j) {
    const Bundles values{row(j)};
    const Index ahead = (j + 2) * pitch, wanted = j + 2 < cells() ? 1 : 0;
    std::fill(values[width], values[z_fft.size()], 0.0);
    z_fft.forward(values, values, scratch_.fft.data(), {&memory, ahead, wanted * early});
    eliminate_source(waves_, elimination(j, rows_, nullptr), -scale * ladder_.dy[j],
                     {&memory, ahead + early, wanted * (pitch - early)});
  }
}

void Strip::substitute_all(const Fft& z_fft, const double* solution_above, Bundles other_partials,
                           Index cold) const {
  const BundleLines memory = BundleLines::dealt({row(0)});
  const Index share = ceil_div(cold * row_pitch(), std::max<Index>(cells() - 2, 1));
  Index unfetched = cold * row_pitch();
  for (Index j = cells() - 1; j >= 0; --j) {
    const Index count = std::min(share, unfetched), late = 2 * count / 3;
    unfetched -= count;
    substitute(waves_, substitution(j, solution_above), other_partials[j],
               {&memory, unfetched + late, count - late});
    z_fft.inverse({scratch_.solution.data()}, {row(j)}, scratch_.fft.data(),
                  {&memory, unfetched, late});
  }
}

}  // namespace millrace::inline pressure
