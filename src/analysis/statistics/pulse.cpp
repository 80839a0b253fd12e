// journal/pulsating-verdicts.md has the measurements behind this.
#include "analysis/statistics/pulse.hpp"

#include <fmt/format.h>

#include "case/scales.hpp"
#include "case/timetables.hpp"

namespace millrace::inline analysis {
namespace {

constexpr double kRounding = 1e-12;
// The factor by which an exact fit may raise the variance of a mean's noise.
constexpr double kMostNoise = 2;
// The share of its amplitude that a pulsation may leave in a mean.
constexpr double kMostLeft = 0.005;

// Those whose walls or sources change between two times.
std::vector<Index> changing_scalars(const Case& settings, double from, double to) {
  std::vector<Index> numbers;
  for (Index n = 0; n < std::ssize(settings.scalars); ++n) {
    const ScalarSettings& scalar = settings.scalars[n];
    const auto changes_source = [&](const terms::MappedForce& force) {
      return force.scalar == scalar.name && force.factor.within(from, to).varies();
    };
    if (scalar.within(from, to).has_unsteady_walls() ||
        std::ranges::any_of(terms::Forces::of(settings), changes_source))
      numbers.push_back(n);
  }
  return numbers;
}

bool drive_of_flow_changes(const Case& settings, double from, double to) {
  const auto changes = [&](const Polyline& table) { return table.within(from, to).varies(); };
  const auto is_buoyant = [&](Index n) { return settings.scalars[n].buoyancy != 0; };
  return std::ranges::any_of(driving_tables(settings), changes) ||
         std::ranges::any_of(changing_scalars(settings, from, to), is_buoyant);
}

}  // namespace

PulseFit::PulseFit(const Case& settings, std::vector<Window> pieces, bool seeks_transient)
    : pieces_(std::move(pieces)) {
  const auto& pulsation = drives_of(settings).pulsation;
  if (!pulsation || pulsation->amplitude == 0 || pieces_.empty()) return;
  const double from = pieces_.front().first_time, to = pieces_.back().last_time;
  if (to - from < kFewestPeriods * pulsation->period) {
    fault_ = fmt::format("the pulsation stays in the means until they cover {} of its periods",
                         kFewestPeriods);
    return;
  }
  if (!seeks_transient && drive_of_flow_changes(settings, from, to)) {
    fault_ = "the drive changes within the average, so the pulsation stays in the means";
    return;
  }
  unfitted_scalars_ = changing_scalars(settings, from, to);
  for (const Window& piece : pieces_) {
    phases_.push_back(piece.mean_pulse(settings));
    weight_ += piece.weight;
  }
  const InPlane middle = mean_phase();
  fit(kRounding);
  // With this much, it is never followed far beyond the phases that it has seen.
  if (!(noise_of_gains() <= kMostNoise)) fit(dot(middle, middle) + kRounding);
  if (norm(mean_phase()) > kMostLeft)
    fault_ = "the pulsation stays in the means, since the samples favour some of its phases";
}

void PulseFit::fit(double caution) {
  factors_.clear();
  const InPlane middle = mean_phase();
  double cosines = caution, sines = caution, mixed = 0;
  for (std::size_t n = 0; n < pieces_.size(); ++n) {
    const auto [cosine, sine] = less(phases_[n], middle);
    const double share = pieces_[n].weight / weight_;
    cosines += share * cosine * cosine;
    sines += share * sine * sine;
    mixed += share * cosine * sine;
    factors_.push_back({share * cosine, share * sine});
  }
  const double determinant = cosines * sines - mixed * mixed;
  for (InPlane& own : factors_)
    own = {dot({sines, -mixed}, own) / determinant, dot({-mixed, cosines}, own) / determinant};
}

InPlane PulseFit::mean_phase() const {
  InPlane mean{};
  for (std::size_t n = 0; const double gain : gains()) {
    for (const std::size_t part : {0, 1})
      mean.at(part) += gain * pieces_[n].weight / weight_ * phases_[n].at(part);
    ++n;
  }
  return mean;
}

double PulseFit::noise_of_gains() const {
  double sum = 0;
  for (std::size_t n = 0; const double gain : gains()) sum += gain * gain * pieces_[n++].weight;
  return sum / weight_;
}

InPlane PulseFit::slopes(std::span<const double> means) const {
  InPlane slopes{};
  for (std::size_t n = 0; n < factors_.size(); ++n)
    for (const std::size_t part : {0, 1}) slopes.at(part) += factors_[n].at(part) * means[n];
  return slopes;
}

std::vector<double> PulseFit::gains(Range left_out) const {
  std::vector<double> gains(pieces_.size(), 1);
  std::fill_n(gains.begin() + left_out.begin, left_out.size(), 0.0);
  InPlane taken{};
  for (std::size_t n = 0; n < factors_.size(); ++n)
    for (const std::size_t part : {0, 1})
      taken.at(part) += gains[n] * pieces_[n].weight * phases_[n].at(part);
  for (std::size_t n = 0; n < factors_.size(); ++n)
    gains[n] -= dot(taken, factors_[n]) / pieces_[n].weight;
  return gains;
}

}  // namespace millrace::inline analysis
