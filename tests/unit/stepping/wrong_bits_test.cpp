// A bit that flips in a simulation's memory is found before it can reach a later step.
#include "base/wrong_bits.hpp"

#include <gmock/gmock.h>

#include <random>

#include "base/bit_sum.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

using Damage = std::function<void(Simulation&, Team&)>;

// Its first cells are thin enough for v to be mended in float. With three threads it has two tiles.
Case heated_channel() {
  Case settings = channel({4, 2, 20, 18, tanh_faces(24, 3)}, 1e-3);
  settings.scalars = {{"heat", 0.7, {0.0, 1.0}, {}, 0, 0.1, 0.1}};
  return settings;
}

// Takes the plan's steps, has the last rank do the damage, and goes on with `then`. Returns what
// was found.
std::string finding(const Plan& plan, const Damage& damage,
                    const std::function<void(Simulation&)>& then) try {
  const Case settings = plan.scheme.for_case(heated_channel());
  const Layout layout =
      Layout::even(settings.grid, plan.in_x, plan.in_z, plan.pressure, plan.scheme.scheme);
  run_in_process(layout, plan.threads, [&](Team& team) {
    Simulation simulation(settings, team);
    if (plan.saved != nullptr)
      simulation.restore(plan.saved->scalars, plan.saved->arrays);
    else
      simulation.start();
    for (Index step = 0; step < plan.steps; ++step) simulation.advance();
    if (team.rank().value + 1 == layout.ranks()) damage(simulation, team);
    then(simulation);
  });
  return "";
} catch (const WrongBits& found) {
  EXPECT_EQ(found.evidence, WrongBits::Evidence::exact);
  return found.what();
}

void step(Simulation& simulation) { simulation.advance(); }
void verify(Simulation& simulation) { simulation.verify(); }

template <class Real>
void add_to_bits(const Real& value, BitSum<Real> more) {
  const_cast<Real&>(value) = std::bit_cast<Real>(static_cast<BitSum<Real>>(bits_of(value) + more));
}

template <class Real>
void flip(const Real& value, unsigned bit) {
  const BitSum<Real> mask = BitSum<Real>{1} << (bit % (8 * sizeof(Real)));
  const_cast<Real&>(value) = std::bit_cast<Real>(bits_of(value) ^ mask);
}

// k and i count from the block's first cell.
void flip(const SplitView& field, Index j, Index k, Index i, unsigned bit) {
  std::visit([&](const auto& view) { flip(view.line(j, view.box.z.begin + k)[i], bit); },
             field.fluctuation);
}

constexpr unsigned kSign = 63;
constexpr Index kArrays = 6;

const SplitView& array_of(const Flow& flow, Index n) {
  return *std::array{&flow.u, &flow.v, &flow.w, &flow.scalars[0], &flow.p, &flow.p_before}.at(n);
}
const char* name_of_array(Index n) {
  return std::array{"field u", "field v", "field w", "heat", "pressure", "pressure"}.at(n);
}

TEST_P(EachMethod, AFlipInAnyCellOrGhostIsFoundByTheNextStepAndByVerify) {
  std::mt19937 random(7);
  const auto draw = [&](Range range) {
    return range.begin + static_cast<Index>(random() % range.size());
  };
  const Index depth = GetParam().scheme == Scheme::rk3 ? 1 : 3;
  for (int trial = 0; trial < 72; ++trial) {
    const Plan plan{GetParam(), draw({0, 3}), draw({1, 3}), draw({1, 3}), trial % 5 == 0 ? 3 : 1};
    const Index array = trial % kArrays;
    const unsigned bit = trial % 4 == 0 ? kSign : draw({0, 64});
    // Half of the places along each axis are ghosts.
    const auto along = [&](Index cells, Index ghosts) {
      const Index n = draw({-ghosts, ghosts});
      return draw({0, 2}) == 0 ? draw({0, cells}) : n < 0 ? n : cells + n;
    };
    const Index j = array < 4 ? along(24, 1) : draw({0, 24});
    const Index k = along(18 / plan.in_z, depth), i = along(20 / plan.in_x, depth);
    const Damage damage = [&](Simulation& simulation, Team&) {
      flip(array_of(simulation.flow(), array), j, k, i, bit);
    };
    EXPECT_THAT(finding(plan, damage, trial / kArrays % 3 == 0 ? verify : step),
                testing::HasSubstr(name_of_array(array)))
        << trial;
  }
}

