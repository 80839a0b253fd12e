// The versioned encodings of what the observers store.
#include "analysis/records/records.hpp"
#include "analysis/statistics/summary.hpp"
#include "base/json.hpp"

namespace millrace::inline analysis {

MILLRACE_JSON(ObservedSummary, windows, mean_pressure)
MILLRACE_JSON(RecordedPlane, normal, position, every_steps)
MILLRACE_JSON(RecordedProbe, x, y, z, owner)
MILLRACE_JSON(RecordsIndex, instants, ranks, planes, probes, probe_every_steps)

namespace {

// It covers the arrays too: the order of the members of MomentSample and BudgetSample.
constexpr Index kFormat = 1;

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

}  // namespace

Bytes ObservedSummary::encoded() const { return with_format(*this); }
ObservedSummary ObservedSummary::decoded(ByteView bytes) {
  return of_known_format(bytes, "statistics");
}

Bytes RecordsIndex::encoded() const { return with_format(*this); }
RecordsIndex RecordsIndex::decoded(ByteView bytes) {
  return of_known_format(bytes, "planes and probes");
}

}  // namespace millrace::inline analysis
