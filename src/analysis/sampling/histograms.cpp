#include "analysis/sampling/histograms.hpp"

#include <cmath>

#include "analysis/statistics/spectra.hpp"
#include "base/checksum_of.hpp"
#include "base/wrong_bits.hpp"

namespace millrace::inline analysis {

Histograms::Histograms(const Case& settings, ThreadPool& threads)
    : settings_(settings), grid_(settings.grid), threads_(threads), wave_(settings, {0, grid_.nx}) {
  for (const Index j : spectra_planes(settings))
    for (const Variable variable : {Variable::u, Variable::v, Variable::w})
      histograms_.push_back({Statistic::velocity_pdfs, j, index_of(variable), variable,
                             variable == Variable::v ? std::max<Index>(j, 1) : j});
  for (const FrictionWall& wall : friction_walls(settings)) {
    const double reach = kWallShearPdfReach * wall_shear_scale(settings);
    histograms_.push_back({Statistic::wall_shear_pdfs, wall.cell, 0, Variable::u, wall.cell,
                           wall.u - settings.flow.frame_velocity, wall.per_slip[0] / reach});
    const bool has_wave = settings.walls.oscillation.has_value();
    histograms_.push_back({has_wave ? Statistic::wall_wave_pdfs : Statistic::wall_shear_pdfs,
                           wall.cell, has_wave ? 0 : 1, Variable::w, wall.cell, wall.w,
                           wall.per_slip[1] / reach});
  }
  for (Histogram& histogram : histograms_) histogram.written = histogram.checksum();
}

void Histograms::read(const Flow& flow) {
  wave_.set_time(flow.time);
  threads_.for_each(std::ssize(histograms_), [&](Index task, int) {
    Histogram& histogram = histograms_[task];
    histogram.verify();
    read(flow, histogram);
    histogram.written = histogram.checksum();
  });
}

void Histograms::read(const Flow& flow, Histogram& histogram) const {
  const Box plane{{histogram.plane, histogram.plane + 1}, flow.u.box().z, flow.u.box().x};
  histogram.values.resize(plane.size());
  const View values = View::packed(histogram.values.data(), plane);
  copy_overlap(field_of(flow, histogram.variable), values);
  if (histogram.statistic == Statistic::velocity_pdfs) return;
  const auto [u, w] = wall_velocity_at(settings_, histogram.plane == 0 ? 0 : 1, flow.time);
  if (drives_of(settings_).walls.at(histogram.plane == 0 ? 0 : 1))
    histogram.origin = histogram.variable == Variable::u ? u - settings_.flow.frame_velocity : w;
  if (histogram.statistic != Statistic::wall_wave_pdfs) return;
  for (Index k = plane.z.begin; k < plane.z.end; ++k)
    for (Index i = plane.x.begin; i < plane.x.end; ++i)
      values(histogram.plane, k, i) -= wave_.at(i);
}

void Histograms::add(std::span<const PlaneMeans> means, std::span<const PlaneVariances> variances,
                     HeightSums& sums) {
  threads_.for_each(std::ssize(histograms_), [&](Index task, int) {
    Histogram& histogram = histograms_[task];
    double origin = histogram.origin, scale = histogram.scale;
    if (histogram.statistic == Statistic::velocity_pdfs) {
      const Index variable = index_of(histogram.variable);
      origin = means[histogram.plane][variable];
      scale = 1 / (kVelocityPdfReach * std::sqrt(variances[histogram.plane][variable]));
    }
    auto& shares = histogram.shares;
    shares = {};
    for (const double value : histogram.values)
      if (const double bin = ((value - origin) * scale + 1) * (kPdfBins / 2.0);
          bin >= 0 && bin < kPdfBins)
        ++shares[static_cast<Index>(bin)];
    histogram.verify();
    histogram.values.clear();
    histogram.written = histogram.checksum();
    for (double& share : shares) share /= static_cast<double>(grid_.nx * grid_.nz);
  });
  for (const Histogram& histogram : histograms_)
    sums.add(histogram.statistic, histogram.j, histogram.place * kPdfBins, histogram.shares);
}

std::uint64_t Histograms::Histogram::checksum() const {
  return checksum_of(statistic, j, place, variable, plane, origin, scale, values);
}

void Histograms::Histogram::verify() const {
  require_same_sum(checksum(), written, kWaitingSample);
}

}  // namespace millrace::inline analysis
