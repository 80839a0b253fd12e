// A stored field with a Conversion applied, still on its own grid.
#pragma once

#include <complex>
#include <functional>

#include "case/conversion.hpp"
#include "grid/view.hpp"

namespace millrace::inline analysis {

// In the walls' frame. A cell's bits do not depend on how reads are cut.
class Converted : public ArraySource {
 public:
  // The mean of the stored u and w in each plane. It is called at most once, and only if needed.
  using Means = std::function<std::vector<InPlane>()>;

  // `stored` must outlive it, and its u is relative to `frame_velocity`.
  Converted(ArraySource& stored, Grid grid, double frame_velocity, Conversion conversion,
            Means means);

  void read(std::string_view name, const View& into) override;

 private:
  // A layer that varies along x. It adds Im(across[j] along[i]) to w.
  struct Wave {
    std::vector<std::complex<double>> across, along;
  };

  void prepare_additions();
  void read_moved(const std::string& name, const View& into);

  ArraySource& stored_;
  Grid grid_;
  double frame_velocity_;
  Conversion conversion_;
  Means means_;
  std::vector<InPlane> additions_;  // to u and w in each plane; empty until needed
  std::vector<Wave> waves_;
  std::vector<double> tile_;
};

// All the stored cells on `from` that the start of a block of the case can read.
std::vector<Box> cells_to_start_from(const Grid& from, const Conversion& conversion,
                                     const Case& settings, const Box& block);

}  // namespace millrace::inline analysis
