// The versioned encodings of what the observers store.
#include "analysis/records/records.hpp"
#include "analysis/statistics/summary.hpp"
#include "base/json.hpp"

namespace millrace::inline analysis {

MILLRACE_JSON(Shortfall, fault, time_needed)
MILLRACE_JSON(ObservedSummary, windows, mean_pressure, p_weight, was_rounded, shortfalls)
MILLRACE_JSON(RecordedProbe, x, y, z, owner)
MILLRACE_JSON(RecordsIndex, instants, values_in_instant, ranks, planes, probes, probe_every_steps)

namespace {

constexpr Index kStatisticsFormat = 4;  // it does not change when a statistic is added
constexpr Index kRecordsFormat = 3;
constexpr Index kRules =
    2;  // it rises in each release that gives the same sums other errors or verdicts

Bytes with_format(Json record, Index format) {
  record["format"] = format;
  return encode(record);
}

Json of_known_format(ByteView bytes, std::string_view what, Index newest) {
  Json record = parse_cbor(bytes);
  if (const Index format = record.at("format"); format > newest)
    fail("the stored {} have format {}, but this millrace reads up to {}; use a newer one", what,
         format, newest);
  return record;
}

// Format 1 had three statistics, whose weights were members of each window.
void name_the_weights(Json& windows) {
  Json& weights = windows["weights"] = Json::object();
  for (const Json& window : windows.at("all")) {
    weights["moments"].push_back(window.at("weight"));
    weights["spectra"].push_back(window.at("weight"));
    weights["budgets"].push_back(window.at("budget_weight"));
  }
}

}  // namespace

void to_json(Json& json, const Convergence& value) {
  const auto if_sampled = [&](double number) {
    return value.total.samples > 0 && !std::isnan(number) ? Json(number) : Json();
  };
  json = {{"samples", value.total.samples},
          {"first_time", value.total.first_time},
          {"last_time", value.total.last_time},
          {"transient_end", value.transient_end},
          {"turnovers", value.turnovers},
          {"re_tau", if_sampled(value.re_tau)},
          {"re_tau_error", value.re_tau_error},
          {"friction_error", value.friction_error},
          {"bulk_error", value.bulk_error},
          {"drift", value.drift},
          {"stress_balance_error", value.stress_balance_error},
          {"converged", value.converged},
          {"time_needed", value.time_needed},
          {"verdict", value.verdict},
          {"rules", kRules}};
}

Json stored_verdict(Json stored) {
  if (stored.contains("rules") && stored["rules"] == kRules) return stored;
  return {
      {"converged", false},
      {"outdated", true},
      {"verdict", "Not judged by this release's rules until the save is read, as by `export`."}};
}

Bytes ObservedSummary::encoded() const { return with_format(*this, kStatisticsFormat); }
ObservedSummary ObservedSummary::decoded(ByteView bytes) {
  Json record = of_known_format(bytes, "statistics", kStatisticsFormat);
  if (record.at("format") == 1) name_the_weights(record.at("windows"));
  record.emplace("was_rounded", false);
  return record;
}

bool ObservedSummary::says_rounded(ByteView bytes) {
  return parse_cbor(bytes).value("was_rounded", false);
}

Bytes RecordsIndex::encoded() const { return with_format(*this, kRecordsFormat); }
RecordsIndex RecordsIndex::decoded(ByteView bytes) {
  Json record = of_known_format(bytes, "planes and probes", kRecordsFormat);
  if (record.at("format") == 1) record["values_in_instant"] = 2;
  return record;
}

std::map<std::string, std::vector<Index>> RecordsIndex::probe_arrays() const {
  std::map<std::string, std::vector<Index>> arrays;
  for (Index number = 0; const RecordedProbe& probe : probes)
    arrays[depends_on_layout() ? fmt::format("probes_{}", probe.owner) : kProbesArray].push_back(
        number++);
  if (!depends_on_layout() && !probes.empty())
    std::ranges::stable_sort(arrays[kProbesArray], {}, [&](Index n) { return probes[n].z; });
  return arrays;
}

}  // namespace millrace::inline analysis
