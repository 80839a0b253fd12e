// The results of a local average that is small enough to come in one part.
#pragma once

#include "analysis/observed_run.hpp"
#include "analysis/statistics/local_average.hpp"

namespace millrace {

struct Averaged {
  Averaged(const Case& settings, const MemorySave& save, Index number)
      : average(settings, number, ObservedSummary::decoded(save.observers).windows,
                save.statistics(settings).convergence()) {
    average.read(*save.arrays, [&](const LocalPart& given) { part = given; });
    EXPECT_EQ(part.places, average.shape().places);
  }

  const LocalPart::Numbers& numbers(std::string_view name) const {
    const auto& all = average.quantities();
    return part.quantities.at(std::ranges::find(all, name, &LocalAverage::Named::name) -
                              all.begin());
  }
  ConstView of(std::string_view name, Index phase = 0) const {
    return ConstView::packed(&numbers(name).values.at(phase * part.places.size()), part.places);
  }

  LocalAverage average;
  LocalPart part;
};

}  // namespace millrace
