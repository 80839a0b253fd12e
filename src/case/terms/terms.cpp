#include "case/terms/terms.hpp"

#include "base/each_kind.hpp"

namespace millrace::inline cases::terms {

std::vector<KeyTable> key_tables() {
  std::vector<KeyTable> tables;
  for_each_kind<Term>([&]<class Kind>() {
    if constexpr (requires { Kind::keys(); }) tables.push_back(Kind::keys());
  });
  tables.push_back(wall_survey_table());
  return tables;
}

Terms::Terms(const Case& settings) {
  for_each_kind<Term>([&]<class Kind>() {
    if (Kind::acts(settings)) terms_.emplace_back(std::in_place_type<Kind>, settings);
  });
}

PlaneRates Terms::rates(const Survey& plane) const {
  PlaneRates all;
  const auto add = [&](const auto& term) {
    if constexpr (requires { term.rates(plane); }) {
      const PlaneRates own = term.rates(plane);
      all.damping += own.damping;
      all.drag += own.drag;
      all.frequency += own.frequency;
    }
  };
  for (const Term& term : terms_) std::visit(add, term);
  return all;
}

Index Terms::gauges() const {
  return for_each_gauged(terms_, [](const auto& /*own*/, Index /*first*/) {});
}

void Terms::attach(std::span<const Reading> readings) {
  for_each_gauged(
      terms_, [&](auto& own, Index first) { own.attach(readings.subspan(first, own.gauges())); });
}

void Terms::add_columns(std::span<const double> values, Row& row) const {
  for_each_gauged(terms_, [&](const auto& own, Index first) {
    own.add_columns(values.subspan(first, own.gauges()), row);
  });
}

Planes::Planes(const Terms& terms, const Grid& grid) : terms_(terms), firsts_(grid.ny() + 1) {
  prepare({grid});
}

void Planes::prepare(Where where) {
  planes_.clear();
  for (where.j = 0; where.j < where.grid.ny() && !terms_.empty(); ++where.j) {
    terms_.in_plane(where, [&](const auto& plane) { planes_.emplace_back(plane); });
    firsts_[where.j + 1] = planes_.size();
  }
}

double Planes::on_mean(int field, Index j) const {
  double sum = 0;
  for (const Plane& plane : (*this)[j])
    sum += std::visit([&](const auto& own) -> double { return own.on_mean(field); }, plane);
  return sum;
}

}  // namespace millrace::inline cases::terms
