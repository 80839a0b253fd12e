#include "case/polyline.hpp"

#include <algorithm>

#include "base/json.hpp"

namespace millrace::inline cases {

Polyline Polyline::through(std::vector<Point> points) {
  Polyline line;
  line.points_ = std::move(points);
  return line.least() == line.greatest() ? Polyline(line.greatest()) : line;
}

double Polyline::at(double place) const {
  const auto next = std::ranges::upper_bound(points_, place, {}, [](Point p) { return p[0]; });
  if (next == points_.begin()) return points_.front()[1];
  if (next == points_.end()) return points_.back()[1];
  const Point from = next[-1], to = *next;
  return from[1] + (to[1] - from[1]) * ((place - from[0]) / (to[0] - from[0]));
}

std::span<const Polyline::Point> Polyline::corners_within(double from, double to) const {
  if (!varies()) return {};
  const auto place = [](Point p) { return p[0]; };
  const auto first = std::ranges::upper_bound(points_, from, {}, place);
  return {first, std::ranges::lower_bound(first, points_.end(), to, {}, place)};
}

Polyline Polyline::within(double from, double to) const {
  std::vector<Point> points{{from, at(from)}};
  for (const Point& point : corners_within(from, to)) points.push_back(point);
  if (from < to) points.push_back({to, at(to)});
  return through(std::move(points));
}

double Polyline::mean(double from, double to) const {
  double sum = 0;
  Point last{from, at(from)};
  const auto go_to = [&](Point next) {
    sum += (next[0] - last[0]) / (to - from) * (next[1] + last[1]) / 2;
    last = next;
  };
  for (const Point& point : corners_within(from, to)) go_to(point);
  go_to({to, at(to)});
  return sum;
}

double Polyline::in_step(double time, StepSpan step) const {
  const double from = step.from, middle = from + step.dt / 2, to = from + step.dt;
  const std::span<const Point> corners = corners_within(from, to);
  if (corners.empty()) return at(time);
  double least = std::min(at(from), at(to)), most = std::max(at(from), at(to));
  for (const auto [place, value] : corners) {
    least = std::min(least, value);
    most = std::max(most, value);
  }
  const double whole = mean(from, to), rise = mean(middle, to) - mean(from, middle);
  const double room = std::max(std::min(whole - least, most - whole), 0.0);
  return whole + std::clamp(rise, -room, room) * (2 * (time - from) / step.dt - 1);
}

double Polyline::between_ends(double time, StepSpan step, double inner_share) const {
  const double from = step.from, to = from + step.dt;
  if (time <= from || time >= to || corners_within(from, to).empty()) return at(time);
  const double first = at(from), last = at(to);
  return first + (last - first) * ((time - from) / step.dt) +
         (mean(from, to) - (first + last) / 2) / inner_share;
}

double Polyline::greatest(double factor) const {
  double most = factor * points_.at(0)[1];
  for (const Point& point : points_) most = std::max(most, factor * point[1]);
  return most;
}

void to_json(Json& json, const Polyline& value) {
  json = value.varies() ? Json(value.points()) : Json(value.at(0));
}

void from_json(const Json& json, Polyline& value) {
  value = json.is_array() ? Polyline::through(json.get<std::vector<Polyline::Point>>())
                          : Polyline(json.get<double>());
}

}  // namespace millrace::inline cases
