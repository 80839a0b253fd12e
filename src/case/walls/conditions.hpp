// The list of the conditions on the walls, and those of one case. condition.hpp says what each has.
#pragma once

#include <variant>

#include "case/walls/scalar_walls.hpp"
#include "case/walls/steady_walls.hpp"
#include "case/walls/wall_wave.hpp"

namespace millrace::inline cases {

// Each changes what those before it have made.
using WallCondition = std::variant<SteadyWalls, WallWave, ScalarWalls>;

// Those that act in a case, at one time. That is 0 until it is set.
class WallConditions {
 public:
  // As for a single condition.
  explicit WallConditions(const Case& settings, Range x = {0, 1});

  void set_time(double time);

  Ghost of_mean(WallSide side, Index field) const;
  double added_in_step(WallSide side, Index field, const WallStage& stage) const;
  bool has_patterns() const { return has_patterns_; }
  template <class Real>
  void add_patterns(WallSide side, Index field, const GhostLine<Real>& line) const {
    const auto add = [&](const auto& own) {
      if constexpr (requires { own.add_pattern(side, field, line); })
        own.add_pattern(side, field, line);
    };
    for (const WallCondition& condition : conditions_) std::visit(add, condition);
  }

 private:
  std::vector<WallCondition> conditions_;
  bool has_patterns_ = false;
};

KeyTable walls_table();

}  // namespace millrace::inline cases
