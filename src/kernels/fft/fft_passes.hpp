// The vectorised loops behind Fft.
#pragma once

#include "kernels/fft/fft.hpp"

namespace millrace::inline kernels {

// The passes in order, or their conjugate transposes in reverse if `inverse`. `from` may be `to`.
// `scratch` holds the elements meanwhile, unless `to` has them packed.
template <class Real>
void run_fft_passes(std::span<const FftPass<Real>> passes, bool inverse, BundlesOf<Real> from,
                    BundlesOf<Real> to, Real* scratch, const Prefetch<Real>& prefetch);

// to[n] = from[n] * factor n of `factors`, or its conjugate, for each pair in `factors`.
template <class Real>
void multiply_bundles(const Table<Real>& factors, bool conjugated, BundlesOf<Real> from,
                      BundlesOf<Real> to);

}  // namespace millrace::inline kernels
