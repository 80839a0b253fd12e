#include "files/export/record_series.hpp"

#include <cmath>
#include <numeric>

#include "base/error.hpp"

namespace millrace::inline files {
namespace {

bool follows(const Instant& later, const Instant& earlier) {
  return later.step > earlier.step && later.time > earlier.time;
}

auto size_and_date_of(const Path& file) {
  return std::pair(std::filesystem::file_size(file), std::filesystem::last_write_time(file));
}

void read_instants(JobResults& job, Stretch& stretch) {
  stretch.choose(instants_of(*stretch.index, *job.open(stretch.dataset).arrays));
}

// Whether the file has those of the stretch's records that do not follow its own. Nothing if there
// are none.
std::optional<bool> agrees(JobResults& job, const Series& series, const Stretch& stretch,
                           bool is_latest, const Series::Comparison& is_same) {
  const std::vector<Instant>& kept = series.kept;
  const auto is_new = [&](const Instant& at) { return follows(at, kept.back()); };
  const std::span shared(stretch.instants.begin(), std::ranges::find_if(stretch.instants, is_new));
  if (shared.empty()) return std::nullopt;
  const auto is_at = [](const Instant& one, const Instant& other) {
    return one.step == other.step && one.time == other.time;
  };
  const StoredDataset stored = series.scrutiny == Scrutiny::values || is_latest
                                   ? job.open(stretch.dataset)
                                   : StoredDataset();
  // The file may have more records in between, from before a restore.
  for (auto first = shared.begin(); first != shared.end();) {
    const auto own = std::ranges::lower_bound(kept, first->time, {}, &Instant::time);
    const auto end = std::mismatch(first, shared.end(), own, kept.end(), is_at).first;
    if (end == first) return false;
    const Range run{first - shared.begin(), end - shared.begin()};
    const Index passed = series.scrutiny == Scrutiny::values ? 0
                         : is_latest && end == shared.end()  ? run.size() - 1
                                                             : run.size();
    if (passed < run.size() && !is_same(*stored.arrays, stretch, {run.begin + passed, run.end},
                                        own - kept.begin() + passed))
      return false;
    first = end;
  }
  return true;
}

bool agrees(JobResults& job, Series& series, const Series::Comparison& is_same) {
  bool is_latest = true;
  for (std::vector<Stretch>* some : {&series.stretches, &series.covered})
    for (auto stretch = some->rbegin(); stretch != some->rend(); ++stretch) {
      if (some == &series.covered) read_instants(job, *stretch);
      const std::optional<bool> verdict = agrees(job, series, *stretch, is_latest, is_same);
      if (verdict == false) return false;
      is_latest = is_latest && !verdict;
    }
  return true;
}

}  // namespace

bool Stretch::may_pass(Step step) const {
  const Index every = !plane                             ? index->probe_every_steps
                      : index->planes[*plane].every_time ? 1
                                                         : index->planes[*plane].every_steps;
  return dataset.step.value / every > step.value / every;
}

void Stretch::choose(std::span<const Instant> all) {
  instants.clear();
  std::ranges::copy_if(all, std::back_inserter(instants), [&](const Instant& at) {
    if (at.plane != kAtAStep) return at.plane == plane;
    return plane ? is_recorded_at(index->planes[*plane], at.step, at.time)
                 : at.step.value % index->probe_every_steps == 0;
  });
}

bool Series::begin_with(const Path& file) {
  size_and_date = size_and_date_of(file);
  const hdf5::Reader reader(file);
  if (!reader.number("records")) return false;
  const std::vector<double> times = dataset_in(reader, "time").read_all();
  for (const double step : dataset_in(reader, "step").read_all())
    kept.push_back({Step(static_cast<Index>(step)), times.at(kept.size()), 0});
  path = file;
  earlier = reader;
  return true;
}

void Series::require_unchanged() const {
  if (earlier && size_and_date_of(path) != size_and_date)
    fail("another program changed {} during this export. Nothing is lost; run this command again",
         path.string());
}

void Series::add(Stretch stretch, const std::function<std::span<const Instant>()>& instants) {
  if (!kept.empty() && stretches.empty() && !stretch.may_pass(kept.back().step))
    return covered.push_back(std::move(stretch));
  stretch.choose(instants());
  stretches.push_back(std::move(stretch));
}

void Series::compare(JobResults& job, const Comparison& is_same) {
  const auto noting = [&](ArraySource& arrays, const Stretch& stretch, Range records, Index first) {
    first_compared = std::min(first_compared.value_or(first), first);
    return is_same(arrays, stretch, records, first);
  };
  has_departed = has_departed || (!kept.empty() && !agrees(job, *this, noting));
  // Which of its records come before the cluster's could not be told.
  const auto is_disordered = [](const Instant& at, const Instant& next) {
    return !(next.step >= at.step && next.time > at.time);
  };
  if (has_departed && std::ranges::adjacent_find(kept, is_disordered) != kept.end())
    refuse_to_add(path, "its steps or times are damaged");
}

bool Series::matches(std::span<const double> values, std::span<const double> stored,
                     bool is_single) const {
  // Another build may round an export's last bits differently.
  const double tolerance = scrutiny == Scrutiny::values ? 0 : is_single ? 1e-6 : 1e-13;
  double largest = 0;
  for (const double value : values) largest = std::max(largest, std::abs(value));
  return std::ranges::equal(values, stored, [&](double value, double own) {
    return std::abs((is_single ? static_cast<float>(value) : value) - own) <= tolerance * largest;
  });
}

void Series::depart_at(Step step) {
  has_departed = std::erase_if(kept, [&](const Instant& at) { return at.step >= step; }) > 0;
}

void Series::join(JobResults& job, std::optional<Step> after) {
  if (has_departed) {
    for (Stretch& stretch : covered) read_instants(job, stretch);
    stretches.insert(stretches.begin(), covered.begin(), covered.end());
  }
  // Two datasets can overlap in a job that 0.3.0 had sent back to an earlier save.
  std::optional<Instant> last;
  if (!has_departed && !kept.empty()) last = kept.back();
  for (Stretch& stretch : stretches) {
    stretch.first = static_cast<Index>(std::erase_if(stretch.instants, [&](const Instant& at) {
      return (last && !follows(at, *last)) || at.step <= after;
    }));
    if (!stretch.instants.empty()) last = stretch.instants.back();
  }
  std::erase_if(stretches, [](const Stretch& stretch) { return stretch.instants.empty(); });
  if (has_departed && !stretches.empty())
    std::erase_if(kept, [&](const Instant& at) { return !follows(stretches[0].instants[0], at); });
}

std::vector<DatasetId> Series::datasets() const {
  std::vector<DatasetId> ids(stretches.size());
  std::ranges::transform(stretches, ids.begin(), &Stretch::dataset);
  return ids;
}

std::vector<double> Series::of_instants(const std::function<double(const Instant&)>& value) const {
  std::vector<double> values(kept.size());
  std::ranges::transform(kept, values.begin(), value);
  for (const Stretch& stretch : stretches)
    std::ranges::transform(stretch.instants, std::back_inserter(values), value);
  return values;
}

std::vector<double> read_box(ArraySource& arrays, const std::string& name, const Box& box) {
  std::vector<double> values(box.size());
  arrays.read(name, View::packed(values.data(), box));
  return values;
}

std::vector<Instant> instants_of(const RecordsIndex& index, ArraySource& arrays) {
  const Index width = index.values_in_instant;
  const auto when = read_box(arrays, kInstantsArray, {{0, index.instants}, {0, 1}, {0, width}});
  std::vector<Instant> instants;
  for (const double* at = when.data(); std::ssize(instants) < index.instants; at += width)
    instants.push_back({Step(static_cast<Index>(at[0])), at[1], width > 3 ? at[3] : 0,
                        width > 2 ? static_cast<Index>(at[2]) : kAtAStep});
  if (!index.depends_on_layout()) return instants;
  const Index at_once = std::max<Index>(kRecordedValuesAtOnce / index.ranks, 1);
  for (Index first = 0; first < index.instants; first += at_once) {
    const Range some{first, std::min(first + at_once, index.instants)};
    const auto parts = read_box(arrays, kPressurePartsArray, {some, {0, index.ranks}, {0, 1}});
    for (Index instant = some.begin; instant < some.end; ++instant) {
      const auto own = parts.begin() + (instant - first) * index.ranks;
      instants[instant].mean_pressure = std::accumulate(own, own + index.ranks, 0.0);
    }
  }
  return instants;
}

void refuse_to_add(const Path& file, std::string_view why) {
  fail<BadInput>("cannot add to {}: {}. It may be the only copy, so move it away yourself",
                 file.string(), why);
}

hdf5::Dataset dataset_in(const hdf5::Reader& file, const std::string& name) {
  if (auto dataset = file.find(name)) return std::move(*dataset);
  fail("it has no dataset {}", name);
}

}  // namespace millrace::inline files
