// The vectorised loops behind Fft.
#pragma once

#include "kernels/transform/fft.hpp"

namespace millrace {

// Bundles to bring into cache, a few at a time, so that memory works while the butterflies do.
struct Prefetch {
  Bundles next;
  Index count = 0;
};

// One pass over `size` elements, or its conjugate transpose if `inverse`. `from` may be `to`.
void run_fft_pass(const Fft::Pass& pass, bool inverse, Index size, Bundles from, Bundles to,
                  Prefetch prefetch);

// to[n] = from[n] * factor n of `factors`, or its conjugate, for each pair in `factors`.
void multiply_bundles(const std::vector<double>& factors, bool conjugated, Bundles from,
                      Bundles to);

}  // namespace millrace
