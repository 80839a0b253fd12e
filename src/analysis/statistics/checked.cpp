#include "analysis/statistics/checked.hpp"

#include "base/wrong_bits.hpp"

namespace millrace::inline analysis {

WordSum sum_of_quantities(const Statistics& statistics) {
  WordSum sum = 0;
  for (const Quantity& quantity : statistics.quantities())
    sum += word_sum(quantity.values) + word_sum(quantity.errors) +
           word_sum(quantity.errors_in_wall_units);
  return sum;
}

Statistics checked_statistics(const Case& settings, const Windows& windows, ArraySource& arrays,
                              const TimeSpan& span) {
  const WordSum first = sum_of_quantities(Statistics(settings, windows, arrays, span));
  Statistics second(settings, windows, arrays, span);
  require_same_sum(sum_of_quantities(second), first, "statistics that were computed twice");
  return second;
}

}  // namespace millrace::inline analysis
