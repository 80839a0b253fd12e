#include "case/case_file.hpp"

#include <gmock/gmock.h>

#include "base/json.hpp"
#include "case/friction.hpp"
#include "case/natural_faces.hpp"

namespace millrace {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const std::string kSmallest = R"([grid]
size = [6.0, 2, 3.0]
cells = [16, 4, 8]
[flow]
re_bulk = 2800
[time]
steps = 10
)";

Case parse(const std::string& text) { return parse_case(text, "case.toml"); }

std::string with(std::string_view old, std::string_view replacement) {
  std::string text = kSmallest;
  return text.replace(text.find(old), old.size(), replacement);
}

template <class Action>
std::string complaint_of(const Action& action) {
  try {
    action();
  } catch (const BadInput& error) {
    return error.what();
  }
  return "accepted";
}

std::string complaint(const std::string& text) {
  return complaint_of([&] { parse(text); });
}

TEST(CaseFile, EveryKeyReachesItsSettingAndSurvivesEncoding) {
  const Case read = parse(R"(name = "all"
[grid]
size = [6.0, 2.0, 3.0]
cells = [16, 4, 8]
y_faces = [-1, -0.7, 0, 0.5, 1]
[flow]
viscosity = 0.01
pressure_gradient = 0.25
frame_velocity = 0.5
[initial]
kind = "job"
job = "j1"
step = 40
seed = 7
scale = 0.5
[time]
end_time = 5
cfl = 1.5
[statistics]
start_time = 2
every_steps = 3
window = 0.5
spectra_y = [-0.9, 0]
[checkpoint]
every_steps = 1e2
[output]
final_field = false
snapshot_times = [3, 1, 3]
probes = [[1, 0, 2]]
probe_every_steps = 4
planes = [{normal = "z", position = 1.5, every_steps = 5}]
[resources]
layout = [3, 2]
min_workers = 6
[solver]
pressure = "surface"
scheme = "rk3-one-solve"
exchange = "two-level"
)");
  const Case expected{"all",
                      {6, 3, 16, 8, {-1, -0.7, 0, 0.5, 1}},
                      {0.01, {}, 0.25, bulk_velocity_for(0.5, 0.01), 0.5, 0.5},
                      {StartKind::job, 7, "", "j1", Step(40), true, 0.5},
                      {5.0, {}, {}, 1.5},
                      {2, 3, 0.5, {-0.9, 0}},
                      {{}, 100},
                      {false, {1, 3}, {{"z", 1.5, 5}}, {{1, 0, 2}}, 4},
                      {6, 6, {{3, 2}}},
                      {PressureMethod::surface, Scheme::rk3_one_solve, Routing::two_level}};
  EXPECT_EQ(Json(read), Json(expected));
  EXPECT_EQ(decode<Case>(encode(read)), read);
}

TEST(CaseFile, ReynoldsNumbersSetViscosityAndForcing) {
  const FlowSettings bulk = parse(kSmallest).flow;
  EXPECT_EQ(bulk.viscosity, 1.0 / 2800);
  EXPECT_EQ(bulk.bulk_velocity, 1.0);
  EXPECT_EQ(bulk.frame_velocity, 0.77);
  EXPECT_NEAR(bulk.expected_friction_velocity / bulk.viscosity, 179, 2);

  const FlowSettings friction = parse(with("re_bulk = 2800", "re_tau = 5186")).flow;
  EXPECT_EQ(friction.pressure_gradient, 1.0);
  EXPECT_NEAR(friction.expected_bulk_velocity, 24.1, 0.2);
}

TEST(CaseFile, TheGridOutrunsTheWallsEddiesByNoMoreThanAtReTau1000) {
  const auto frame = [](const std::string& flow) {
    return parse(with("re_bulk = 2800", flow)).flow.frame_velocity;
  };
  EXPECT_EQ(frame("re_bulk = 20000"), 0.77);
  EXPECT_NEAR(frame("re_tau = 2000"), 15.5, 1e-12);
  EXPECT_NEAR(frame("viscosity = 8e-6\nbulk_velocity = -1"), -0.643, 0.001);
  EXPECT_EQ(frame("re_bulk = 1e7"), 0.6);
}

TEST(Friction, BothDirectionsAgreeFromCreepingToInviscidFlow) {
  for (const double viscosity : {1e3, 1.0, 1e-2, 1e-3, 1e-6, 0.0})
    EXPECT_NEAR(bulk_velocity_for(friction_velocity_for(2, viscosity), viscosity), 2, 1e-12);
  EXPECT_NEAR(bulk_velocity_for(1, 0.1), 10.0 / 3, 1e-14);
}

