// Cells that something leaves out: those of a strip across x, and those of one across z.
#pragma once

#include "base/numbers.hpp"

namespace millrace::inline grid {

// A run of cells along a periodic axis, which may go round its end.
struct Gap {
  bool holds(Index cell) const { return wrap(cell - first, period) < cells; }

  Index first = 0;
  Index cells = 0;
  Index period = 1;
};

struct Gaps {
  // For cells that count from that one.
  Gaps from(Index k, Index i) const {
    return {{z.first - k, z.cells, z.period}, {x.first - i, x.cells, x.period}};
  }

  Gap z, x;
};

}  // namespace millrace::inline grid
