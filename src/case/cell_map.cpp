#include "case/cell_map.hpp"

#include <cmath>
#include <sstream>

#include "base/base64.hpp"
#include "base/error.hpp"
#include "base/json.hpp"

namespace millrace::inline cases {
namespace {

constexpr Index kLongestAxis = 1 << 17;
constexpr double kRoundingOfFloat = 1e-7;

// In the order of memory.
void for_each_cell_of(const Box& box, const auto& body) {
  for (Index j = box.y.begin; j < box.y.end; ++j)
    for (Index k = box.z.begin; k < box.z.end; ++k)
      for (Index i = box.x.begin; i < box.x.end; ++i) body(j, k, i);
}

Index place_in(const Box& box, Index j, Index k, Index i) {
  return ((j - box.y.begin) * box.z.size() + k - box.z.begin) * box.x.size() + i - box.x.begin;
}

float repeated(const Box& period, const Box& window, std::span<const float> values, Index j,
               Index k, Index i) {
  j = window.y.begin + wrap(j - window.y.begin, period.y.end);
  k = window.z.begin + wrap(k - window.z.begin, period.z.end);
  i = window.x.begin + wrap(i - window.x.begin, period.x.end);
  const bool is_held = j < window.y.end && k < window.z.end && i < window.x.end;
  return is_held ? values[place_in(window, j, k, i)] : 0;
}

void widen(Range& range, Index cell) {
  range = {range.empty() ? cell : std::min(range.begin, cell), std::max(range.end, cell + 1)};
}

}  // namespace

CellMap::CellMap(const Box& shape, std::span<const float> values)
    : shape_(shape), period_(CellMap().period_) {
  const auto given = [&](Index j, Index k, Index i) { return values[place_in(shape, j, k, i)]; };
  for_each_cell_of(shape, [&](Index j, Index k, Index i) {
    if (given(j, k, i) != given(0, k, i)) period_.y = shape.y;
    if (given(j, k, i) != given(j, 0, i)) period_.z = shape.z;
    if (given(j, k, i) != given(j, k, 0)) period_.x = shape.x;
  });
  for_each_cell_of(period_, [&](Index j, Index k, Index i) {
    if (given(j, k, i) == 0) return;
    widen(window_.y, j);
    widen(window_.z, k);
    widen(window_.x, i);
  });
  if (window_.empty()) window_ = period_;
  std::vector<float> held;
  held.reserve(window_.size());
  for_each_cell_of(window_, [&](Index j, Index k, Index i) { held.push_back(given(j, k, i)); });
  hold(std::move(held));
}

void CellMap::hold(std::vector<float> values) {
  least_ = greatest_ = window_ == period_ ? values.front() : 0;
  for (const double value : values) {
    least_ = std::min(least_, value);
    greatest_ = std::max(greatest_, value);
    mean_ += value / static_cast<double>(period_.size());
    mean_size_ += std::abs(value) / static_cast<double>(period_.size());
  }
  if (std::abs(mean_) < kRoundingOfFloat * mean_size_) mean_ = 0;
  values_ = std::move(values);
}

float CellMap::at(Index j, Index k, Index i) const {
  return repeated(period_, window_, values(), j, k, i);
}

std::string CellMap::text() const {
  std::string text;
  for (const auto axis : {&Box::y, &Box::z, &Box::x})
    text += fmt::format("{} {} {} {} ", (shape_.*axis).end, (period_.*axis).end,
                        (window_.*axis).begin, (window_.*axis).end);
  return text + to_base64(text_of(bytes_of(values())));
}

CellMap CellMap::parse(const std::string& text) {
  std::istringstream words(text);
  const auto require = [&](bool holds) {
    if (!holds || words.fail()) fail("a map's data is malformed");
  };
  CellMap map;
  for (const auto axis : {&Box::y, &Box::z, &Box::x}) {
    Index &cells = (map.shape_.*axis).end, &period = (map.period_.*axis).end;
    Range& window = map.window_.*axis;
    words >> cells >> period >> window.begin >> window.end;
    require(cells >= 1 && cells <= kLongestAxis && (period == 1 || period == cells));
    require(!window.empty() && window.intersect({0, period}) == window);
  }
  std::string coded;
  words >> coded;
  require(map.window_.size() <= kMostMapValues);
  const std::string bytes = from_base64(coded);
  std::vector<float> values(map.window_.size());
  require(bytes.size() == std::span(values).size_bytes());
  std::ranges::copy(bytes_of(bytes), writable_bytes_of(std::span(values)).begin());
  require(std::ranges::all_of(values, [](float value) { return std::isfinite(value); }));
  map.hold(std::move(values));
  return map;
}

bool CellMap::operator==(const CellMap& other) const {
  return shape_ == other.shape_ && period_ == other.period_ && window_ == other.window_ &&
         (values_.data() == other.values_.data() || std::ranges::equal(values_, other.values_));
}

void to_json(Json& json, const CellMap& value) { json = value.text(); }
void from_json(const Json& json, CellMap& value) {
  value = CellMap::parse(json.get<std::string>());
}

MapLines::MapLines(const Box& period, const Box& window, std::span<const float> values)
    : is_uniform_in_y_(period.y.size() == 1),
      planes_(window.y),
      z_(window.z, period.z.size()),
      x_({window.x.begin - kRun, window.x.end}, period.x.size()) {
  const Index first = window.x.begin - kRun;
  const Box held{planes_, window.z, {first, first + x_.held + kRun}};
  std::vector<float> lines;
  lines.reserve(held.size());
  for_each_cell_of(held, [&](Index j, Index k, Index i) {
    lines.push_back(repeated(period, window, values, j, k, i));
  });
  values_ = std::move(lines);
}

}  // namespace millrace::inline cases
