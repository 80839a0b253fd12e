// Holds every feature, and every pair of features, to laws that need no reference solution.
// journal/laws.md says what each has caught.
#include <gmock/gmock.h>

#include <numeric>

#include "analysis/laws/features.hpp"
#include "analysis/laws/trial.hpp"
#include "case/ambient.hpp"
#include "case/conversion.hpp"

namespace millrace::laws {
namespace {

constexpr double kRounding = 1e-9, kFaint = 1e-9;

// Their numbers, which rise.
using Features = std::vector<std::size_t>;

std::string name_of(const Features& features) {
  std::string name;
  for (const std::size_t number : features)
    name += (name.empty() ? "" : "_and_") + std::string(kFeatures.at(number).name);
  return name.empty() ? "plain" : name;
}

std::vector<Features> singles_and_pairs() {
  std::vector<Features> all{{}};
  for (std::size_t first = 0; first < kFeatures.size(); ++first) {
    all.push_back({first});
    for (std::size_t second = first + 1; second < kFeatures.size(); ++second)
      all.push_back({first, second});
  }
  return all;
}

Draft draft_of(const Features& features, Variation variation = {}) {
  Draft draft(variation);
  for (const std::size_t number : features) kFeatures.at(number).add_to(draft);
  return draft;
}

bool is_refused(const Draft& draft) {
  try {
    draft.read();
    return false;
  } catch (const BadInput&) {
    return true;
  }
}

void expect_within(double limit, std::string_view law, const Figures& one, const Figures& other) {
  const Miss miss = worst_miss(one, other);
  EXPECT_LE(miss.size, limit) << "It is not so in " << miss.name << " that " << law;
}

Figures moved(Figures figures, const Move& move) {
  for (auto& [name, values] : figures)
    if (!name.starts_with("planes/")) values = move.of(values, name);
  return figures;
}

// Along x, by its Fourier series.
std::vector<double> shifted(const std::vector<double>& field, double cells) {
  std::array<double, kNx> weights{};
  for (Index apart = 0; apart < kNx; ++apart)
    for (Index mode = 0; mode <= kNx / 2; ++mode)
      weights.at(apart) += (mode % (kNx / 2) == 0 ? 1 : 2) / double{kNx} *
                           std::cos(2 * std::numbers::pi * static_cast<double>(mode) *
                                    (static_cast<double>(apart) - cells) / kNx);
  std::vector<double> result(field.size());
  for (Index n = 0; n < std::ssize(field); ++n)
    for (Index apart = 0; apart < kNx; ++apart)
      result[n] += weights.at(apart) * field[n - n % kNx + wrap(n - apart, kNx)];
  return result;
}

// No save holds it. It is what the last cells leave over.
std::vector<double> v_on_upper_wall(const Grid& grid, const Figures& fields) {
  const std::vector<double>&u = fields.at("field/u"), &v = fields.at("field/v"),
        &w = fields.at("field/w");
  const std::vector<double> next_u = Move{-1, 0}.of(u, "u"), next_w = Move{0, -1}.of(w, "w");
  std::vector<double> on_wall;
  for (Index n = (kNy - 1) * kNx * kNz; n < std::ssize(v); ++n)
    on_wall.push_back(v[n] - grid.dy(kNy - 1) *
                                 ((next_u[n] - u[n]) / grid.dx() + (next_w[n] - w[n]) / grid.dz()));
  return on_wall;
}

// One run of the features, with which the laws compare others.
class Subject {
 public:
  explicit Subject(Features features) : features_(std::move(features)) {}

  void faint_features_change_nothing() const {
    Draft draft = draft_of(features_);
    draft.strength = kFaint;
    for (std::size_t number = 0; number < kFeatures.size(); ++number) {
      const Feature& feature = kFeatures.at(number);
      if ((feature.nature & kAllOrNothing) != 0 || std::ranges::count(features_, number) > 0)
        continue;
      Draft more = draft;
      feature.add_to(more);
      if (!is_refused(more)) draft = more;
    }
    // Fluctuations and wall units are defined by what may change, however little it does.
    expect_within(
        1e-6, "faint features change nothing", run(draft.read()),
        only(figures_, {"field/", "_mean", "/mean", "planes/vv", "planes/uv", "walls/stress_x"}));
  }

