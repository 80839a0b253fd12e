// The list of the conditions on the walls, and those of one case. condition.hpp says what each has.
#pragma once

#include <variant>

#include "case/walls/blowing.hpp"
#include "case/walls/scalar_walls.hpp"
#include "case/walls/steady_walls.hpp"
#include "case/walls/wall_slip.hpp"
#include "case/walls/wall_wave.hpp"

namespace millrace::inline cases {

// Each changes what those before it have made.
using WallCondition =
    std::variant<SteadyWalls, WallWave, ScalarWalls, WallSlip, Transpiration, Opposition>;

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
  // Both are only for a wall that blows.
  template <class Real>
  void add_blowing(WallSide side, const GhostLine<Real>& line) const {
    const auto add = [&](const auto& own) {
      if constexpr (requires { own.add_blowing(side, line); }) own.add_blowing(side, line);
    };
    for (const WallCondition& condition : conditions_) std::visit(add, condition);
  }
  std::optional<Feedback> feedback(WallSide side) const;

 private:
  std::vector<WallCondition> conditions_;
  bool has_patterns_ = false;
};

KeyTable walls_table();
// Once the grid is read: makes a wave periodic in it, and refuses what does not fit.
void fit_walls_to_box(const Section& grid, Case& c);

}  // namespace millrace::inline cases
