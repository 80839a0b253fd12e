#include "case/timetables.hpp"

#include <algorithm>
#include <cmath>

namespace millrace::inline cases {
namespace {

// A steady flow is solved for at each time, which may take a millisecond.
constexpr Index kMostEvenTimes = 24;

std::vector<double> rising(std::vector<double> times) {
  std::erase(times, INFINITY);
  std::ranges::sort(times);
  times.erase(std::unique(times.begin(), times.end()), times.end());
  return times;
}

}  // namespace

std::vector<double> corner_times(const Timetables& tables) {
  std::vector<double> times{0};
  for (const Polyline& table : tables)
    for (const auto [time, value] : table.points()) times.push_back(time);
  return rising(std::move(times));
}

Timetables driving_tables(const Case& settings) {
  Timetables tables;
  for_each_driving_table(settings,
                         [&](auto /*key*/, const Polyline& one) { tables.push_back(one); });
  return tables;
}

Timetables all_tables(const Case& settings) {
  Timetables tables;
  for_each_table(settings, [&](auto /*key*/, const Polyline& one) { tables.push_back(one); });
  return tables;
}

std::vector<double> telling_times(const Timetables& tables, std::vector<double> further) {
  const std::vector<double> corners = corner_times(tables);
  for (Index n = 0; n < std::ssize(corners); n += ceil_div(std::ssize(corners), kMostEvenTimes))
    further.push_back(corners[n]);
  further.push_back(corners.back());
  for (const Polyline& table : tables) {
    const auto [least, greatest] =
        std::ranges::minmax(table.points(), {}, [](Polyline::Point point) { return point[1]; });
    further.insert(further.end(), {least[0], greatest[0]});
  }
  return rising(std::move(further));
}

}  // namespace millrace::inline cases
