// What turns a flow of one case into a start for another, which may be driven in another way.
#pragma once

#include <functional>
#include <map>

#include "case/phases.hpp"

namespace millrace::inline cases {

// The laminar w over walls on which w = amplitude sin(phase - wavenumber x). Or else, for a
// pulsation, the laminar u whose bulk velocity is amplitude sin(phase).
struct StokesLayer {
  double amplitude = 0;
  double phase = 0;
  double frequency_over_viscosity = 0;
  double wavenumber = 0;
  double drift = 0;  // what each unit of the stored mean u takes from that ratio
  bool is_pulsation = false;
  bool operator==(const StokesLayer&) const = default;
};

// With U the stored (u, w) in the walls' frame, and M the mean of its plane, the start is
//
//   factor U + mean_matrix (M - walls_before) + uniform + sliding y + through 1.5 (1 - y^2).
//
// v is multiplied by the factor's magnitude. A negative factor turns the
// whole field half round about y, so that what was at (x, z) comes to (-x, -z).
struct Conversion {
  double factor = 1;
  std::array<InPlane, 2> mean_matrix{};  // by rows
  InPlane walls_before{};
  InPlane uniform{}, sliding{}, through{};
  double shift = 0;       // the start has at x what the stored cells have this far beyond x
  double shift_in_z = 0;  // likewise
  std::map<std::string, std::string> stored_as;  // the arrays that have another name there
  Inheritance inherited;                         // by the child's case

  // Only a conversion that was stored by 0.5.0 or earlier has these; see analysis/bent_start.hpp.
  std::vector<InPlane> to_phase_0;         // for each plane, or for none
  std::vector<StokesLayer> stokes_layers;  // in pairs: the parent's, undone, and the child's

  bool is_reversed() const { return factor < 0; }
  std::string stored_name(std::string_view array) const {
    const auto found = stored_as.find(std::string(array));
    return found == stored_as.end() ? std::string(array) : found->second;
  }
  bool operator==(const Conversion&) const = default;
};

MILLRACE_HAS_JSON(Conversion);

// For a field of `parent` at `time`, whose first cell begins at `first_x` and `first_z` in the
// walls' frame. With an initial.scale, which is applied afterwards, it only brings the field into
// its place. `bulk_velocity` gives the field's own, if that is known. It is called only if needed.
Conversion conversion_between(const Case& parent, double time, double first_x, const Case& child,
                              double first_z = 0,
                              const std::function<double()>& bulk_velocity = {});

// For a field of which nothing else is known. It is taken to be of the child's own time 0.
Conversion conversion_of_foreign(const Grid& from, double first_x, double first_z,
                                 const Case& child);

std::vector<std::string> scalar_names(const Case& settings);

// The one of `stored` that has the scalar's name, or else has it but for capitals and is not
// another scalar's. Throws BadInput if that leaves a choice.
std::optional<std::string> stored_name_of(const ScalarSettings& scalar, const Case& settings,
                                          const std::vector<std::string>& stored);

// Whether the walls' oscillation varies along x, which ties a flow to its place.
bool has_wall_wave(const Case& settings);

// The two ways in which the conversion between those cases can depend on the field's time.
bool phase_depends_on_time(const Case& parent, const Case& child);
bool factor_depends_on_time(const Case& parent, const Case& child);

// A conversion goes by the speed that the parent's case expects, but a flow that has become laminar
// is far faster. A flow rate would take the excess off evenly, and leave backflow at the walls. So
// where the child is held to its flow rate, a job's field is scaled down to it. `bulk` is what the
// stored flow adds to the bulk velocity past the walls, once it is converted.
bool is_held_to_flow_rate(const Case& child);
// The part of the field that is then left.
double share_within_flow_rate(const Conversion& conversion, double bulk, const Case& child);
Conversion within_flow_rate(Conversion conversion, double bulk, const Grid& from,
                            const Case& child);

// Throws BadInput, in words that follow the start's name, if the conversion would turn the field
// half round and the child does not ask for that.
void require_stated_turn(const Conversion& conversion, const Case& child);

}  // namespace millrace::inline cases
