// A stored field with a Conversion applied, still on its own cells.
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

  // `stored` must outlive it, lies on `from`, and has its u relative to `frame_velocity`. The
  // result is to fill `to`.
  Converted(ArraySource& stored, Grid from, const Grid& to, double frame_velocity,
            Conversion conversion, Means means);

  // `from`, repeated along x until it holds a whole number of the new waves on the walls.
  const Grid& grid() const { return grid_; }
  void read(std::string_view name, const View& into) override;

 private:
  // A layer that varies along x. It adds Im(across[j] along[i]) to w.
  struct Wave {
    std::vector<std::complex<double>> across, along;
  };

  void prepare_additions();
  void read_moved(const std::string& name, const View& into);

  ArraySource& stored_;
  Grid from_, grid_;
  double stretch_;  // along x, that is still to come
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