TEST(NaturalFaces, AreSymmetricAndWidenAwayFromTheWalls) {
  for (const Index ny : {2, 7, 128, 1025}) {
    const Grid grid{.y_faces = natural_faces(ny)};
    EXPECT_EQ(grid.y_faces.front(), -1);
    for (Index j = 0; j <= ny; ++j) EXPECT_EQ(grid.y_faces[j], -grid.y_faces[ny - j]);
    for (Index j = 1; j < ny / 2; ++j) EXPECT_GT(grid.dy(j), grid.dy(j - 1));
  }
  EXPECT_NEAR(Grid{.y_faces = natural_faces(128)}.dy(0) * 209.6, 0.053, 0.001);
}

TEST(CaseFile, AnUnknownKeyNamesItsLineAndTheNearestKey) {
  EXPECT_THAT(
      complaint(with("re_bulk", "viscocity")),
      AllOf(HasSubstr("case.toml line 5"), HasSubstr("viscocity"), HasSubstr("viscosity?")));
  EXPECT_THAT(complaint(with("[time]", "[Time]")), AllOf(HasSubstr("line 6"), HasSubstr("time?")));
  EXPECT_THAT(complaint(kSmallest + "seed = 2"), HasSubstr("under [initial]"));
}

TEST(CaseFile, EachBadValueNamesItsKeyAndLine) {
  const std::pair<std::string, std::string> cases[] = {
      {with("2, 3.0", "1, 3.0"), "line 2: grid.size"},
      {with("16,", "16.5,"), "line 3: grid.cells"},
      {with("16, ", ""), "line 3: grid.cells"},
      {with("[flow]", "y_faces = [-1, 0, 0, 0.5, 1]\n[flow]"), "line 4: grid.y_faces must rise"},
      {with("[flow]", "stretch = -1\n[flow]"), "line 4: grid.stretch"},
      {with("[flow]", "y_faces = [-1, -0.9999999, 0, 0.5, 1]\n[flow]"), "only 1e-07 high"},
      {"[grid]\nsize = [6, 2, 3]\ncells = [8, 64, 8]\nstretch = 8", "line 4: grid.stretch makes"},
      {with("2800", "nan"), "line 5: flow.re_bulk"},
      {with("2800", "\"2800\""), "without quotes"},
      {with("2800", "2800\nviscosity = 1"), "line 6: flow.viscosity cannot"},
      {with("re_bulk", "viscosity"), "line 4: flow lacks bulk_velocity"},
      {with("steps = 10", "dt = 1"), "lacks end_time"},
      {with("[time]\nsteps = 10", ""), "[time] table is missing"},
      {with("10", "1,0"), "line 7"},
      {kSmallest + "[initial]\npath = 'a.h5'", "line 9: initial.path"},
      {kSmallest + "[output]\nprobes = [[7, 0, 0]]", "line 9: output.probes"},
      {kSmallest + "[resources]\nlayout = [1, 3]", "line 9: resources.layout"},
      {kSmallest + "[resources]\nworkers = 3\nlayout = [2, 2]", "line 10: resources.layout"},
      {kSmallest + "[resources]\nworkers = 3\nmin_workers = 4", "line 10: resources.min_workers"},
      {kSmallest + "[solver]\nscheme = 'rk4'", "\"rk3-one-solve\""},
      {kSmallest + "[solver]\nprecision = 'single'", "\"mixed\""},
      {kSmallest + "[solver]\nprecision = 'mixed'\nscheme = 'rk3'",
       "line 9: solver.precision \"mixed\" cannot go with solver.scheme = \"rk3\""},
      {kSmallest + "[solver]\nprecision = 'mixed'\npressure = 'transpose2'",
       "cannot go with solver.pressure = \"transpose2\""},
  };
  for (const auto& [text, expected] : cases) EXPECT_THAT(complaint(text), HasSubstr(expected));
}

TEST(CaseFile, AKeyThatWouldHaveNoEffectIsRefused) {
  const std::pair<std::string, std::string> cases[] = {
      {"[initial]\nkind = 'laminar'\nseed = 2", "line 10: initial.seed has an effect only"},
      {"[initial]\nkind = 'rest'\nseed = 2", "line 10: initial.seed has an effect only"},
      {"[initial]\nscale = 2", "line 9: initial.scale has an effect only"},
      {"[initial]\nkind = 'file'\npath = 'a'\nstep = 2", "line 11: initial.step has an effect"},
      {"[output]\nprobe_every_steps = 2", "line 9: output.probe_every_steps has an effect only"},
      {"[resources]\nlayout = [2, 2]\nmin_workers = 3", "line 10: resources.min_workers has no"},
  };
  for (const auto& [text, expected] : cases)
    EXPECT_THAT(complaint(kSmallest + text), HasSubstr(expected));
}

