#include "stepping/mean_flow.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace millrace::inline stepping {

std::vector<double> MeanFlow::remainders() const {
  std::vector<double> values;
  for (const MeanProfile& profile : remainders_)
    std::ranges::copy(profile.inside(), std::back_inserter(values));
  return values;
}

void MeanFlow::set_remainders(std::span<const double> values) {
  const std::size_t expected = remainders_.size() * profiles_[kU].inside().size();
  if (!values.empty() && values.size() != expected)
    fail("the save has {} remainders of its scalars' means, where {} are expected", values.size(),
         expected);
  std::size_t n = 0;
  for (MeanProfile& profile : remainders_)
    for (double& value : profile.inside()) value = values.empty() ? 0 : values[n++];
}

}  // namespace millrace::inline stepping
