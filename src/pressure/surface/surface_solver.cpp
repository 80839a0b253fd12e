// Each block solves alone, as if its own ends met. The traces of that solution tell the blocks
// which charges, or sources at their faces, make it the true one. docs/development/pressure.md has
// a drawing.
#include "pressure/surface/surface_solver.hpp"

#include <cmath>
#include <optional>

#include "base/dispatch.hpp"
#include "base/wrong_bits.hpp"
#include "pressure/surface/block_solver.hpp"
#include "pressure/surface/modal_faces.hpp"
#include "pressure/surface/ring_join.hpp"

namespace millrace::inline pressure {
namespace {

template <class Real>
class SurfaceSolver final : public PressureSolver<Real> {
 public:
  SurfaceSolver(const Grid& grid, std::span<const double> weight, Team& team, int spare_bits)
      : profile_(team.profile),
        ny_(grid.ny()),
        y_(grid, weight),
        x_(team.layout.x_cuts, team.x_place(), grid.dx()),
        z_(team.layout.z_cuts, team.z_place(), grid.dz()),
        block_(team.layout.block(team.rank(), grid), y_.whole(), x_, z_, team.threads),
        x_faces_(block_.x_faces(), z_.closure(), ny_),
        z_faces_(block_.z_faces(), x_.closure(), ny_),
        face_loops_(team.threads, ny_ * kQuadOf<Real>),
        corner_loops_(team.threads,
                      corner_scratch_size(x_.closure().groups() + z_.closure().groups())) {
    if (!x_.has_faces() && !z_.has_faces()) return;
    modes_ = WallNormalModes<Real>::shared(y_.whole());
    const std::span<const double> eigenvalues = modes_->eigenvalues();
    Tolerance tolerance = kTolerance<Real>;
    tolerance.step = std::ldexp(tolerance.step, spare_bits);
    if (x_.has_faces() && z_.has_faces())
      corner_terms_ = CornerTerms(eigenvalues, x_, z_, tolerance.quadrature_bits);
    corners_.resize(corner_terms_.size());
    if (x_.has_faces())
      x_join_.emplace(team, RingJoin::Along::x, x_, z_, eigenvalues, corner_terms_, tolerance);
    if (z_.has_faces())
      z_join_.emplace(team, RingJoin::Along::z, z_, x_, eigenvalues, corner_terms_, tolerance);
  }

  BasicView<Real> field() override { return block_.field(); }

  BitSum<Real> solve(std::optional<BitSum<Real>> of_source) override {
    const BitSum<Real> read = timed("pressure: transform", [&] { return block_.transform(); });
    if (of_source) require_same_sum(read, *of_source, kPressureSource);
    if (modes_) {
      timed("pressure: traces", [&] { block_.find_traces(); });
      timed("pressure: modes", [&] { expand_faces(); });
      timed("pressure: corners", [&] { gather_corner_traces(); });
      if (x_join_) join(*x_join_, x_faces_.values(), z_faces_.values());
      if (z_join_) join(*z_join_, z_faces_.values(), x_faces_.values());
      timed("pressure: corners", [&] { spread_corner_charges(); });
      timed("pressure: modes", [&] { sum_modes(); });
    }
    timed("pressure: sweep", [&] { block_.solve_with_charges(); });
    return timed("pressure: transform back", [&] { return block_.transform_back(); });
  }

 private:
  template <class Body>
  auto timed(std::string_view name, const Body& body) {
    const Profile::Phase phase(profile_, name);
    return body();
  }

  void join(RingJoin& ring, Faces& faces, const Faces& waiting) {
    const Profile::Phase phase(profile_, "pressure: join");
    const BitSum<double> before = waiting.bits();
    ring.join(faces, corners_);
    require_same_sum(waiting.bits(), before, kWaitingFaces);
  }

  // Calls body(a pair of faces, one of its groups, scratch).
  template <class Body>
  void for_each_face(const Body& body) {
    face_loops_.for_each(x_faces_.groups() + z_faces_.groups(), [&](Index task, Real* scratch) {
      if (task < x_faces_.groups()) return body(x_faces_, task, scratch);
      body(z_faces_, task - x_faces_.groups(), scratch);
    });
  }
  void expand_faces() {
    for_each_face(
        [&](auto& faces, Index group, Real* scratch) { faces.expand(*modes_, group, scratch); });
  }
  void sum_modes() {
    for_each_face(
        [&](auto& faces, Index group, Real* scratch) { faces.sum(*modes_, group, scratch); });
  }

  // Calls body(along x, along z, shifts, corners, scratch) for each mode that has corner terms.
  template <class Body>
  void for_each_mode(const Body& body) {
    constexpr Index kModesPerTask = 8;
    const Index modes = std::ssize(corner_terms_.of_mode);
    corner_loops_.for_each(ceil_div(modes, kModesPerTask), [&](Index task, double* scratch) {
      for (Index mode = task * kModesPerTask; mode < std::min((task + 1) * kModesPerTask, modes);
           ++mode) {
        const auto along = [&](const Axis& axis, Faces& faces) {
          return FacesAlong{faces.groups(), axis.group(0), {faces.quad(0, mode), faces.stride()}};
        };
        const Range terms = corner_terms_.of_mode[mode];
        body(along(x_, z_faces_.values()), along(z_, x_faces_.values()),
             std::span(corner_terms_.shifts).subspan(terms.begin, terms.size()),
             &corners_[terms.begin], scratch);
      }
    });
  }
  void gather_corner_traces() { for_each_mode(gather_corners); }
  void spread_corner_charges() {
    for_each_mode([](const auto& along_x, const auto& along_z, auto shifts, auto* corners,
                     double*) { spread_corners(along_x, along_z, shifts, corners); });
  }

  Profile& profile_;
  Index ny_;
  WallNormalOperator y_;
  Axis x_, z_;
  BlockSolver<Real> block_;
  ModalFaces<Real> x_faces_, z_faces_;
  ScratchLoopsOf<Real> face_loops_;
  ScratchLoops corner_loops_;
  // A block with no faces has none of the rest, and corners need faces both ways.
  std::shared_ptr<const WallNormalModes<Real>> modes_;
  CornerTerms corner_terms_;
  std::vector<CornerValues> corners_;
  std::optional<RingJoin> x_join_, z_join_;
};

}  // namespace

template <class Real>
std::unique_ptr<PressureSolver<Real>> make_surface_solver(const Grid& grid,
                                                          std::span<const double> weight,
                                                          Team& team, int spare_bits) {
  return std::make_unique<SurfaceSolver<Real>>(grid, weight, team, spare_bits);
}
MILLRACE_IN_BOTH_PRECISIONS(make_surface_solver);

}  // namespace millrace::inline pressure