  void the_image_gives_the_image() const {
    const Move move{.along_x = kNx / 2, .mirrors_z = true};
    const auto without_signs = [](Figures figures) {
      for (auto& [name, values] : figures)
        for (double& value : values) value = name.starts_with("field/") ? value : std::abs(value);
      // These take only some lines, or have bins of w.
      return without(std::move(figures), {"spectrograms/", "correlations/", "pdfs/"});
    };
    const Figures found = run(draft_of(features_, {.is_image = true}).read(), {kSteps, move});
    expect_within(1e-6, "a mirrored and moved case gives the mirrored and moved results",
                  without_signs(moved(figures_, move)), without_signs(found));
  }

  void any_layout_gives_the_same() const {
    expect_within(1e-6, "any layout gives the same results", without(figures_, {"pdfs/"}),
                  run(settings_, {.steps = kSteps, .in_x = 2, .in_z = 2}));
  }

  void either_precision_gives_the_same() const {
    Draft draft = draft_of(features_);
    draft.set("solver.precision", "'mixed'");
    expect_within(1e-4, "either precision gives the same results", without(figures_, {"pdfs/"}),
                  run(draft.read()));
  }

  void a_passive_scalar_changes_nothing() const {
    Draft draft = draft_of(features_);
    draft.add("scalars", "name = 'tracer', bottom_flux = [[0, 1], [0.3, 0]], source = 0.2");
    if (is_refused(draft)) return;
    const Case traced = draft.read();
    const MemorySave save = saves_of(traced, {kSteps}).at(kSteps);
    const Figures found = figures_of(traced, save);
    expect_within(kRounding, "a passive scalar changes no figure of the flow", figures_, found);
    for (const auto& [name, values] : figures_) EXPECT_TRUE(found.contains(name)) << name;
  }

  void averages_are_those_of_the_fields() const {
    constexpr Index kSamples = 5;
    Draft draft = draft_of(features_);
    draft.set("statistics.every_steps", "1");
    const Case settings = draft.read();
    const auto saves = saves_of(settings, {.steps = kSamples, .save_every = 1});
    Figures plain;
    const auto add = [&](const std::string& name, const std::vector<double>& values) {
      std::vector<double>& sums = plain[name];
      sums.resize(values.size());
      for (std::size_t n = 0; n < sums.size(); ++n) sums[n] += values[n] / kSamples;
    };
    const auto add_fields = [&](const MemorySave& save, std::string_view prefix) {
      const Figures fields = fields_of(settings, save, prefix);
      const std::vector<double> upper_v = v_on_upper_wall(settings.grid, fields);
      for (const auto& [path, field] : fields) {
        const std::string name = path.substr(path.find('/') + 1);
        std::vector<double> centred = field, means(kNy);
        const std::vector<double> ahead =
            Move{name == "u" ? -1 : 0, name == "w" ? -1 : 0}.of(field, name);
        for (Index n = 0; n < std::ssize(field); ++n) {
          const Index above = n + kNx * kNz;
          centred[n] += name != "v"                 ? ahead[n]
                        : above < std::ssize(field) ? field[above]
                                                    : upper_v[n % (kNx * kNz)];
          means[n / (kNx * kNz)] += (centred[n] /= 2) / (kNx * kNz);
        }
        const std::string mean = name.size() == 1 ? name + "_mean" : "scalars/" + name + "/mean";
        if (prefix.empty() != has_ambient(settings))
          add("planes/" + (name == "w" ? "moments/" + mean : mean), means);
        std::vector<double> in_place =
            shifted(centred, settings.flow.frame_velocity * save.field.time / settings.grid.dx());
        for (Index n = 0; n < std::ssize(field); ++n)
          if (is_artificial(settings, n / kNx % kNz, n % kNx)) in_place[n] = NAN;
        if (prefix.empty()) add("average/" + mean, in_place);
      }
    };
    for (const auto& [step, save] : saves) {
      add_fields(save, "");
      if (flows_stepped(settings) > 1) add_fields(save, "precursor_");
    }
    const Figures found = figures_of(settings, saves.at(kSamples));
    for (const auto& [name, values] : without(plain, {"planes/v_mean", "planes/p_mean"}))
      EXPECT_TRUE(found.contains(name)) << name;
    expect_within(kRounding, "an average is the plain mean of the fields", plain, found);
  }