TEST(CaseFile, OnlyASeedThatIsGivenPerturbsAStoredField) {
  const std::string branch = kSmallest + "[initial]\nkind = 'job'\njob = 3\n";
  EXPECT_FALSE(parse(branch).initial.perturb);
  EXPECT_TRUE(parse(branch + "seed = 1").initial.perturb);
  EXPECT_EQ(parse(kSmallest + "[initial]\nseed = 1"), parse(kSmallest));
}

// The first release stored a default as if it had been given, and accepted keys without effect.
TEST(StoredCase, OfTheFirstReleaseContinuesWithItsOwnText) {
  const std::pair<std::string, std::string> texts[] = {
      {"", ""},
      {"[statistics]\nstart_time = 0", "[statistics]\nstart_time = 0"},
      {"[initial]\nkind = 'job'\njob = 3\nseed = 1", "[initial]\nkind = 'job'\njob = 3\nseed = 1"},
      {"[initial]\nkind = 'laminar'\nseed = 4", "[initial]\nkind = 'laminar'"}};
  for (const auto& [then, now] : texts) {
    Json stored = parse(kSmallest + now);
    stored.erase("version");
    stored["initial"].erase("perturb");
    stored["initial"].erase("scale");
    stored["initial"]["seed"] = then.ends_with("4") ? 4 : 1;
    stored["statistics"]["start_time"] = 0.0;
    EXPECT_EQ(read_stored_case(stored, kSmallest + then), parse(kSmallest + now)) << then;
    EXPECT_NO_THROW(
        require_continuation(parse_begun_case(kSmallest + then, "a"), parse(kSmallest + now)));
  }
}

TEST(StoredCase, ThatWasPinnedInYAndZIsPinnedToTheSquarestUprightPencils) {
  const auto resources_of = [](const char* cells, Index in_y, Index in_z) {
    const std::string text = with("16, 4, 8", cells);
    Json stored = parse(text);
    stored.erase("version");
    stored["resources"] = {{"workers", in_y * in_z}, {"layout", {in_y, in_z}}};
    return read_stored_case(stored,
                            fmt::format("{}[resources]\nlayout = [{}, {}]", text, in_y, in_z))
        .resources;
  };
  EXPECT_EQ(resources_of("3840, 512, 2160", 16, 60), (ResourceSettings{960, {}, {{40, 24}}}));
  EXPECT_EQ(resources_of("8, 64, 8", 8, 2), (ResourceSettings{4, {}, {{2, 2}}}));
}

TEST(StoredCase, KeepsTheFrameThatItsReleaseChoseWhenItIsExtended) {
  Case begun = parse(kSmallest);
  begun.flow.frame_velocity = 0.8;
  const Case extended = continue_case(begun, kSmallest, parse(with("steps = 10", "end_time = 9")));
  begun.time = {.end_time = 9};
  EXPECT_EQ(extended, begun);
  EXPECT_THROW(continue_case(begun, kSmallest, parse(with("2800", "2800\nframe_velocity = 0.5"))),
               BadInput);
}

TEST(CaseFile, AcceptsOnlyAnExactFarFieldAndDoesNotStoreIt) {
  const std::string key = kSmallest + "[solver]\nfar_field = ";
  for (const char* word : {"'auto'", "'exact'"}) {
    EXPECT_EQ(parse(key + word), parse(kSmallest));
    EXPECT_FALSE(Json(parse(key + word)).at("solver").contains("far_field"));
  }
  EXPECT_THAT(complaint(key + "'late'"),
              HasSubstr("line 9: solver.far_field \"late\" is not offered"));
  EXPECT_THAT(complaint(key + "'soon'"), HasSubstr("\"exact\""));
}

TEST(StoredCase, NamesItsPrecisionOnlyIfItIsMixedAndKeepsIt) {
  const Case full = parse(kSmallest), mixed = parse(kSmallest + "[solver]\nprecision = 'mixed'");
  EXPECT_FALSE(Json(full).at("solver").contains("precision"));
  EXPECT_GT(Json(mixed).at("version"), Json(full).at("version"));
  EXPECT_EQ(read_stored_case(mixed, ""), mixed);
  EXPECT_THROW(require_continuation(full, mixed), BadInput);
}

TEST(StoredCase, OfALaterReleaseIsRefused) {
  Json stored = parse(kSmallest);
  stored["version"] = 1000;
  EXPECT_THROW(stored.get<Case>(), std::runtime_error);
}

