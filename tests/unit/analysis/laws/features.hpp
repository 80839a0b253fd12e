// Everything that a case can switch on. laws_test.cpp holds each, and each pair, to the same laws.
#pragma once

#include <numbers>

#include "analysis/laws/draft.hpp"
#include "case/fringe.hpp"
#include "case/terms/terms.hpp"
#include "case/walls/conditions.hpp"

namespace millrace::laws {

template <class... Terms, class... Conditions>
std::variant<Drives, Fringe, Terms..., Conditions...> all_of(const std::variant<Terms...>&,
                                                             const std::variant<Conditions...>&);
using Kinds = decltype(all_of(std::declval<terms::Term>(), std::declval<WallCondition>()));

// The term, the condition, the drives or the fringe that a feature makes act.
struct Kind {
  std::size_t number;
  bool (*acts)(const Case&);
};
template <class Own, class... All>
constexpr Kind kind_among(const std::variant<All...>* /*list*/) {
  return {std::variant<std::type_identity<All>...>(std::type_identity<Own>()).index(), Own::acts};
}
template <class Own>
inline constexpr Kind kOf = kind_among<Own>(static_cast<const Kinds*>(nullptr));

enum Nature {
  kPlain = 0,
  kAllOrNothing = 1,  // it has no strength, and cannot be faint
  kUnsteady = 2,      // the flow does not settle under it
};

struct Feature {
  std::string_view name;
  Kind kind;
  void (*add_to)(Draft&);
  int nature = kPlain;
};

// Each should be as lopsided as its keys allow. They are added in this order.
// clang-format off
inline constexpr std::array kFeatures = std::to_array<Feature>({
    {"lid", kOf<SteadyWalls>, [](Draft& d) {
       d.height = 1;
       d.set("walls.top", "'free-slip'");
     }, kAllOrNothing},
    {"gradient", kOf<SteadyWalls>, [](Draft& d) {
       d.drive_by("flow.pressure_gradient", 0.5);
     }, kAllOrNothing},
    {"wind", kOf<terms::Rotation>, [](Draft& d) {
       d.drive_by("flow.geostrophic_wind", 1);
       d.set("flow.rotation", "[0, {}, 0]", 0.3 * d.side());
     }, kAllOrNothing},
    {"ground", kOf<terms::Surface>, [](Draft& d) {
       d.set("flow.frame_velocity", "0");
       d.set("surface.path", "{}", d.hill("height", 0.17 * d.height));
     }, kAllOrNothing},
    {"pulse", kOf<Drives>, [](Draft& d) {
       d.set("flow.pulsation", "{{amplitude = {}, period = {}}}", 0.1 * d.strength, kPeriod);
     }, kUnsteady},
    {"gust", kOf<Drives>, [](Draft& d) { d.add_gust(0.1 * d.strength); }, kUnsteady},
    {"slide", kOf<SteadyWalls>, [](Draft& d) {
       d.set("walls.bottom_velocity", "{}", d.steady(0.2 * d.strength, 0.1 * d.strength * d.side()));
     }},
    {"swing", kOf<WallWave>, [](Draft& d) {
       d.set("walls.oscillation", "{{amplitude = {}, period = {}}}", 0.3 * d.strength * d.side(),
             0.7 * kPeriod);
     }, kUnsteady},
    {"wave", kOf<WallWave>, [](Draft& d) {
       d.set("walls.oscillation", "{{amplitude = {}, period = {}, wavenumber = {}}}",
             0.3 * d.strength * d.side(), kPeriod, 2 * std::numbers::pi / d.height);
     }, kUnsteady},
    {"slip", kOf<WallSlip>, [](Draft& d) {
       d.set("walls.slip_length", "[{}, {}]", 0.1 * d.strength, 0.03 * d.strength);
     }},
    {"puff", kOf<Transpiration>, [](Draft& d) {
       d.set("walls.transpiration", "{{amplitude = {}, period = {}, wavenumber = {}}}",
             0.01 * d.strength, 2 * kPeriod, 2 * std::numbers::pi / d.height);
     }, kUnsteady},
    {"control", kOf<Opposition>, [](Draft& d) {
       d.set("walls.opposition", "{{height = {}, gain = {}}}", 0.11 * d.height, 0.8 * d.strength);
     }},
    {"spin", kOf<terms::Rotation>, [](Draft& d) {
       const double rate = 0.1 * d.strength;
       d.set("flow.rotation", "[{}, {}, {}]", rate / 2 * d.side(), rate * d.side(), rate);
     }},
    {"canopy", kOf<terms::Canopy>, [](Draft& d) {
       d.set("canopy", "{{height = 0.3, drag = {}}}", 0.5 * d.strength);
     }},
    {"sponge", kOf<terms::Sponge>, [](Draft& d) {
       d.set("sponge", "{{depth = 0.3, rate = {}}}", d.strength);
     }},
    {"heat", kOf<terms::Buoyancy>, [](Draft& d) {
       d.add("scalars", "name = 'heat', bottom_value = 0, top_value = {}, buoyancy = {}",
             d.steady(1), 0.1 * d.strength);
     }},
    {"fumes", kOf<terms::UniformSource>, [](Draft& d) {
       d.add("scalars", "name = 'fumes', bottom_value = 0, top_value = 0, source = 1");
     }},
    {"dye", kOf<ScalarWalls>, [](Draft& d) {
       d.add("scalars", "name = 'dye', prandtl = 0.5, bottom_flux = 0.1");
     }, kUnsteady},
    {"drag", kOf<terms::Forces>, [](Draft& d) {
       d.add("forces", "path = {}, factor = {}", d.hill("linear_drag", 1), d.steady(0.5 * d.strength));
     }},
    {"jet", kOf<terms::Forces>, [](Draft& d) {
       d.add("forces", "path = {}, factor = {}", d.hill("force_z", d.side()), d.steady(0.5 * d.strength));
     }},
    {"smoke", kOf<terms::Forces>, [](Draft& d) {
       d.add("scalars", "name = 'smoke', bottom_flux = 0.1, initial = 0.5");
       d.add("forces", "path = {}, factor = 6, scalar = 'smoke'", d.hill("decay", 1));
     }},
    {"precursor", kOf<Fringe>, [](Draft& d) {
       d.set("inflow.kind", "'precursor'");
       d.set("inflow.x", "{}", d.span_in_x(0.5, 1));
     }, kAllOrNothing},
    {"profile", kOf<Fringe>, [](Draft& d) {
       d.set("inflow.kind", "'mean'");
       d.set("inflow.x", "{}", d.span_in_x(0.5, 1));
       d.set("inflow.z", "{}", d.span_in_z(0.08, 0.77));
       d.set("inflow.profile", "'laminar'");
       // The profile is then 8 times as fast as the start. A faster one needs a shorter step.
       d.limit_gradient(0.25);
     }, kAllOrNothing},
    {"turbine", kOf<terms::Turbines>, [](Draft& d) {
       d.add("turbines", "position = {}, diameter = {}, thrust_coefficient = {}, yaw = {}",
             d.place(0.25, 0.6, 0.4), 0.55 * d.height, 1.33 * d.strength, 15 * d.side());
     }},
});
// clang-format on

template <class Own>
constexpr bool require_feature() {
  static_assert(std::ranges::count(kFeatures, kOf<Own>.number,
                                   [](const Feature& own) { return own.kind.number; }) > 0,
                "this term or wall condition needs an entry in kFeatures");
  return true;
}
static_assert([]<class... All>(const std::variant<All...>* /*list*/) {
  return (require_feature<All>() && ...);
}(static_cast<const Kinds*>(nullptr)));

}  // namespace millrace::laws
