#include "cli/jobs/start_files.hpp"

#include <algorithm>

#include "base/json.hpp"
#include "case/terms/traits.hpp"
#include "files/slabs.hpp"

namespace millrace::inline cli {
namespace {

// Beyond the expected bulk velocity, it sets the layer on an oscillating wall, and the speed of the
// convection that a flux or a source drives.
bool viscosity_decides(const Case& settings) {
  return settings.flow.viscosity == 0 || settings.walls.oscillation ||
         std::ranges::any_of(settings.scalars, [](const ScalarSettings& scalar) {
           return scalar.buoyancy != 0 &&
                  (scalar.source != 0 || scalar.fluxes != decltype(scalar.fluxes){});
         });
}

}  // namespace

// The seed decides nothing about the uploaded values.
std::string StartFiles::key_of(const CaseInput& input) {
  const Case& settings = input.settings;
  Case deciding{.grid = settings.grid,
                .flow = settings.flow,
                .initial = settings.initial,
                .walls = settings.walls,
                .canopy = settings.canopy,
                .scalars = settings.scalars};
  deciding.initial.seed = 1;
  deciding.initial.perturb = false;
  deciding.initial.path.clear();
  if (!viscosity_decides(settings)) deciding.flow.viscosity = 1;
  deciding.flow.expected_friction_velocity = deciding.flow.frame_velocity = 0;
  return input.initial_file().string() + Json{deciding, terms::traits_of(settings).is_local}.dump();
}

const StartField& StartFiles::open(const CaseInput& input) {
  if (const std::string key = key_of(input); key != open_key_) {
    open_ = open_start_field(input.initial_file(), input.settings);
    open_key_ = key;
  }
  return open_;
}

std::optional<std::string> StartFiles::sum(const CaseInput& input) {
  std::optional<std::string>& known = known_[key_of(input)].sum;
  if (known || !std::filesystem::exists(input.initial_file())) return known;
  const StartField& field = open(input);
  std::vector<std::string> names{"u", "v", "w"};
  names.insert(names.end(), field.scalars.begin(), field.scalars.end());
  std::uint64_t sum = checksum(encode(field.grid));
  std::vector<double> values;
  for (const Box& slab : slabs_of(field.grid.cells(), kSlabPoints))
    for (const std::string& name : names) {
      values.resize(slab.size());
      field.arrays->read(name, View::packed(values.data(), slab));
      sum = checksum(bytes_of(std::span(values)), sum);
    }
  return known = fmt::format("{:016x}", sum);
}

void StartFiles::check(const CaseInput& input) {
  bool& is_checked = known_[key_of(input)].is_checked;
  if (!is_checked) open(input).check_values();
  is_checked = true;
}

}  // namespace millrace::inline cli