TEST(SettingAKey, ReplacesItAndItsRivalsAndKeepsTheRest) {
  const std::string noted = "# a note\n" + kSmallest;
  const auto set = [&](std::string_view key, std::string_view value) {
    return with_key(noted, "case.toml", key, value);
  };
  EXPECT_EQ(set("flow.re_bulk", "5600"), "# a note\n" + with("2800", "5600"));
  EXPECT_EQ(set("flow.re_tau", "180"), "# a note\n" + with("re_bulk = 2800", "re_tau = 180"));
  EXPECT_EQ(set("time.end_time", "0.1"), "# a note\n" + with("steps = 10", "end_time = 0.1"));
  EXPECT_EQ(set("time.dt", "0.1"), "# a note\n" + with("[time]", "[time]\ndt = 0.1"));
  EXPECT_EQ(set("solver.scheme", "rk3"), noted + "\n[solver]\nscheme = 'rk3'\n");
  EXPECT_EQ(parse(set("grid.cells", "[8, 4, 8]")).grid.nx, 8);
  EXPECT_EQ(parse(set("name", "a 'b' \"c\"")).name, "a 'b' \"c\"");
  EXPECT_THAT(complaint_of([&] { set("flow.re_blk", "1"); }), HasSubstr("re_bulk?"));
  EXPECT_THAT(complaint_of([&] { set("re_bulk", "1"); }), HasSubstr("under [flow]"));
  EXPECT_THAT(complaint_of([&] { set("flw.re_bulk", "1"); }), HasSubstr("flow?"));
  EXPECT_THAT(complaint(set("flow.re_bulk", "1\n[solver]")), HasSubstr("flow.re_bulk must be"));
}

TEST(SettingAKey, LeavesComplaintsWithTheLinesOfTheFile) {
  const auto complaint_after = [](const std::string& file, const char* key, const char* value) {
    return complaint_of([&] { parse_edited_case(with_key(file, "a", key, value), file, "a"); });
  };
  EXPECT_THAT(complaint_after(kSmallest, "initial.seed", "-1"), HasSubstr("a: initial.seed must"));
  EXPECT_THAT(complaint_after(kSmallest, "flow.re_bulk", "-1"), HasSubstr("a: flow.re_bulk must"));
  EXPECT_THAT(complaint_after(kSmallest, "grid.cells", "[1, 4, 8]"), HasSubstr("a: grid.cells"));
  EXPECT_THAT(complaint_after(kSmallest, "initial.kind", "job"), HasSubstr("a: initial lacks job"));
  EXPECT_THAT(complaint_after(with("10", "-1"), "grid.stretch", "1"),
              HasSubstr("a line 7: time.steps"));
  // Here the whole text is written anew, in another order.
  const std::string inline_table = "time = {steps = -1}\n" + with("[time]\nsteps = 10", "");
  EXPECT_THAT(complaint_after(inline_table, "time.dt", "1"), HasSubstr("a line 1: time.steps"));
}

TEST(SettingAKey, TakesATimeOfTheStartOnlyForABranch) {
  EXPECT_THAT(complaint(with_key(kSmallest, "a", "initial.time", "40")),
              HasSubstr("only with kind = \"job\""));
}

TEST(RemovingAKey, KeepsTheRestHoweverItsTableIsWritten) {
  const auto without = [](const std::string& text) {
    return without_key(text, "a", "time", "until_converged");
  };
  const std::string noted = "# a note\n" + kSmallest;
  EXPECT_EQ(without(noted), noted);
  EXPECT_EQ(without(with_key(noted, "a", "time.until_converged", "0.01")), noted);
  EXPECT_EQ(parse(without("time = {steps = 10, until_converged = 0.01}\n" +
                          with("[time]\nsteps = 10", ""))),
            parse(kSmallest));
}

TEST(SettingAKey, ReplacesItsRivalsInOneTableOfAList) {
  const std::string other = "[[scalars]]\nname = 'b'\nbottom_value = 1\ntop_flux = 1\n";
  for (const auto& [table, rest, one, another] : std::vector<std::array<std::string, 4>>{
           {"scalars", "name = 'a'", "bottom_value", "bottom_flux"},
           {"scalars", "name = 'a'", "top_value", "top_flux"},
           {"output.planes", "normal = 'y'\nposition = 0", "every_steps", "every_time"}}) {
    const auto text = [&,
                       head = fmt::format("[[{}]]\n{}\n", table, rest)](const std::string& lines) {
      return fmt::format("{}{}{} = 2\n{}", kSmallest, head, lines, other);
    };
    EXPECT_EQ(with_key(text(one), "a", fmt::format("{}[0].{}", table, another), "2"),
              text(another));
    EXPECT_EQ(with_key(text(another), "a", fmt::format("{}[0].{}", table, one), "2"), text(one));
    EXPECT_THAT(complaint(text(fmt::format("{} = 2\n{}", one, another))),
                HasSubstr("cannot be given together"));
  }
}

