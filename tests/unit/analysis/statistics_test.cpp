#include <gtest/gtest.h>

#include <cmath>
#include <complex>
#include <numbers>
#include <numeric>

#include "analysis/observed_run.hpp"
#include "analysis/statistics/spectra.hpp"
#include "base/json.hpp"
#include "base/vector_width.hpp"

namespace millrace {
namespace {

// The statistics of the field after 30 steps, beside that field.
class OneSample : public testing::Test {
 protected:
  template <class Value>
  double plane_mean(const Value& value) const {
    double sum = 0;
    for (Index k = 0; k < grid.nz; ++k)
      for (Index i = 0; i < grid.nx; ++i) sum += value(k, i);
    return sum / static_cast<double>(grid.nx * grid.nz);
  }
  template <class Value>
  double moment(const Value& value, int power) const {
    const double mean = plane_mean(value);
    return plane_mean([&](Index k, Index i) { return std::pow(value(k, i) - mean, power); });
  }
  static auto plane(const Values& field, Index j) {
    return [&field, j](Index k, Index i) { return j == field.box.y.end ? 0 : field(j, k, i); };
  }
  void expect(std::string_view name, Index j, double expected) const {
    EXPECT_NEAR(values(statistics, name)[j], expected, 1e-9 * largest(values(statistics, name)))
        << name << " at " << j;
  }

