// No result changes when a case is turned, mirrored, put in another frame or written another way.
#include <gmock/gmock.h>

#include <complex>
#include <numbers>
#include <random>

#include "analysis/observed_run.hpp"
#include "case/scales.hpp"

namespace millrace {
namespace {

using Vector = std::complex<double>;  // u + i w

// A laminar flow, with a scalar that passes across it and one that is made in it.
struct Setting {
  bool open = false;
  Vector bottom, top;
  std::optional<Vector> wind;
  double rotation = 0;
  std::optional<double> bulk;
  double amplitude = 0;
  std::string across = "bottom_value = 1.0, top_value = 0.0";
  std::string made = "source = 0.3, bottom_value = 0.0, top_value = 0.0";
  std::string kind = "laminar";

  Case parsed() const {
    const auto pair = [](Vector v) {
      return fmt::format("[{:.17g}, {:.17g}]", v.real(), v.imag());
    };
    std::string text = fmt::format(R"(
        grid = {{size = [4, {}, 4], cells = [4, 16, 4], stretch = 1.2}}
        time = {{steps = 1, dt = 0.02}}
        statistics = {{start_time = 29.99, every_steps = 7}}
        initial.kind = '{}'
        scalars = [{{name = 'across', prandtl = 0.4, {}}}, {{name = 'made', prandtl = 0.4, {}}}]
        flow.viscosity = 0.2
        walls.bottom_velocity = {}
        )",
                                   open ? 1 : 2, kind, across, made, pair(bottom));
    text +=
        open ? "walls.top = 'free-slip'\n" : fmt::format("walls.top_velocity = {}\n", pair(top));
    if (wind) text += fmt::format("flow.geostrophic_wind = {}\n", pair(*wind));
    if (rotation != 0) text += fmt::format("flow.rotation = [0, {}, 0]\n", rotation);
    if (bulk) text += fmt::format("flow.bulk_velocity = {:.17g}\n", *bulk);
    if (amplitude != 0)
      text += fmt::format("walls.oscillation = {{amplitude = {}, period = 2.0}}\n", amplitude);
    return parse_case(text, "setting.toml");
  }
};

class Results {
 public:
  explicit Results(const Setting& setting)
      : settings_(setting.parsed()),
        statistics_(last_save(settings_, {.last_step = 1730}).statistics(settings_)) {}

  const Statistics* operator->() const { return &statistics_; }
  const std::vector<double>& operator[](std::string_view name) const {
    return values(statistics_, name);
  }

 private:
  Case settings_;
  Statistics statistics_;
};

void expect_same(const Results& a, const Results& b, double tolerance, bool upside_down = false) {
  EXPECT_NEAR(a->re_tau(), b->re_tau(), tolerance * a->re_tau());
  std::vector<std::string> names{"walls/re_tau", "scalars/across/nusselt", "scalars/made/nusselt",
                                 "scalars/made/wall_flux", "scalars/made/mean"};
  if (!upside_down)
    names.insert(names.end(),
                 {"surface_layer/phi_m", "scalars/across/phi_h", "scalars/across/from_wall"});
  for (const std::string& name : names) {
    std::vector<double> other = b[name];
    if (upside_down) std::ranges::reverse(other);
    EXPECT_THAT(other, testing::Pointwise(testing::DoubleNear(tolerance * largest(other)), a[name]))
        << name;
  }
}

class Invariance : public testing::TestWithParam<unsigned> {
 protected:
  double number() { return std::uniform_real_distribution(0.3, 1.0)(random_); }
  Vector direction() {
    return std::polar(1.0, std::uniform_real_distribution(0.0, 2 * std::numbers::pi)(random_));
  }
  Vector velocity() {
    const double size = number();
    return size * direction();
  }
  // The Stokes layer is taken off as that of a fluid that does not rotate, so it is left out there.
  Setting random_setting(bool rotates) {
    Setting setting{.bottom = velocity(), .top = velocity()};
    if (!rotates) setting.amplitude = GetParam() % 2 * number();
    if (!rotates) return setting;
    setting.open = GetParam() % 2 == 0;
    setting.wind = 3.0 * velocity();
    setting.rotation = number();
    return setting;
  }