TEST(SettingAKey, WorksHoweverItsTableIsWritten) {
  for (const char* flow : {"flow = {re_bulk = 1, frame_velocity = 0.1}\n",
                           "flow.frame_velocity = 0.1\r\nflow.re_bulk = 1\r\n"}) {
    const std::string text = flow + with("[flow]\nre_bulk = 2800\n", "");
    EXPECT_EQ(parse(with_key(text, "a", "flow.re_tau", "180")),
              parse(with("re_bulk = 2800", "re_tau = 180\nframe_velocity = 0.1")));
  }
  const std::string planes = kSmallest + "[[output.planes]]\nnormal = 'y'\nposition = 0\n";
  EXPECT_EQ(parse(with_key(planes, "a", "output.planes[0].position", "0.5")).output.planes,
            (std::vector<PlaneSettings>{{"y", 0.5}}));
  EXPECT_THROW(with_key(planes, "a", "output.planes[1].position", "0.5"), BadInput);
}

TEST(CaseFile, AJobsIdMayBeWrittenWithOrWithoutQuotes) {
  for (const char* id : {"12", "'12'"})
    EXPECT_EQ(parse_case(kSmallest + "[initial]\nkind = 'job'\njob = " + id, "a").initial.job,
              "12");
}

TEST(CaseFile, AByteOrderMarkAndWindowsLineEndsChangeNothing) {
  std::string text = "\xEF\xBB\xBF";
  for (const char c : kSmallest) text += c == '\n' ? "\r\n" : std::string(1, c);
  EXPECT_EQ(parse(text), parse(kSmallest));
}

TEST(CaseFile, ANumberOfTheRightSignIsRefusedForItsSize) {
  EXPECT_THAT(complaint(with("steps = 10", "end_time = 1e300")), HasSubstr("at most 1e+30, but"));
  EXPECT_THAT(complaint(kSmallest + "dt = 1e-300"), HasSubstr("at least 1e-30, but"));
  EXPECT_THAT(complaint(kSmallest + "dt = -1e-300"), HasSubstr("a positive number"));
  EXPECT_THAT(complaint(kSmallest + "[statistics]\nstart_time = 1e31"), HasSubstr("at most"));
  EXPECT_THAT(complaint(kSmallest + "[walls]\ntop_velocity = [-1e31, 0]"),
              HasSubstr("at least -1e+30"));
}

TEST(CaseFile, OversizedAndDeeplyNestedInputIsRefused) {
  EXPECT_THAT(complaint(kSmallest + std::string(kLargestCaseBytes, ' ')), HasSubstr("too large"));
  std::string key = "a";
  for (int depth = 0; depth < 19'000; ++depth) key += ".a";
  EXPECT_THAT(complaint(key + " = 1"), HasSubstr("unknown key"));
  EXPECT_THAT(complaint(key + key + " = 1"), HasSubstr("too large"));
}

TEST(CaseChanges, WorkersMayNotContradictALayout) {
  Case pinned = parse(kSmallest + "[resources]\nlayout = [2, 2]");
  EXPECT_NO_THROW(override_workers(pinned, 4));
  EXPECT_THROW(override_workers(pinned, 3), BadInput);
}

TEST(CaseChanges, ASecondRunMayChangeOnlyItsEndSavesOutputAndResources) {
  const auto continuing = [](const std::string& text) {
    return complaint_of([&] { require_continuation(parse(kSmallest), parse(text)); });
  };
  EXPECT_EQ(continuing(with("steps = 10", "end_time = 9") +
                       "[checkpoint]\nevery_steps = 2\n[output]\nfinal_field = false\n"
                       "[resources]\nworkers = 2"),
            "accepted");
  EXPECT_THAT(continuing(with("2800", "2801")), HasSubstr("re_bulk"));
  EXPECT_THAT(continuing(with("16", "32")), HasSubstr("grid.cells"));
  EXPECT_THAT(continuing(kSmallest + "dt = 0.1"), HasSubstr("time.dt"));
  EXPECT_THAT(continuing(kSmallest + "[initial]\nseed = 2"), HasSubstr("initial.seed"));
}

}  // namespace
}  // namespace millrace
