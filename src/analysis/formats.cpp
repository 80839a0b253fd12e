// The versioned encodings of what the observers store.
#include "analysis/records/records.hpp"
#include "analysis/statistics/summary.hpp"
#include "base/json.hpp"

namespace millrace::inline analysis {

MILLRACE_JSON(ObservedSummary, windows, mean_pressure, was_rounded)
MILLRACE_JSON(RecordedProbe, x, y, z, owner)
MILLRACE_JSON(RecordsIndex, instants, values_in_instant, ranks, planes, probes, probe_every_steps)

namespace {

// Of both. Neither changes when a statistic is added.
constexpr Index kFormat = 2;

Bytes with_format(Json record) {
  record["format"] = kFormat;
  return encode(record);
}

Json of_known_format(ByteView bytes, std::string_view what) {
  Json record = parse_cbor(bytes);
  if (const Index format = record.at("format"); format > kFormat)
    fail("the stored {} have format {}, but this millrace reads up to {}; use a newer one", what,
         format, kFormat);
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

Bytes ObservedSummary::encoded() const { return with_format(*this); }
ObservedSummary ObservedSummary::decoded(ByteView bytes) {
  Json record = of_known_format(bytes, "statistics");
  if (record.at("format") == 1) name_the_weights(record.at("windows"));
  record.emplace("was_rounded", false);
  return record;
}

bool ObservedSummary::says_rounded(ByteView bytes) {
  return parse_cbor(bytes).value("was_rounded", false);
}

Bytes RecordsIndex::encoded() const { return with_format(*this); }
RecordsIndex RecordsIndex::decoded(ByteView bytes) {
  Json record = of_known_format(bytes, "planes and probes");
  if (record.at("format") == 1) record["values_in_instant"] = 2;
  return record;
}

}  // namespace millrace::inline analysis
