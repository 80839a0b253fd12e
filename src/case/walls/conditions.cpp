#include "case/walls/conditions.hpp"

#include "base/each_kind.hpp"

namespace millrace::inline cases {

WallConditions::WallConditions(const Case& settings, Range x) {
  for_each_kind<WallCondition>([&]<class Kind>() {
    if (!Kind::acts(settings)) return;
    conditions_.emplace_back(std::in_place_type<Kind>, settings, x);
    has_patterns_ |= requires(Kind own) { own.add_pattern(kLowerWall, kU, GhostLine<double>()); };
  });
}

void WallConditions::set_time(double time) {
  const auto set = [&](auto& own) {
    if constexpr (requires { own.set_time(time); }) own.set_time(time);
  };
  for (WallCondition& condition : conditions_) std::visit(set, condition);
}

Ghost WallConditions::of_mean(WallSide side, Index field) const {
  Ghost ghost;
  const auto change = [&](const auto& own) {
    if constexpr (requires { own.on_mean(side, field, ghost); }) own.on_mean(side, field, ghost);
  };
  for (const WallCondition& condition : conditions_) std::visit(change, condition);
  return ghost;
}

double WallConditions::added_in_step(WallSide side, Index field, const WallStage& stage) const {
  double added = 0;
  const auto add = [&](const auto& own) {
    if constexpr (requires { own.added_in_step(side, field, stage); })
      added += own.added_in_step(side, field, stage);
  };
  for (const WallCondition& condition : conditions_) std::visit(add, condition);
  return added;
}

std::optional<Feedback> WallConditions::feedback(WallSide side) const {
  std::optional<Feedback> found;
  const auto ask = [&](const auto& own) {
    if constexpr (requires { own.feedback(side); }) found = own.feedback(side);
  };
  for (const WallCondition& condition : conditions_) std::visit(ask, condition);
  return found;
}

void fit_walls_to_box(const Section& grid, Case& c) {
  for_each_kind<WallCondition>([&]<class Kind>() {
    if constexpr (requires { Kind::fit_to_box(grid, c); }) Kind::fit_to_box(grid, c);
  });
}

KeyTable walls_table() {
  KeyTable table{.name = "walls"};
  for_each_kind<WallCondition>([&]<class Kind>() {
    if constexpr (requires { Kind::keys(); })
      std::ranges::move(Kind::keys(), std::back_inserter(table.keys));
  });
  table.complete = [](const Section& walls, Case& c) {
    for_each_kind<WallCondition>([&]<class Kind>() {
      if constexpr (requires { Kind::check(walls, c); })
        if (Kind::acts(c)) Kind::check(walls, c);
    });
  };
  return table;
}

}  // namespace millrace::inline cases
