#include "files/export/timely_pressure.hpp"

#include <vector>

#include "physics/fields.hpp"

namespace millrace::inline files {

WordSum TimelyPressure::read_summed(std::string_view name, const View& into) {
  WordSum unread = stored_.read_summed(name, into);
  if (name != kPressure || weight_ == 0) return unread;
  const Box& box = into.box;
  std::vector<double> earlier(box.size()), timely(box.x.size());
  const View before = View::packed(earlier.data(), box);
  unread += stored_.read_summed(kPressureBefore, before);
  WordSum made = 0;
  for (Index j = box.y.begin; j < box.y.end; ++j)
    for (Index k = box.z.begin; k < box.z.end; ++k) {
      const std::span<const double> newer(into.line(j, k), timely.size());
      const std::span<const double> older(before.line(j, k), timely.size());
      std::ranges::transform(newer, older, timely.begin(), [&](double p, double p_before) {
        return p + weight_ * (p - p_before);
      });
      made += word_sum(timely);
      unread -= word_sum(newer) + word_sum(older);
      std::ranges::copy(timely, into.line(j, k));
    }
  require_as_read(unread, 0, name);
  return made;
}

}  // namespace millrace::inline files
