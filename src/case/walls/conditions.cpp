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
  for (WallCondition& condition : conditions_)
    std::visit([&](auto& own) { own.set_time(time); }, condition);
}

Ghost WallConditions::of_mean(WallSide side, Index field) const {
  Ghost ghost;
  for (const WallCondition& condition : conditions_)
    std::visit([&](const auto& own) { own.on_mean(side, field, ghost); }, condition);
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

KeyTable walls_table() {
  KeyTable table{.name = "walls"};
  for_each_kind<WallCondition>([&]<class Kind>() {
    if constexpr (requires { Kind::keys(); })
      std::ranges::move(Kind::keys(), std::back_inserter(table.keys));
  });
  return table;
}

}  // namespace millrace::inline cases
