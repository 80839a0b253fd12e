// A stored field with a Conversion applied, still on its own cells.
#pragma once

#include <functional>

#include "analysis/bent_start.hpp"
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
  Converted(const Converted&) = delete;
  Converted& operator=(const Converted&) = delete;

  // That of the result. It is `from`, unless the start is bent.
  const Grid& grid() const { return bent_.grid(); }
  void read(std::string_view name, const View& into) override;

 private:
  void prepare_additions();
  void read_moved(const std::string& name, const View& into);

  ArraySource& stored_;
  Grid from_;
  double frame_velocity_;
  Conversion conversion_;
  BentStart bent_;
  Means means_;
  std::vector<InPlane> additions_;  // to u and w in each plane; empty until needed
  std::vector<double> tile_;
};

// All the stored cells on `from` that the start of a block of the case can read.
std::vector<Box> cells_to_start_from(const Grid& from, const Conversion& conversion,
                                     const Case& settings, const Box& block);

}  // namespace millrace::inline analysis
