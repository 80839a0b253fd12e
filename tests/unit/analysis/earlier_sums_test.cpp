// Sums that 0.4.0 began lack the pulsation's phases and the scalars' levels.
#include <gmock/gmock.h>

#include "analysis/averaged.hpp"
#include "base/json.hpp"

namespace millrace {
namespace {

MemorySave in_format_2(MemorySave save) {
  Json record = parse_cbor(save.observers);
  record["format"] = 2;
  record.erase("shortfalls");
  record["windows"].erase("has_levels");
  for (Json& window : record["windows"]["all"])
    for (const char* name :
         {"pulse", "pulse_weight", "levels", "harmonics", "other_harmonics", "harmonics_weight"})
      window.erase(name);
  save.observers = encode(record);
  return save;
}

Case laminar(std::string_view tables) {
  return parse_case(fmt::format(R"(
    grid = {{ size = [8, 2, 8], cells = [4, 8, 4] }}
    initial.kind = "laminar"
    time = {{ steps = 1, dt = 0.1 }}
    statistics = {{ start_time = 20, every_steps = 1, averages = [{{ keep = "x" }}] }}
    {})",
                                tables),
                    "laminar.toml");
}

TEST(EarlierSums, GiveNoStressesByTheWavesPhasesUnderAPulsation) {
  const auto with = [](std::string_view pulsation) {
    return parse_case(fmt::format(R"(
      grid = {{ size = [6.2832, 2, 8], cells = [16, 8, 4] }}
      flow = {{ re_bulk = 10{} }}
      walls.oscillation = {{ amplitude = 0.2, period = 3, wavenumber = 1 }}
      time.steps = 1
      statistics = {{ start_time = 0, every_steps = 1, averages = [{{ phases = 4 }}] }})",
                                  pulsation),
                      "wave.toml");
  };
  // Without a pulsation, the records are as narrow as all were in that format.
  const MemorySave save = in_format_2(last_save(with(""), {.last_step = 10}));
  const Case settings = with(", pulsation = { amplitude = 0.5, period = 3 }");
  const Averaged local(settings, save, 0);
  EXPECT_TRUE(std::isfinite(local.of("w_mean")(0, 0, 0)));
  EXPECT_TRUE(std::isnan(local.of("uu")(0, 0, 0)));
  EXPECT_NE(local.average.verdict().find("stresses are withheld"), std::string::npos);
}

TEST(EarlierSums, HaveTheirPulsationTakenOut) {
  for (const char* walls : {"", "walls.oscillation = { amplitude = 0.2, period = 3 }"}) {
    const Case settings = laminar(
        "flow = { viscosity = 0.2, bulk_velocity = 1, pulsation = { amplitude = 0.5, period = 10 } "
        "}\n" +
        std::string(walls));
    const MemorySave save = in_format_2(last_save(settings, {.last_step = 650}));
    EXPECT_NEAR(save.statistics(settings).bulk_velocity(), 1, 1e-4) << walls;
  }
}

Case with_source(int source) {
  return laminar(
      fmt::format("flow.re_bulk = 5\nscalars = [{{ name = 'c', source = {} }}]", source));
}

TEST(EarlierSums, OfARisingScalarKeepTheirMeanAndGiveNoVarianceOrFlux) {
  // Without a source, the records are as narrow as all were in that format.
  const MemorySave begun = in_format_2(last_save(with_source(0), {.last_step = 200}));
  const Case settings = with_source(1);
  const MemorySave save = last_save(settings, {.last_step = 400, .resume = &begun});
  const Averaged local(settings, save, 0);
  EXPECT_NEAR(local.of("scalars/c/mean")(3, 0, 0), 10, 0.1);
  for (const std::string name : {"variance", "flux_x", "flux_y", "flux_z"})
    EXPECT_THAT(local.numbers("scalars/c/" + name).values, testing::Each(testing::IsNan())) << name;
  EXPECT_THAT(local.average.verdict(), testing::HasSubstr("variance is withheld"));
}

TEST(EarlierSums, ThatAreStillEmptyGiveAllThatANewJobDoes) {
  const Case settings = with_source(1);
  const MemorySave begun = in_format_2(last_save(settings, {.last_step = 10}));
  const MemorySave save = last_save(settings, {.last_step = 400, .resume = &begun});
  const MemorySave whole = last_save(settings, {.last_step = 400});
  const Averaged local(settings, save, 0), expected(settings, whole, 0);
  EXPECT_NEAR(local.of("scalars/c/mean")(3, 0, 0), 30, 0.1);
  for (const std::string name : {"mean", "variance", "flux_x", "flux_y", "flux_z"})
    EXPECT_EQ(local.numbers("scalars/c/" + name).values,
              expected.numbers("scalars/c/" + name).values)
        << name;
}

}  // namespace
}  // namespace millrace
