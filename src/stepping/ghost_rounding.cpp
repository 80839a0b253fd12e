#include "stepping/ghost_rounding.hpp"

#include <algorithm>
#include <cmath>

#include "base/dispatch.hpp"
#include "case/drives.hpp"
#include "case/scales.hpp"
#include "case/step_size.hpp"
#include "case/terms/traits.hpp"
#include "kernels/coding/ghost_coding.hpp"

namespace millrace::inline stepping {
namespace {

// The rounding must stay far below the step's own error, in the pressure too. That error comes from
// the smallest eddies, which are weak at a low Reynolds number, so there is a bit more below each
// of these values of Re_tau.
constexpr int kLeastBitsInFloat = 19;
constexpr std::array kReynoldsNumbers{350, 250, 150};
// And one more if cuts are closer than this, since more of the flow then lies beside one.
constexpr Index kNarrowBlock = 48;
// Where ghosts have the least, the pressure's joins can do without so many.
constexpr int kMostSpareBits = 2;
// A usual cell's longest side is at most this many times its shortest.
constexpr double kUsualShape = 4;
constexpr Index kSmallGrid = Index{1} << 22;

// The pressure takes the rounding's divergence out within one step, so its noise goes as 1 / dt. A
// case that asks for at most a quarter of the default step gets a bit, and one for each halving.
int bits_for_short_steps(const Case& settings) {
  Case by_default = settings;
  by_default.time.dt = by_default.time.cfl = std::nullopt;
  const double shorter = StepSize(by_default).longest() / StepSize(settings).longest();
  return std::ilogb(std::clamp(shorter / 2, 1.0, 0x1p22));
}

// The rounding of the pressure acts over a cell's shortest side, for a step that its longest
// allows. So cells of extreme shapes get two bits for each doubling.
int bits_for_shape(const Case& settings) {
  const double shape = std::max(settings.grid.dx(), settings.grid.dz()) /
                       (kUsualShape * StepSize(settings).shortest_side());
  return std::ilogb(std::clamp(shape * shape, 1.0, 0x1p22));
}

// Coarse rounding would part two layouts too soon where a force makes strong small
// eddies, and on a small grid, where its noise in the energy does not average out.
bool needs_every_bit(const Case& settings) {
  return settings.grid.cells().size() < kSmallGrid || !terms::traits_of(settings).smooth;
}

int bits_in_float(const Case& settings, const Layout& layout) {
  const FlowSettings& flow = settings.flow;
  const auto low = std::ranges::count_if(kReynoldsNumbers, [&](int re_tau) {
    return greatest_friction_velocity(settings) <= re_tau * flow.viscosity;
  });
  const auto narrow = [](Index cells, Index blocks) {
    return blocks > 1 && cells < blocks * kNarrowBlock;
  };
  const bool small =
      narrow(settings.grid.nx, layout.in_x()) || narrow(settings.grid.nz, layout.in_z());
  return kLeastBitsInFloat + static_cast<int>(low) + (small ? 1 : 0) +
         bits_for_short_steps(settings);
}

int further_bits(const Case& settings) {
  return needs_every_bit(settings) ? GhostCoder<float>::kMostBits : bits_for_shape(settings);
}

// The bits that each layer does without. A layer reaches the block through one more stage than the
// last, and the mean flow seldom crosses a cut across z.
using Dropped = std::array<int, kMostLayers>;
constexpr std::array<Dropped, 2> kPlainlyDropped{{{0, 2, 5, 8}, {0, 3, 7, 9}}};
// With these, every layer of u, v, w and p adds about as much error for its bytes. The velocity
// across a cut is finest on the far side, where its error is a divergence. Its outer layers matter
// most in bursts.
constexpr std::array<std::array<Dropped, kComponents + 1>, 4> kDroppedBySide{
    {{{{0, 3, 6}, {0, 3, 6}, {1, 3, 6}, {0, 1, 6}}},        // before the block in x
     {{{-1, 1, 3, 6}, {0, 3, 6}, {1, 4, 6}, {0, 2, 6}}},    // after it
     {{{1, 4, 8}, {1, 4, 8}, {1, 4, 8}, {-1, 4, 7}}},       // before it in z
     {{{1, 5, 8}, {1, 4, 8}, {-1, 2, 5, 8}, {0, 4, 7}}}}};  // after it
constexpr int kDroppedInCorner = 3;

Dropped dropped_in(Index field, Side side, bool plainly) {
  const Index axis = side.x == 0 ? 1 : 0;
  if (side.x != 0 && side.z != 0) return {plainly ? 0 : kDroppedInCorner};
  if (plainly || field > kComponents) return kPlainlyDropped[axis];
  return kDroppedBySide[2 * axis + (side.x + side.z > 0 ? 1 : 0)][field];
}

}  // namespace

// In double a ghost is within one rounding of the usual size. After a faint start, and in float,
// only the fluctuation sets the scale, so that a tiny wave keeps its digits.
template <class Real>
std::vector<Rounding> ghost_roundings(const Case& settings, const Layout& layout,
                                      std::span<const FieldKind> fields, Side side,
                                      GhostNeeds needs) {
  constexpr int kMost = GhostCoder<Real>::kMostBits;
  constexpr bool kIsDouble = std::is_same_v<Real, double>;
  const int in_float = bits_in_float(settings, layout);
  std::vector<Rounding> roundings;
  for (const FieldKind& field : fields) {
    const int bits = kIsDouble         ? kMost
                     : needs.inherited ? std::min(in_float - (field.face == kV ? 1 : 0), kMost)
                                       : in_float + further_bits(settings);
    Rounding rounding{dropped_in(std::ssize(roundings), side, kIsDouble || needs.inherited),
                      kIsDouble && !needs.faint_start ? field.usual_size : 0};
    for (int& of_layer : rounding.bits) of_layer = std::min(bits - of_layer, kMost);
    roundings.push_back(rounding);
  }
  return roundings;
}
MILLRACE_IN_BOTH_PRECISIONS(ghost_roundings);

template <class Real>
int spare_bits_of_joins(const Case& settings, const Layout& layout) {
  if (std::is_same_v<Real, double>) return 0;
  return std::max(
      kLeastBitsInFloat + kMostSpareBits - bits_in_float(settings, layout) - further_bits(settings),
      0);
}
MILLRACE_IN_BOTH_PRECISIONS(spare_bits_of_joins);

}  // namespace millrace::inline stepping