  void a_branch_goes_on_as_its_parent_did() const {
    const MemorySave& save = saves_.at(kStepsToBranch);
    Case child = draft_of(features_, {.first_time = save.field.time}).read();
    const MemorySave end = branch_of(settings_, save, child, kSteps - kStepsToBranch);
    const double distance = first_x_at(settings_, save.field.time) - first_x_at(child, 0);
    const Move passed{std::lround(distance / settings_.grid.dx())};
    EXPECT_NEAR(distance / settings_.grid.dx(), static_cast<double>(passed.along_x), kRounding)
        << "A branch's cells are not where its parent's were";
    expect_within(5e-4, "a branch goes on as its parent did",
                  moved(without(only(figures_, {"field/"}), {"field/p"}), passed),
                  fields_of(child, end));
  }

  void only_what_is_tied_minds_a_move() const {
    const auto minds = [&](const Move& move) {
      return worst_miss(moved(only(figures_, {"field/"}), move), run(settings_, {kSteps, move}))
                 .size > kRounding;
    };
    const terms::Traits traits = terms::traits_of(settings_);
    EXPECT_TRUE(traits.tied_in_x || has_wall_wave(settings_) || !minds({.along_x = 3}));
    EXPECT_TRUE(traits.tied_in_z || !minds({.along_z = 5}));
  }

 private:
  static Figures run(const Case& settings, const Trial& trial = {kSteps}) {
    return figures_of(settings, saves_of(settings, trial).at(trial.steps));
  }

  Features features_;
  Case settings_ = draft_of(features_).read();
  std::map<Index, MemorySave> saves_ =
      saves_of(settings_, {.steps = kSteps, .save_every = kStepsToBranch});
  Figures figures_ = figures_of(settings_, saves_.at(kSteps));
};

// A viscous flow, averaged once it is steady.
struct Settled {
  static constexpr double kViscosity = 0.3, kSettling = 15;
  static constexpr double kTimeForVerdict = 25;

  Settled(Draft draft, bool is_judged) {
    const double dt = 0.005 * draft.height * draft.height;
    const Index steps = std::lround((kSettling + (is_judged ? kTimeForVerdict : 30 * dt)) / dt);
    draft.set("flow.viscosity", "{}", kViscosity);
    draft.set("time.dt", "{}", dt);
    draft.set("statistics.start_time", "{}", kSettling + dt / 2);
    if (is_judged) draft.set("statistics.every_steps", "{}", std::lround(0.4 / dt) + 1);
    settings = draft.read();
    const MemorySave save = saves_of(settings, {steps}).at(steps);
    figures = figures_of(settings, save);
    verdict = verdict_of(settings, save);
  }

