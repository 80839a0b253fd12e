#include "cli/jobs/start_files.hpp"

#include "base/json.hpp"

namespace millrace::inline cli {

// The Reynolds number and the seed decide nothing about the uploaded values.
std::string StartFiles::key_of(const CaseInput& input) {
  const Case& settings = input.settings;
  const FlowSettings& flow = settings.flow;
  std::vector<std::string> scalars;
  for (const ScalarSettings& scalar : settings.scalars) scalars.push_back(scalar.name);
  const Json facts{settings.grid,
                   settings.initial.scale,
                   flow.expected_bulk_velocity,
                   flow.bulk_velocity,
                   flow.pressure_gradient,
                   flow.viscosity > 0,
                   settings.walls.bottom_velocity,
                   settings.walls.top_velocity,
                   flow.geostrophic_wind,
                   flow.rotation[1] != 0,
                   settings.canopy.drag != 0,
                   scalars};
  return input.initial_file().string() + facts.dump();
}

const StartField& StartFiles::open(const CaseInput& input) {
  if (const std::string key = key_of(input); key != open_key_) {
    open_ = open_start_field(input.initial_file(), input.settings);
    open_key_ = key;
  }
  return open_;
}

void StartFiles::check(const CaseInput& input) {
  bool& is_checked = known_[key_of(input)].is_checked;
  if (!is_checked) open(input).check_values();
  is_checked = true;
}

}  // namespace millrace::inline cli