// Two tiles read it, and twice the sign bit is 0.
TEST_P(EachMethod, AFlippedSignIsFoundInEveryRow) {
  for (Index k = 0; k < 18; ++k) {
    const Damage damage = [&](Simulation& simulation, Team&) {
      flip(simulation.flow().v, 1, k, 5, kSign);
    };
    EXPECT_NE(finding({GetParam(), 1, 1, 1, 3}, damage, step), "") << k;
  }
}

TEST_P(EachMethod, AFlipInAProfileIsFound) {
  for (Index array = 0; array < kArrays; ++array) {
    const Damage damage = [&](Simulation& simulation, Team&) {
      flip(array_of(simulation.flow(), array).profile[array * 5 - 1], 0);
    };
    EXPECT_NE(finding({GetParam()}, damage, step), "") << array;
    EXPECT_NE(finding({GetParam()}, damage, verify), "") << array;
  }
}

TEST_P(EachMethod, AFlipIsFoundAfterARestoreAndAfterSettling) {
  Outcome saved = simulate(heated_channel(), {GetParam(), 2});
  for (Index array = 0; array < kArrays; ++array) {
    const Damage damage = [&](Simulation& simulation, Team&) {
      flip(array_of(simulation.flow(), array), 9, 4, 4, 0);
    };
    const Plan restored{.scheme = GetParam(), .steps = 0, .in_x = 2, .saved = &saved};
    EXPECT_NE(finding(restored, damage, step), "") << array;
    const Damage once_settled = [&](Simulation& simulation, Team& team) {
      simulation.settle();
      damage(simulation, team);
    };
    EXPECT_NE(finding({GetParam()}, once_settled, verify), "") << array;
  }
}

TEST_P(EachMethod, AFlipIsFoundWhileTheGhostsAreOnTheirWay) {
  for (const auto& then : {step, verify}) {
    const auto unwatched = [&](Simulation& simulation) {
      simulation.advance_unwatched(0);
      if (simulation.flow().u.box().x.begin > 0) flip(simulation.flow().w, 9, 4, 4, 0);
      then(simulation);
    };
    EXPECT_NE(finding(
                  {GetParam(), 1, 2}, [](Simulation&, Team&) {}, unwatched),
              "");
  }
}

// A lone rank's first message in a step is that of its totals.
void after_next_sweep(Team& team, std::function<void()> action) {
  team.mesh.trace([action = std::move(action), done = false](const MeshEvent&) mutable {
    if (!std::exchange(done, true)) action();
  });
}

TEST(WrongBits, AFlipBetweenTheSweepAndTheCorrectionIsFound) {
  for (const Method method : {Method(Scheme::rk3_one_solve), kMixed}) {
    for (Index array = 0; array < kArrays; ++array) {
      // The next step but one delivers into the arrays that now hold the flow.
      const Damage damage = [&](Simulation& simulation, Team& team) {
        const SplitView field = array_of(simulation.flow(), array);
        simulation.advance();
        after_next_sweep(team, [field] { flip(field, 9, 8, 8, 0); });
      };
      EXPECT_THAT(finding({method}, damage, step),
                  testing::HasSubstr(array < 4 ? "predicted" : "pressure"));
    }
  }
}

// A long step's correction reads those.
TEST(WrongBits, AFlipInAPressuresGhostAfterTheSweepIsFound) {
  for (const Index array : {4, 5}) {
    const Damage damage = [&](Simulation& simulation, Team& team) {
      after_next_sweep(team,
                       [field = array_of(simulation.flow(), array)] { flip(field, 9, 8, -1, 0); });
    };
    EXPECT_THAT(finding({kMixed}, damage, step), testing::HasSubstr("pressure"));
  }
}

// Two changes that cancel in the sums stand for a fault in the arithmetic.
TEST(WrongBits, APassingFaultDoesNotShortenTheStep) {
  const auto spoil = [](bool passes) -> Damage {
    return [passes](Simulation& simulation, Team& team) {
      const ConstView u = std::get<ConstView>(simulation.flow().u.fluctuation);
      const auto scale = [u](std::uint64_t by) {
        add_to_bits(u(12, 8, 8), by << 52);
        add_to_bits(u(12, 9, 9), -by << 52);
      };
      const int doublings = 8 - std::ilogb(u(12, 8, 8));
      simulation.excuse_until(Step(1));
      scale(doublings);
      if (passes) after_next_sweep(team, [=] { scale(-doublings); });
    };
  };
  EXPECT_THAT(finding({Scheme::rk3_one_solve}, spoil(true), step), testing::HasSubstr("twice"));

  const auto is_shortened = [](Simulation& simulation) {
    const double tried = simulation.flow().next_dt;
    simulation.advance();
    EXPECT_LT(simulation.flow().dt, tried);
  };
  EXPECT_EQ(finding({Scheme::rk3_one_solve}, spoil(false), is_shortened), "");
}

