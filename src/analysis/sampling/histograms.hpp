// The histograms behind the probability densities.
#pragma once

#include <vector>

#include "analysis/sampling/height_sums.hpp"
#include "analysis/statistics/walls.hpp"
#include "analysis/variables.hpp"

namespace millrace::inline analysis {

// Of u, v and w over one whole plane at one instant. v's is that of the lower face.
using PlaneVariances = std::array<double, kComponents>;

class Histograms {
 public:
  Histograms(const Case& settings, ThreadPool& threads);

  // Copies the planes, to be binned once their means and variances are known.
  void read(const Flow& flow);
  // Both have every height. Throws WrongBits.
  void add(std::span<const PlaneMeans> means, std::span<const PlaneVariances> variances,
           HeightSums& sums);

 private:
  // The values of one plane, binned as (value - origin) * scale, from -1 to 1.
  struct Histogram {
    Statistic statistic;
    Index j, place;  // of the row, and within it
    Variable variable;
    Index plane;
    double origin = 0, scale = 0;
    std::vector<double> values;  // empty unless they wait to be binned
    std::array<double, kPdfBins> shares{};
    std::uint64_t written = 0;  // its `checksum`, at the last change

    std::uint64_t checksum() const;
    void verify() const;
  };

  void read(const Flow& flow, Histogram& histogram) const;

  const Case& settings_;
  const Grid& grid_;
  ThreadPool& threads_;
  WallWave wave_;
  std::vector<Histogram> histograms_;
};

}  // namespace millrace::inline analysis
