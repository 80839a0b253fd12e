#include "physics/scheme.hpp"

#include "base/knob.hpp"

namespace millrace::inline physics {
namespace {

// A long step multiplies a wave by 1 + z + z^2 / 2 + kLongCube z^3. With 1/6 there, a wave that
// turns by y would lose y^4 / 12 of its energy. With this it loses under a third of that.
#define kLongCube KNOB("CUBE", 0.137)
constexpr double kLongFirstRate = 0.275;
// Each stage is a theta method over its own length. Together they are second order, and multiply
// the stiffest viscous modes by 0.24.
constexpr std::array<ImplicitWeights, 3> kLongViscous{
    {{0, 0.24374}, {0.03098, 0.17416}, {0.2405, 0.13034}}};
constexpr std::array<ImplicitWeights, 3> kLongAdvective{
    {{0, 0.165}, {0.109, 0.24879}, {0.16586, 0.18621}}};

}  // namespace

Stages stages_of(double long_share) {
  Stages stages = kStages;
  if (long_share == 0) return stages;
  const auto mix = [&](double& plain, double of_long) { plain += long_share * (of_long - plain); };
  for (std::size_t n = 0; n < stages.size(); ++n) {
    Stage& stage = stages[n];
    mix(stage.viscous.older, kLongViscous[n].older);
    mix(stage.viscous.next, kLongViscous[n].next);
    mix(stage.advective.older, kLongAdvective[n].older);
    mix(stage.advective.next, kLongAdvective[n].next);
    mix(stage.mean_u_share, KNOB("SHARE", 0));
  }
  auto& [first, second, third] = stages;
  mix(second.relaxation, KNOB("RELAX", 1.5));
  mix(first.rate, kLongFirstRate);
  mix(second.rate, kLongCube / (kLongFirstRate * (1 - kLongFirstRate)));
  // The rest makes the step second order, and leaves the second stage no share in it.
  second.node = first.share = first.rate;
  third.share = third.rate = 1 - first.rate;
  third.node = 1 / (2 * third.rate);
  second.carry = (third.node - second.node - second.rate) / second.node;
  if (KNOB("T1", 0) > 0) {
    const double al[3]{second.node, third.node - second.node, 1 - third.node};
    double t[3]{KNOB("T1", 0), KNOB("T2", 0)};
    t[2] = .5 - (al[0] * al[0] * (t[0] - .5) + al[1] * al[1] * (t[1] - .5)) / al[2] / al[2];
    for (int n = 0; n < 3; ++n) stages[n].viscous = {n ? -stages[n].carry * (1 - t[n - 1]) * al[n - 1] : 0, t[n] * al[n]};
    t[0] = KNOB("A1", .5), t[1] = KNOB("A2", .33);
    t[2] = .5 - (al[0] * al[0] * (t[0] - .5) + al[1] * al[1] * (t[1] - .5)) / al[2] / al[2];
    for (int n = 0; n < 3; ++n) stages[n].advective = {n ? -stages[n].carry * (1 - t[n - 1]) * al[n - 1] : 0, t[n] * al[n]};
  }
  if (KNOB("ADV", 0) != 0) first.advective = {0, .26}, second.advective = {-.23, .62}, third.advective = {.43512, .351};
  return stages;
}

}  // namespace millrace::inline physics
