#include "solver/phase_meter.hpp"

#include <algorithm>

namespace millrace::inline solver {
namespace {

constexpr std::size_t kUsualPhases = 64;

}  // namespace

PhaseMeter::PhaseMeter(Team& team) : team_(team) {
  waits_.reserve(kUsualPhases);
  reset();
  team.mesh.after_waits([this](double seconds) {
    const auto totals = team_.profile.totals();
    const auto phase = std::ranges::find(totals, team_.profile.current(), &Profile::Total::phase);
    waits_.resize(totals.size());
    if (phase != totals.end()) waits_[phase - totals.begin()] += seconds;
  });
}

std::vector<PhaseTime> PhaseMeter::per_step(double steps) const {
  std::vector<PhaseTime> phases;
  for (std::size_t place = 0; const auto& [name, seconds] : team_.profile.totals()) {
    const double waited = place < waits_.size() ? waits_[place] : 0;
    ++place;
    if (seconds > 0)
      phases.push_back(
          {std::string(name), std::max(seconds - waited, 0.0) / steps, waited / steps});
  }
  return phases;
}

void PhaseMeter::reset() {
  team_.profile.reset();
  waits_.clear();
}

}  // namespace millrace::inline solver