  Case settings = small_channel("[statistics]\nevery_steps = 30");
  const Grid& grid = settings.grid;
  MemorySave save = last_save(settings, {.last_step = 30, .in_x = 2, .in_z = 3});
  Statistics statistics = save.statistics(settings);
  Values u{*save.arrays, "u", grid.cells()}, v{*save.arrays, "v", grid.cells()};
  Values w{*save.arrays, "w", grid.cells()}, p{*save.arrays, "p", grid.cells()};
};

TEST_F(OneSample, MomentsAreThoseOfTheField) {
  const auto uv = [&](Index j) {
    return plane_mean([&](Index k, Index i) {
      if (j == 0 || j == grid.ny()) return 0.0;
      return (v(j, k, i) + v(j, k, wrap(i - 1, grid.nx))) * (u(j, k, i) + u(j - 1, k, i)) / 4;
    });
  };
  double mean_pressure = 0;
  for (Index j = 0; j < settings.grid.ny(); ++j)
    mean_pressure += plane_mean(plane(p, j)) * settings.grid.dy(j) / 2;
  for (Index j = 0; j < grid.ny(); ++j) {
    expect("u_mean", j, plane_mean(plane(u, j)) + settings.flow.frame_velocity);
    expect("uu", j, moment(plane(u, j), 2));
    expect("vv", j, (moment(plane(v, j), 2) + moment(plane(v, j + 1), 2)) / 2);
    expect("ww", j, moment(plane(w, j), 2));
    expect("uv", j, (uv(j) + uv(j + 1)) / 2);
    expect("moments/pp", j, moment(plane(p, j), 2));
    expect("moments/p_mean", j, plane_mean(plane(p, j)) - mean_pressure);
    expect("skewness/u", j, moment(plane(u, j), 3) / std::pow(moment(plane(u, j), 2), 1.5));
    expect("flatness/p", j, moment(plane(p, j), 4) / std::pow(moment(plane(p, j), 2), 2));
  }
}

TEST_F(OneSample, VorticityVariancesAreThoseOfTheField) {
  const auto back_x = [&](const Values& a, Index j, Index k, Index i) {
    return (a(j, k, i) - a(j, k, wrap(i - 1, grid.nx))) / grid.dx();
  };
  const auto back_y = [&](const Values& a, Index j, Index k, Index i) {
    return (a(j, k, i) - a(j - 1, k, i)) / grid.gap(j);
  };
  const auto back_z = [&](const Values& a, Index j, Index k, Index i) {
    return (a(j, k, i) - a(j, wrap(k - 1, grid.nz), i)) / grid.dz();
  };
  const auto xx = [&](Index j) {
    return moment([&](Index k, Index i) { return back_y(w, j, k, i) - back_z(v, j, k, i); }, 2);
  };
  const auto yy = [&](Index j) {
    return moment([&](Index k, Index i) { return back_z(u, j, k, i) - back_x(w, j, k, i); }, 2);
  };
  const auto zz = [&](Index j) {
    return moment([&](Index k, Index i) { return back_x(v, j, k, i) - back_y(u, j, k, i); }, 2);
  };
  for (Index j = 1; j + 1 < grid.ny(); ++j) {
    expect("vorticity/xx", j, (xx(j) + xx(j + 1)) / 2);
    expect("vorticity/yy", j, yy(j));
    expect("vorticity/zz", j, (zz(j) + zz(j + 1)) / 2);
  }
}

// They take p as it is saved, which no exported field has.
TEST_F(OneSample, SpectraAreThoseOfTheField) {
  const Index j = spectra_planes(settings).front();
  const auto expect_spectrum = [&](const char* name, Index lines, Index length, const auto& at) {
    for (Index mode = 1; mode < length / 2; ++mode) {
      double energy = 0;
      for (Index line = 0; line < lines; ++line) {
        std::complex<double> sum;
        for (Index n = 0; n < length; ++n)
          sum += at(line, n) * std::polar(1.0, 2 * std::numbers::pi * mode * n / length);
        energy += 2 * std::norm(sum) / static_cast<double>(length * length * lines);
      }
      expect(name, mode, energy);
    }
  };
  expect_spectrum("spectra/z/ww", grid.nx, grid.nz, [&](Index i, Index k) { return w(j, k, i); });
  expect_spectrum("spectra/z/pp", grid.nx, grid.nz, [&](Index i, Index k) { return p(j, k, i); });
  expect_spectrum("spectra/x/pp", grid.nz, grid.nx, plane(p, j));
}

TEST(Statistics, SpectraSumToTheVariances) {
  const Case settings = small_channel("[statistics]\nevery_steps = 3\nspectra_y = [-1, 0.2, 1]");
  const Statistics statistics =
      last_save(settings, {.last_step = 40, .in_x = 4, .in_z = 3}).statistics(settings);
  const std::vector<Index> planes = spectra_planes(settings);
  ASSERT_EQ(planes.size(), 3);
  for (const std::string name : {"uu", "vv", "ww", "pp"})
    for (const char axis : {'x', 'z'}) {
      const auto& energies = values(statistics, fmt::format("spectra/{}/{}", axis, name));
      const Index modes = std::ssize(energies) / 3;
      for (Index place = 0; place < 3; ++place) {
        const auto first = energies.begin() + place * modes;
        const double variance =
            values(statistics, name == "pp" ? "moments/pp" : name)[planes[place]];
        EXPECT_NEAR(std::accumulate(first, first + modes, 0.0), variance, 1e-10 * variance);
      }
    }
}

void expect_budgets_to_close(Case settings) {
  settings.statistics.start_time = 1e9;
  const MemorySave developed = last_save(settings, {.last_step = 60});
  // Each short step gets a window of its own. One of the ninth to the sixteenth has budgets.
  constexpr double kStep = 1e-5;
  settings.time.dt = kStep;
  const MemorySave slowed = last_save(settings, {.last_step = 70, .resume = &developed});
  MemorySave fresh = slowed;
  settings.statistics = {.start_time = slowed.field.time, .every_steps = 1, .window = kStep / 2};
  fresh.observers = ObservedSummary{Windows::for_case(settings)}.encoded();
  const MemorySave save =
      last_save(settings, {.last_step = 87, .in_x = 3, .in_z = 2, .resume = &fresh});
  const auto at = [&](double steps) {
    const double time = slowed.field.time + steps * kStep;
    return save.statistics(settings, time - kStep / 4, time + kStep / 4);
  };
  double costly = 9;
  while (costly < 16 && at(costly).total().budget_samples == 0) ++costly;
  const Statistics before = at(costly - 1), now = at(costly), after = at(costly + 1);
  // Each budget, a small one of its terms, and what it is the budget of.
  std::vector<std::array<std::string, 3>> budgets;
  for (const std::string stress : {"uu", "vv", "ww", "uv"})
    budgets.push_back({"budgets/" + stress, "dissipation", stress});
  for (const ScalarSettings& scalar : settings.scalars) {
    const std::string group = "scalars/" + scalar.name;
    budgets.push_back({group + "/budgets/variance", "dissipation", group + "/variance"});
    budgets.push_back({group + "/budgets/flux_y", "molecular", group + "/flux_y"});
  }
  for (const auto& [budget, term, subject] : budgets) {
    const double scale = largest(values(now, fmt::format("{}/{}", budget, term)));
    for (Index j = 0; j < settings.grid.ny(); ++j)
      ASSERT_NEAR(values(now, budget + "/residual")[j],
                  (values(after, subject)[j] - values(before, subject)[j]) / (2 * kStep),
                  1e-4 * scale)
          << budget << " at " << j;
  }
  EXPECT_LT(largest(values(now, "budgets/k/pressure_strain")),
            1e-10 * largest(values(now, "budgets/uu/pressure_strain")));
}

TEST(Statistics, EachBudgetSumsToItsStressesRateOfChange) {
  expect_budgets_to_close(small_channel());
}
TEST(Statistics, BudgetsCloseWithForcesScalarsAndATravellingWave) {
  expect_budgets_to_close(with_everything(false));
}
TEST(Statistics, BudgetsCloseInAnOpenChannel) { expect_budgets_to_close(with_everything(true)); }

TEST(Statistics, ThoseOfEveryFlowHaveTheSameBitsAfterResumingAndSuitAnyLayout) {
  Case settings = with_everything(false);
  settings.statistics = {.start_time = 0, .every_steps = 2};
  const auto saves =
      run_observed(settings, {.last_step = 40, .in_x = 2, .in_z = 2, .save_every = 13});
  const Statistics reference = saves.at(40).statistics(settings);
  ObservedRun run{.last_step = 40, .in_x = 2, .in_z = 2, .threads = 3, .resume = &saves.at(13)};
  expect_alike(reference, last_save(settings, run).statistics(settings), 0);
  run.in_x = 5;
  run.in_z = 1;
  expect_alike(reference, last_save(settings, run).statistics(settings), 1e-7);
}

// Its step follows the walls' shear, and so swings threefold in each half period.
Case stokes_layers() {
  return parse_case(R"(
      grid = {size = [6.3, 2, 3], cells = [4, 96, 4], stretch = 2.5}
      flow.re_bulk = 500
      walls.oscillation = {amplitude = 0.5, period = 5.0}
      initial.kind = 'laminar'
      statistics = {start_time = 20, every_steps = 1, window = 5}
      time.steps = 1)",
                    "stokes.toml");
}

TEST(Statistics, AnAverageDoesNotDependOnHowTheStepVaries) {
  const Case settings = stokes_layers();
  const Statistics statistics =
      last_save(settings, {.last_step = 2000}).statistics(settings, 19.9, 70.1);
  ASSERT_NEAR(statistics.total().last_time, 70, 0.2);  // ten whole periods
  const double exact = 0.5 * 0.5 / 2 * std::sqrt(std::numbers::pi / 5 / 500);
  EXPECT_NEAR(values(statistics, "walls/power")[0], exact, 0.005 * exact);
}

TEST(Statistics, AMeanFlowThatSwingsIsNoTurbulence) {
  const Case ekman = parse_case(R"(
      grid = {size = [1, 1, 1], cells = [4, 32, 4], stretch = 1.6}
      walls.top = 'free-slip'
      flow = {viscosity = 0.0004, geostrophic_wind = [1, 0], rotation = [0, 0.025, 0]}
      initial.kind = 'rest'
      time.steps = 1)",
                                "ekman.toml");
  for (const Case& settings : {ekman, stokes_layers()}) {
    const Statistics statistics = last_save(settings, {.last_step = 600}).statistics(settings);
    for (const char* name : {"uu", "ww", "spectra/x/uu", "spectra/z/ww"})
      EXPECT_LT(largest(values(statistics, name)), 1e-13) << name;
    for (const double flatness : values(statistics, "flatness/w"))
      EXPECT_TRUE(std::isnan(flatness));
  }
}