// As a fault in the correction would, it moves two cells of the last rank and keeps their sum.
TEST_P(EachMethod, TooMuchDivergenceIsAnInexactAlarmThatRepeatsAndCanBeExcused) {
  const Case settings = GetParam().for_case(heated_channel());
  const Layout layout =
      Layout::even(settings.grid, 2, 1, PressureMethod::surface, GetParam().scheme);
  const auto alarm = [&](bool settles, Step excused) {
    std::optional<TooDivergent> raised;
    const auto run = [&](Team& team) {
      Simulation simulation(settings, team);
      simulation.excuse_until(excused);
      simulation.start();
      for (int n = 0; n < 2; ++n) simulation.advance();
      const auto swap = [](const auto& u) {
        using Real = std::remove_cvref_t<decltype(*u.first)>;
        std::swap(const_cast<Real&>(u(12, 8, 14)), const_cast<Real&>(u(12, 9, 15)));
      };
      if (team.rank() == Rank(1)) std::visit(swap, simulation.flow().u.fluctuation);
      try {
        settles ? simulation.settle() : step(simulation);
      } catch (const TooDivergent& found) {
        EXPECT_EQ(team.rank(), Rank(1));
        raised = found;
        throw;
      }
    };
    try {
      run_in_process(layout, 1, run);
    } catch (const TooDivergent& found) {
      EXPECT_EQ(found.evidence, WrongBits::Evidence::inexact);
    }
    return raised;
  };
  const std::optional<TooDivergent> first = alarm(false, Step(0)), again = alarm(true, Step(1));
  ASSERT_TRUE(first && again);
  EXPECT_EQ(first->step, Step(2));
  EXPECT_EQ(again->step, Step(2));
  EXPECT_EQ(first->divergence, again->divergence);
  EXPECT_STREQ(first->what(), again->what());
  EXPECT_FALSE(alarm(false, Step(2)));
}

TEST_P(EachMethod, ABlowUpIsNotTakenForWrongBits) {
  Case settings = GetParam().for_case(heated_channel());
  settings.time.dt = 5;
  const Layout layout =
      Layout::even(settings.grid, 1, 1, PressureMethod::surface, GetParam().scheme);
  run_in_process(layout, 2, [&](Team& team) {
    Simulation simulation(settings, team);
    simulation.start();
    const auto step_on = [&] {
      for (int n = 0; n < 100; ++n) simulation.advance();
    };
    EXPECT_THROW(step_on(), BlowUp);
    EXPECT_NO_THROW(simulation.verify());
  });
}

TEST(Start, AFlipInAFieldThatIsBeingMadeIsFound) {
  struct Struck : Arrays {
    explicit Struck(const Arrays& sound) : Arrays(sound) {}
    void read(std::string_view name, const View& into) override {
      Arrays::read(name, into);
      if (!std::exchange(is_spent, true)) flip(*into.first, kSign);
    }
    bool is_spent = false;
  };
  Struck source(simulate(heated_channel(), {}).arrays);
  EXPECT_THROW(simulate(heated_channel(), {.velocity = &source}), WrongBits);
  EXPECT_NO_THROW(simulate(heated_channel(), {.velocity = &source}));
}

TEST(Restore, AFlipInAFieldThatIsBeingReadIsFound) {
  struct Struck : Arrays {
    Struck(const Arrays& sound, std::string_view array) : Arrays(sound), struck(array) {}
    WordSum read_summed(std::string_view name, const View& into) override {
      const WordSum sum = Arrays::read_summed(name, into);
      if (name == struck) flip(*into.first, 0);
      return sum;
    }
    WordSum read_split(std::string_view name, const AnyView& into,
                       std::span<double> profile) override {
      const WordSum sum = Arrays::read_split(name, into, profile);
      if (name == struck) flip(name == "w" ? profile[3] : *std::get<View>(into).first, 0);
      return sum;
    }
    std::string_view struck;
  };
  Outcome saved = simulate(heated_channel(), {});
  for (const bool is_split : {true, false}) {
    if (!is_split) unsplit(saved);
    for (const char* array : {"u", "w", "scalar_heat", "p"}) {
      Struck source(saved.arrays, array);
      const auto restore = [&](Simulation& simulation, Team&) {
        simulation.restore(saved.scalars, source);
      };
      EXPECT_THAT(finding({.steps = 0, .saved = &saved}, restore, verify),
                  testing::HasSubstr("after it was read"))
          << array;
    }
  }
}

}  // namespace
}  // namespace millrace