 private:
  std::mt19937 random_{GetParam()};
};

TEST_P(Invariance, UnderATurn) {
  for (const bool rotates : {false, true}) {
    const Setting setting = random_setting(rotates);
    Setting turned = setting;
    const Vector turn = direction();
    turned.bottom *= turn;
    turned.top *= turn;
    if (turned.wind) *turned.wind *= turn;
    expect_same(Results(setting), Results(turned), 2e-4);
  }
}

TEST_P(Invariance, OfTheStressBalanceWhileTheFlowStarts) {
  for (const bool rotates : {false, true}) {
    Setting setting = random_setting(rotates);
    setting.kind = "rest";
    const auto error = [&] {
      Case settings = setting.parsed();
      settings.statistics.start_time = 0;
      return *last_save(settings, {.last_step = 200})
                  .statistics(settings)
                  .convergence()
                  .stress_balance_error;
    };
    setting.amplitude = 0;
    const double before = error();
    const Vector turn = direction();
    setting.bottom *= turn;
    setting.top *= turn;
    if (setting.wind) *setting.wind *= turn;
    EXPECT_GT(before, 0.02);
    EXPECT_NEAR(error(), before, 1e-3 * before);
  }
}

TEST_P(Invariance, InAnotherFrame) {
  for (const bool rotates : {false, true}) {
    Setting setting = random_setting(rotates);
    if (!rotates) setting.bulk = 2 + number();
    Setting moved = setting;
    const Vector frame = 2.0 * velocity();
    moved.bottom += frame;
    moved.top += frame;
    if (moved.wind) *moved.wind += frame;
    if (moved.bulk) *moved.bulk += frame.real();
    expect_same(Results(setting), Results(moved), 1e-4);
  }
}

TEST_P(Invariance, InAMirror) {
  for (const bool rotates : {false, true}) {
    Setting setting = random_setting(rotates);
    setting.open = false;
    const Results results(setting);
    Setting sideways = setting, over = setting;
    sideways.bottom = std::conj(setting.bottom);
    sideways.top = std::conj(setting.top);
    if (rotates) sideways.wind = std::conj(*setting.wind);
    sideways.rotation *= -1;
    sideways.amplitude *= -1;
    expect_same(results, Results(sideways), 1e-9);
    std::swap(over.bottom, over.top);
    over.across = "bottom_value = 0.0, top_value = 1.0";
    expect_same(results, Results(over), 1e-9, true);
  }
}

TEST_P(Invariance, WhenTheScalarsWallsAreWrittenAnotherWay) {
  Setting setting = random_setting(GetParam() % 3 == 0);
  const Results plain(setting);
  EXPECT_THAT(plain["scalars/across/nusselt"], testing::Each(testing::DoubleNear(1, 1e-9)));
  const double flux = setting.open ? 0.5 : 0.25;
  for (const std::string& walls :
       {std::string("bottom_value = [[0.0, 0.0], [1.0, 1.0]], top_value = 0.0"),
        fmt::format("bottom_flux = {}, top_value = 0.0", flux),
        fmt::format("bottom_value = 1.0, top_flux = {}", -flux),
        fmt::format("bottom_flux = [[0.0, 0.0], [1.0, {}]], top_flux = {}", flux, -flux)}) {
    setting.across = walls;
    expect_same(plain, Results(setting), 1e-6);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Invariance, testing::Range(1U, 5U));

TEST(Symmetry, WallsThatMoveUnderAFluidAtRestAreAWindInTheirFrame) {
  const Setting moving{.open = true, .bottom = {0.6, -0.8}, .rotation = 0.5};
  const Setting wind{.open = true, .wind = Vector(-0.6, 0.8), .rotation = 0.5};
  expect_same(Results(moving), Results(wind), 1e-4);
}

TEST(Symmetry, ARampThatEndedBeforeTheAverageDoesNotPreventFolding) {
  const Results plain({.bulk = 1});
  const Results ramp(
      {.bulk = 1, .across = "bottom_value = [[0.0, 0.0], [1.0, 1.0]], top_value = 0.0"});
  constexpr const char* kName = "folded/scalars/across/from_wall";
  EXPECT_THAT(ramp[kName], testing::Pointwise(testing::DoubleNear(1e-9), plain[kName]));
}

TEST(Symmetry, AScalarThatNothingFeedsFoldsOnlyAsItsStartDoes) {
  const auto sign_with = [](const std::string& keys) {
    return symmetry_of(Setting{.bulk = 1, .across = keys}.parsed(), 30, 40).of_scalar[0];
  };
  EXPECT_EQ(sign_with("initial = [[-1.0, 0.0], [0.0, 1.0], [1.0, 0.0]]"), 1);
  EXPECT_EQ(sign_with("initial = [[-1.0, 0.0], [1.0, 1.0]]"), -1);
  EXPECT_EQ(sign_with("initial = [[-1.0, 0.0], [0.5, 1.0]]"), 0);
  EXPECT_EQ(sign_with("initial = [[-1.0, 0.0], [1.0, 1.0]], bottom_value = 0, top_value = 0"), 0);
  EXPECT_EQ(sign_with("initial = [[-1.0, 0.0], [0.5, 1.0]], source = 1"), 1);
}

TEST(Symmetry, AScalarGrowsFromASealedWallToo) {
  for (const double value : {-1, 1}) {
    const Results results({.bulk = 1, .across = fmt::format("source = {}, top_value = 0", value)});
    EXPECT_TRUE(std::ranges::is_sorted(results["scalars/across/from_wall"]));
  }
}

TEST(Angles, HalfATurnHasTheErrorAndTheImageOfAnyOtherAngle) {
  const Case settings = parse_case(R"(
      grid = {size = [4, 2, 2], cells = [12, 16, 12], stretch = 1.5}
      walls = {bottom_velocity = [-1, 0], top_velocity = [1, 0]}
      flow.viscosity = 0.001
      initial.kind = 'synthetic'
      statistics.start_time = 0
      time = {steps = 1, dt = 0.1})",
                                   "couette.toml");
  MemorySave save = last_save(settings, {.last_step = 5000});
  // The upper wall's mean stress is turned to lie just along -x, so that batches fall on both
  // sides.
  Case turned = settings;
  const Statistics plain = save.statistics(settings);
  ASSERT_GT(plain.convergence().batches(), 0);
  turned.walls.top_velocity[1] = values(plain, "moments/w_mean").back();
  const Statistics statistics = save.statistics(turned);
  EXPECT_NEAR(std::abs(values(statistics, "walls/veer")[1]), 180, 1e-6);
  EXPECT_LT(statistics.find("walls/veer")->errors[1], 5);

  std::vector<Quantity> veer{
      {.name = "veer", .values = std::vector<double>(16, 179), .is_angle = true}};
  std::fill_n(veer[0].values.begin(), 8, -177);
  add_folded(settings, veer);
  EXPECT_THAT(veer.back().values, testing::Each(-179));
}

TEST(Errors, InWallUnitsTakeInThoseOfTheUnits) {
  const Case settings = parse_case(R"(
      grid = {size = [4, 2, 2], cells = [12, 16, 12], stretch = 1.5}
      flow.re_bulk = 2800
      scalars = [{name = 'heat', bottom_value = 1, top_value = 0}]
      initial.kind = 'synthetic'
      statistics.start_time = 0
      time = {steps = 1, dt = 0.1})",
                                   "channel.toml");
  const Statistics statistics = last_save(settings, {.last_step = 4000}).statistics(settings);
  ASSERT_GT(statistics.convergence().batches(), 0);
  const auto share = [&](const char* name, Index place) {
    const Quantity quantity = statistics.in_wall_units(*statistics.find(name));
    return std::abs(quantity.errors.at(place) / quantity.values.at(place));
  };
  // The first cell's u goes as the wall stress, so in wall units it goes as u_tau.
  const double of_friction = statistics.re_tau_error() / statistics.re_tau();
  EXPECT_NEAR(share("folded/u_mean", 0), of_friction, 0.01 * of_friction);
  // And the scalar's, which goes as its flux, likewise.
  EXPECT_NEAR(share("folded/scalars/heat/from_wall", 0), of_friction, 0.01 * of_friction);
}

TEST(Spans, SpectrogramsHoldNoSampleFromOutside) {
  const Case settings = small_channel("dt = 0.01\n[statistics]\nevery_steps = 1\nwindow = 0.1");
  const MemorySave save = last_save(settings, {.last_step = 160});
  EXPECT_EQ(save.statistics(settings, 0.65, 0.95).find("spectrograms/x/uu"), nullptr);
  const Statistics wider = save.statistics(settings, 0.35, 0.95);
  EXPECT_NE(wider.find("spectrograms/x/uu"), nullptr);
  EXPECT_GE(wider.bulky_total().first_time, wider.total().first_time);
  EXPECT_LE(wider.bulky_total().last_time, wider.total().last_time);
}

}  // namespace
}  // namespace millrace