  Case settings;
  Figures figures;
  std::string verdict;
};

void a_steady_flow_has_no_variance(const Settled& flow) {
  for (const std::string name : {"u", "v", "w", "p"}) {
    const std::vector<double>& mean = flow.figures.at("average/" + name + "_mean");
    double spread = 0;
    for (auto plane = mean.begin(); plane != mean.end(); plane += kNx * kNz) {
      const auto fold = [&](double (*pick)(double, double)) {  // which passes over a NaN
        return std::accumulate(plane, plane + kNx * kNz, *plane, pick);
      };
      spread = std::max(spread, fold(std::fmax) - fold(std::fmin));
    }
    const double rms = std::sqrt(largest(flow.figures.at(fmt::format("average/{0}{0}", name))));
    EXPECT_LT(rms, 0.01 * (spread + 0.01)) << "A steady flow has a variance of " << name;
  }
}

void a_ramp_leaves_no_trace(const Settled& flow, const Settled& ramped) {
  // These are ratios of what has died away, or have bins that a case's first speed sets.
  const auto lasting = [](const Figures& figures) {
    return without(figures, {"pdfs/", "correlations/", "skewness", "flatness", "quadrants/share"});
  };
  expect_within(1e-3, "a ramp that is long over leaves no trace", lasting(flow.figures),
                ramped.figures);
  EXPECT_EQ(ramped.verdict, flow.verdict);
}

void a_passive_scalar_changes_no_verdict(const Settled& flow, Draft draft) {
  draft.add("scalars", "name = 'tracer', bottom_value = 1, top_value = 0");
  if (is_refused(draft)) return;
  const Settled traced(draft, true);
  EXPECT_EQ(traced.verdict, flow.verdict);
  expect_within(kRounding, "a passive scalar changes no steady figure", flow.figures,
                traced.figures);
}

// Whatever a case claims, that is. It need not claim all that is true.
void the_traits_are_true(const Settled& flow) {
  const Case& settings = flow.settings;
  const terms::Traits traits = terms::traits_of(settings);
  const std::vector<double>&u = flow.figures.at("planes/u_mean"),
        &along_x = flow.figures.at("planes/walls/stress_x"),
        &along_z = flow.figures.at("planes/walls/stress_z");
  const auto expect_if = [](bool is_claimed, std::string_view trait, double miss) {
    EXPECT_TRUE(!is_claimed || std::abs(miss) < 1e-3) << trait << " is out by " << miss;
  };
  expect_if(traits.no_cross_flow, "no_cross_flow",
            largest(flow.figures.at("planes/moments/w_mean")));
  expect_if(traits.stress_along_x, "stress_along_x", largest(along_z));
  expect_if(traits.mirrors && !settings.walls.open, "mirrors", u[1] - u[kNy - 2]);
  // The Coriolis force only turns momentum, from one axis to the other.
  if (traits.takes_momentum || settings.flow.rotation[1] != 0) return;
  expect_if(true, "takes_momentum", std::reduce(along_z.begin(), along_z.end()));
  expect_if(settings.flow.pressure_gradient.has_value(), "takes_momentum",
            std::reduce(along_x.begin(), along_x.end()) -
                settings.flow.pressure_gradient.value_or(0) * height_of(settings.grid) *
                    fluid_share(settings));
}

std::string name_of_test(const testing::TestParamInfo<Features>& info) {
  return name_of(info.param);
}

class Laws : public testing::TestWithParam<Features> {};

TEST_P(Laws, HoldOrTheCaseIsRefused) {
  const Features& features = GetParam();
  if (is_refused(draft_of(features))) return;
  const Subject subject(features);
  subject.faint_features_change_nothing();
  subject.the_image_gives_the_image();
  subject.any_layout_gives_the_same();
  subject.either_precision_gives_the_same();
  subject.a_passive_scalar_changes_nothing();
  subject.averages_are_those_of_the_fields();
  subject.a_branch_goes_on_as_its_parent_did();
  const bool is_alone = features.size() < 2;  // the pairs cannot afford every law
  if (is_alone) subject.only_what_is_tied_minds_a_move();

  const auto is_unsteady = [](std::size_t n) { return (kFeatures.at(n).nature & kUnsteady) != 0; };
  if (std::ranges::any_of(features, is_unsteady)) return;
  const Settled settled(draft_of(features), is_alone);
  a_steady_flow_has_no_variance(settled);
  if (!is_ambient_given(settled.settings))  // which refuses a ramp
    a_ramp_leaves_no_trace(settled, {draft_of(features, {.is_ramped = true}), is_alone});
  the_traits_are_true(settled);
  if (!is_alone) return;
  EXPECT_THAT(settled.verdict, testing::StartsWith("Converged"));
  a_passive_scalar_changes_no_verdict(settled, draft_of(features));
}

INSTANTIATE_TEST_SUITE_P(Features, Laws, testing::ValuesIn(singles_and_pairs()), name_of_test);

// So that a slip in an entry cannot excuse it from the laws.
TEST(Features, EachActsAndOnlyTheseAreRefused) {
  for (std::size_t number = 0; number < kFeatures.size(); ++number)
    EXPECT_TRUE(kFeatures.at(number).kind.acts(draft_of({number}).read())) << name_of({number});
  std::vector<std::string> refused;
  for (const Features& features : singles_and_pairs())
    if (is_refused(draft_of(features))) refused.push_back(name_of(features));
  EXPECT_THAT(
      refused,
      testing::ElementsAre(
          "wind_and_pulse", "ground_and_slide", "ground_and_swing", "ground_and_wave",
          "ground_and_slip", "ground_and_puff", "ground_and_control", "ground_and_canopy",
          "ground_and_heat", "ground_and_fumes", "ground_and_dye", "ground_and_smoke",
          "ground_and_precursor", "ground_and_profile", "pulse_and_profile", "gust_and_profile",
          "swing_and_slip", "swing_and_puff", "swing_and_control", "swing_and_profile",
          "wave_and_slip", "wave_and_puff", "wave_and_control", "wave_and_profile", "slip_and_puff",
          "slip_and_control", "puff_and_control", "puff_and_dye", "puff_and_smoke",
          "puff_and_profile", "control_and_dye", "control_and_smoke", "profile_and_turbine"));
}

}  // namespace
}  // namespace millrace::laws