// Under oscillating walls, with budgets in every sample.
class UnsteadyMean : public testing::Test {
 protected:
  Case settings = small_channel(
      "dt = 0.02\n[walls]\noscillation = {amplitude = 0.5, period = 5.0}\n"
      "[statistics]\nstart_time = 0\nevery_steps = 80");
  std::map<Index, MemorySave> saves =
      run_observed(settings, {.last_step = 240, .in_x = 2, .save_every = 80});
  Statistics whole = saves.at(240).statistics(settings);
};

TEST_F(UnsteadyMean, MomentsAreAboutEachInstantsPlaneMean) {
  const Grid& grid = settings.grid;
  const auto cells = static_cast<double>(grid.nx * grid.nz);
  double second = 0, fourth = 0;
  for (const auto& [step, save] : saves) {
    const Values w(*save.arrays, "w", {{1, 2}, {0, grid.nz}, {0, grid.nx}});
    const double mean = std::accumulate(w.all.begin(), w.all.end(), 0.0) / cells;
    for (const double value : w.all) {
      second += std::pow(value - mean, 2) / (3 * cells);
      fourth += std::pow(value - mean, 4) / (3 * cells);
    }
  }
  EXPECT_NEAR(values(whole, "ww")[1], second, 1e-9 * second);
  EXPECT_NEAR(values(whole, "flatness/w")[1], fourth / (second * second), 1e-6);
}

