// The vectorised loops behind Fft.
#pragma once

#include "kernels/fft/fft.hpp"

namespace millrace::inline kernels {

// The passes in order, or their conjugate transposes in reverse if `inverse`. `from` may be `to`.
// `scratch` holds the elements meanwhile, unless `to` has them packed.
void run_fft_passes(std::span<const Fft::Pass> passes, bool inverse, Bundles from, Bundles to,
                    double* scratch, const Prefetch& prefetch);

// to[n] = from[n] * factor n of `factors`, or its conjugate, for each pair in `factors`.
void multiply_bundles(const std::vector<double>& factors, bool conjugated, Bundles from,
                      Bundles to);

}  // namespace millrace::inline kernels
