// The list of the body forces and sources, and those of one case. term.hpp says what each has.
#pragma once

#include <span>
#include <variant>

#include "case/terms/buoyancy.hpp"
#include "case/terms/canopy.hpp"
#include "case/terms/forces.hpp"
#include "case/terms/rotation.hpp"
#include "case/terms/sponge.hpp"
#include "case/terms/surface.hpp"
#include "case/terms/turbines.hpp"
#include "case/terms/uniform_source.hpp"

namespace millrace::inline cases::terms {

// A stage adds them in this order, on which its bits depend. So a new one goes last.
using Term =
    std::variant<Rotation, Canopy, Sponge, Buoyancy, UniformSource, Turbines, Forces, Surface>;

template <class... Kinds>
std::variant<typename Kinds::Plane...> planes_of(const std::variant<Kinds...>&);
using Plane = decltype(planes_of(std::declval<Term>()));

// The tables of those that have one.
std::vector<KeyTable> key_tables();

// Those that act in a case, which outlives this.
class Terms {
 public:
  explicit Terms(const Case& settings);

  bool empty() const { return terms_.empty(); }

  // Calls keep(plane) with each part that acts there. `plane` has its own term's type.
  void in_plane(const Where& where, const auto& keep) const {
    for (const Term& term : terms_)
      std::visit([&](const auto& own) { own.in_plane(where, keep); }, term);
  }
  // Likewise, for the force that has this place in budget_names.
  void in_plane(Index place, const Where& where, const auto& keep) const {
    const auto visit = [&]<class Kind>(const Kind& own) {
      if constexpr (requires { Kind::kBudget; })
        if (Kind::kBudget.place == place) own.in_plane(where, keep);
    };
    for (const Term& term : terms_) std::visit(visit, term);
  }
  // Of them all, together.
  PlaneRates rates(const Survey& plane) const;

  // As for one term. The gauges are numbered through them all.
  Index gauges() const;
  void in_gauges(const Where& where, const auto& keep) const {
    for_each_gauged(terms_, [&](const auto& own, Index first) {
      own.in_gauges(where, [&](Index gauge, const auto& plane) { keep(first + gauge, plane); });
    });
  }
  void attach(std::span<const Reading> readings);
  void add_columns(std::span<const double> values, Row& row) const;

 private:
  // Calls body(term, its first gauge) for each that has any, and returns the count of them all.
  static Index for_each_gauged(auto& all, const auto& body) {
    Index first = 0;
    const auto visit = [&](auto& own) {
      if constexpr (requires { own.gauges(); }) {
        body(own, first);
        first += own.gauges();
      }
    };
    for (auto& term : all) std::visit(visit, term);
    return first;
  }

  std::vector<Term> terms_;
};

// Their formulas in every plane, at one time. Only the constructor allocates.
class Planes {
 public:
  Planes(const Terms& terms, const Grid& grid);

  // For each j; that of `where` does not count.
  void prepare(Where where);

  std::span<const Plane> operator[](Index j) const {
    return std::span(planes_).subspan(firsts_[j], firsts_[j + 1] - firsts_[j]);
  }
  std::span<const Plane> all() const { return planes_; }
  double on_mean(int field, Index j) const;

 private:
  const Terms& terms_;
  std::vector<Plane> planes_;
  std::vector<std::size_t> firsts_;  // of each plane's, and the end of the last one's
};

}  // namespace millrace::inline cases::terms