TEST_F(UnsteadyMean, ASaveWithoutThoseMomentsTakesItsVariancesFromTheBudgets) {
  MemorySave old = saves.at(160);
  const Statistics half = old.statistics(settings);
  Json stored = parse_cbor(old.observers);
  stored["windows"]["weights"].erase("plane_moments");
  old.observers = encode(stored);
  const Statistics opened = old.statistics(settings);
  const Statistics resumed =
      last_save(settings, {.last_step = 240, .in_x = 2, .resume = &old}).statistics(settings);
  for (const char* name : {"uu", "ww", "spectra/x/ww"})
    for (std::size_t i = 0; i < values(whole, name).size(); ++i) {
      ASSERT_NEAR(values(opened, name)[i], values(half, name)[i], 1e-12) << name;
      ASSERT_NEAR(values(resumed, name)[i], values(whole, name)[i], 1e-12) << name;
    }
}

class Repeatability : public testing::Test {
 protected:
  Statistics of(ObservedRun run) const {
    run.last_step = 45;
    return last_save(settings, run).statistics(settings);
  }

  Case settings = small_channel("[statistics]\nstart_time = 0\nevery_steps = 2\nwindow = 0.01");
  Statistics reference = of({.in_x = 2, .in_z = 2});
};

TEST_F(Repeatability, BitsDoNotDependOnThreadsOrVectorWidth) {
  for (const int bits : {64, 128, 256, 512}) {
    limit_vector_width(bits);
    expect_alike(reference, of({.in_x = 2, .in_z = 2, .threads = 3}), 0);
  }
}

TEST_F(Repeatability, BitsDoNotDependOnSavesOrResuming) {
  const auto saves =
      run_observed(settings, {.last_step = 45, .in_x = 2, .in_z = 2, .save_every = 1});
  expect_alike(reference, saves.at(45).statistics(settings), 0);
  for (const Index step : {1, 10, 27})
    expect_alike(reference, of({.in_x = 2, .in_z = 2, .resume = &saves.at(step)}), 0);
}

TEST_F(Repeatability, AnyLayoutResumesThem) {
  const MemorySave half = last_save(settings, {.last_step = 23, .in_z = 3});
  expect_alike(reference, of({.in_x = 5, .resume = &half}), 1e-8);
}

TEST(Statistics, WindowsStayBoundedAndLoseNoSample) {
  Case settings = small_channel("[statistics]\nstart_time = 0\nevery_steps = 1\nwindow = 1e-3");
  const Statistics joined = last_save(settings, {.last_step = 150}).statistics(settings);
  EXPECT_LE(std::ssize(joined.windows()), kMostWindows);
  EXPECT_GT(std::ssize(joined.windows()), kMostWindows / 2 - 1);
  EXPECT_EQ(joined.total().samples, 150);
  settings.statistics.window = 1e9;
  expect_alike(joined, last_save(settings, {.last_step = 150}).statistics(settings), 1e-9);
}

