#include "analysis/sampling/height_sums.hpp"

#include "base/wrong_bits.hpp"
#include "grid/kept_heights.hpp"

namespace millrace::inline analysis {
namespace {

// A message is a run of parts. Each has this heading, and then its values.
struct Heading {
  double statistic, j, first, count;
};

Index whole(double number) { return static_cast<Index>(number); }

// Most samples have only the moments.
Index typical_bytes(const Grid& grid, const Layout& layout) {
  return grid.ny() * Index{sizeof(Heading) + sizeof(MomentSample)} / layout.in_x();
}

}  // namespace

HeightSums::Hop::Hop(const Case& settings, Team& team, std::vector<Rank> group, Range own_heights)
    : heights(own_heights),
      mesh_(team.mesh),
      exchange_(team, std::move(group), typical_bytes(settings.grid, team.layout)),
      outgoing_(exchange_.size()) {
  Index size = 0;
  for (const StatisticKind& kind : kStatisticKinds) {
    const Index width = kind.width(settings);
    rows(kind.statistic()).resize(heights.size());
    for (const StatisticArray& array : arrays_of(kind, settings)) {
      const Range own = array.heights.intersect(heights);
      for (Index j = own.begin; j < own.end; ++j, size += width)
        rows(kind.statistic())[j - heights.begin] = {size, width};
    }
  }
  values_.resize(size);
  places_ = sum_of_places();
}

std::span<double> HeightSums::Hop::row(Statistic statistic, Index j) {
  return values_at(rows(statistic)[j - heights.begin]);
}

// Zeros that were written ahead of their use would have to be checked meanwhile.
std::span<double> HeightSums::Hop::values_at(Row& place) {
  const std::span<double> values = std::span(values_).subspan(place.start, place.width);
  if (std::exchange(place.is_stale, false)) std::ranges::fill(values, 0);
  return values;
}

std::uint64_t HeightSums::Hop::sum_of_places() const {
  std::uint64_t sum = 0;
  for (const std::vector<Row>& of_statistic : rows)
    for (const Row& place : of_statistic) sum = sum + place.start + place.width;
  return sum;
}

void HeightSums::Hop::add(Index member, Statistic statistic, Index j, Index first,
                          std::span<const double> values) {
  Heading heading{static_cast<double>(statistic), static_cast<double>(j),
                  static_cast<double>(first), static_cast<double>(values.size())};
  std::vector<double>& parts = outgoing_[member];
  for (const std::span<const double> run :
       {std::span<const double>(values_of_one(heading)), values}) {
    added_ += bit_sum(run);
    parts.insert(parts.end(), run.begin(), run.end());
  }
}

void HeightSums::Hop::send() {
  send_to_each(exchange_, [&](Index member) { return mesh_.copy_of(outgoing_[member]); });
  for (std::vector<double>& parts : outgoing_) {
    added_ -= bit_sum(parts);
    parts.clear();
  }
  require_same_sum(added_, 0, kWaitingSample);
}

void HeightSums::Hop::receive() {
  for (std::vector<Row>& of_statistic : rows)
    for (Row& place : of_statistic) place = {place.start, place.width};
  received_.receive(exchange_);
  for (const Message& message : received_.messages())
    for (std::span<const double> rest = message.doubles(); !rest.empty();) {
      const Heading heading = records_in<Heading>(rest).front();
      const Range part{whole(heading.first), whole(heading.first + heading.count)};
      Row& place = rows.at(whole(heading.statistic)).at(whole(heading.j) - heights.begin);
      rest = rest.subspan(kValuesIn<Heading>);
      double* into = values_at(place).data() + part.begin;
      for (Index i = 0; i < part.size(); ++i) into[i] += rest[i];
      rest = rest.subspan(part.size());
      place.touched = place.touched.empty() ? part
                                            : Range{std::min(place.touched.begin, part.begin),
                                                    std::max(place.touched.end, part.end)};
    }
  received_.release();
  require_same_sum(sum_of_places(), places_, kWaitingSample);
}

HeightSums::HeightSums(const Case& settings, Team& team)
    : layout_(team.layout),
      ny_(settings.grid.ny()),
      along_x_(settings, team, layout_.along_x(team.rank()),
               heights_at_x_place(layout_, team.x_place(), ny_)),
      along_z_(settings, team, layout_.along_z(team.rank()),
               kept_heights(layout_, team.rank(), ny_)) {}

Rank HeightSums::keeper_of(Index j) const { return keeper_of_height(layout_, j, ny_); }

void HeightSums::add(Statistic statistic, Index j, Index first, std::span<const double> values) {
  along_x_.add(layout_.x_place(keeper_of(j)), statistic, j, first, values);
}

void HeightSums::send() { along_x_.send(); }

void HeightSums::relay() {
  along_x_.receive();
  const Range heights = along_x_.heights;
  for (const StatisticKind& kind : kStatisticKinds)
    for (Index j = heights.begin; j < heights.end; ++j)
      if (const Range part = along_x_.rows(kind.statistic())[j - heights.begin].touched;
          !part.empty())
        along_z_.add(layout_.z_place(keeper_of(j)), kind.statistic(), j, part.begin,
                     along_x_.row(kind.statistic(), j).subspan(part.begin, part.size()));
  along_z_.send();
}

void HeightSums::receive() { along_z_.receive(); }

}  // namespace millrace::inline analysis