TEST(Statistics, DroppingWindowsEqualsStartingLater) {
  Case settings = small_channel("dt = 0.015625\n[statistics]\nevery_steps = 80\nwindow = 0.3125");
  const MemorySave all = last_save(settings, {.last_step = 320});
  const Statistics dropped = all.statistics(settings, 2.4);
  EXPECT_EQ(dropped.total().samples, 3);
  settings.statistics.start_time = 2.4;
  expect_alike(dropped, last_save(settings, {.last_step = 320}).statistics(settings), 1e-12);
}

TEST(Statistics, SpectrogramsFromSomeLinesAreTheSameOnAnyLayoutAndNearTheWhole) {
  Case settings = small_channel("[statistics]\nevery_steps = 1\nspectra_y = [-0.5]");
  settings.grid = {5, 3, 73, 50, tanh_faces(6, 1)};
  settings.time.dt = 1e-7;
  const Statistics one = last_save(settings, {.last_step = 96}).statistics(settings);
  const Statistics many =
      last_save(settings, {.last_step = 96, .in_x = 7, .in_z = 2}).statistics(settings);
  // In twelve costly samples every line has had its turn equally often.
  const Index j = spectra_planes(settings).front();
  for (const std::string name : {"x/ww", "z/vv"}) {
    const std::vector<double>& whole = values(one, "spectra/" + name);
    for (std::size_t k = 1; k < whole.size(); ++k) {
      const double energy = values(one, "spectrograms/" + name)[j * whole.size() + k];
      EXPECT_NEAR(energy, whole[k], 0.01 * largest(whole));
      EXPECT_NEAR(energy, values(many, "spectrograms/" + name)[j * whole.size() + k],
                  1e-9 * largest(whole));
    }
  }
}

TEST(Statistics, AStatisticThatASaveLacksBeginsWhenTheRunResumes) {
  const Case settings = small_channel("[statistics]\nstart_time = 0\nevery_steps = 2");
  const Statistics unbroken = last_save(settings, {.last_step = 60}).statistics(settings);
  // As format 1 stored it.
  MemorySave old = last_save(settings, {.last_step = 30, .in_z = 2});
  Json stored = parse_cbor(old.observers);
  Json& windows = stored["windows"];
  for (std::size_t n = 0; n < windows["all"].size(); ++n)
    windows["all"][n]["budget_weight"] = windows["weights"]["budgets"][n];
  windows.erase("weights");
  stored["format"] = 1;
  old.observers = encode(stored);
  EXPECT_EQ(old.statistics(settings).find("quadrants/uv_2"), nullptr);
  EXPECT_EQ(old.statistics(settings).find("spectrograms/x/uu"), nullptr);

  const Statistics resumed =
      last_save(settings, {.last_step = 60, .in_x = 3, .resume = &old}).statistics(settings);
  for (const char* name : {"uu", "budgets/k/dissipation", "spectra/z/pp"})
    for (std::size_t i = 0; i < values(unbroken, name).size(); ++i)
      ASSERT_NEAR(values(resumed, name)[i], values(unbroken, name)[i], 1e-9) << name;
  double shares = 0;
  for (const char quadrant : {'1', '2', '3', '4'})
    shares += values(resumed, fmt::format("quadrants/share_{}", quadrant))[5];
  EXPECT_NEAR(shares, 1, 1e-12);
}

TEST(Statistics, ALaminarFlowHasNoSkewnessRatherThanNoise) {
  const Case settings = small_channel("[initial]\nkind = 'laminar'");
  const Statistics statistics = last_save(settings, {.last_step = 10}).statistics(settings);
  for (const double skewness : values(statistics, "skewness/u")) EXPECT_TRUE(std::isnan(skewness));
  for (const double variance : values(statistics, "uu")) EXPECT_GE(variance, 0);
}

TEST(Statistics, ANewerFormatIsRefused) {
  Json stored = parse_cbor(ObservedSummary().encoded());
  stored["format"] = stored["format"].get<Index>() + 1;
  EXPECT_THROW(ObservedSummary::decoded(encode(stored)), std::runtime_error);
}

}  // namespace
}  // namespace millrace
