#include "files/export/record_series.hpp"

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

// Flows that have parted do not meet again, so the latest record that both should have decides.
bool agrees(JobResults& job, Series& series, const Series::Comparison& is_same) {
  const std::vector<Instant>& kept = series.kept;
  const auto verdict_of = [&](const Stretch& stretch) -> std::optional<bool> {
    for (Index record = std::ssize(stretch.instants) - 1; record >= 0; --record) {
      const Instant& at = stretch.instants[record];
      if (follows(at, kept.back())) continue;
      const auto own = std::ranges::find(kept, at.time, &Instant::time);
      return own != kept.end() && own->step == at.step &&
             is_same(*job.open(stretch.dataset).arrays, stretch, record, own - kept.begin());
    }
    return std::nullopt;
  };
  for (auto stretch = series.stretches.rbegin(); stretch != series.stretches.rend(); ++stretch)
    if (const auto verdict = verdict_of(*stretch)) return *verdict;
  for (auto stretch = series.covered.rbegin(); stretch != series.covered.rend(); ++stretch) {
    read_instants(job, *stretch);
    if (const auto verdict = verdict_of(*stretch)) return *verdict;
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
  has_departed = has_departed || (!kept.empty() && !agrees(job, *this, is_same));
}

void Series::depart_at(Step step) {
  has_departed = std::erase_if(kept, [&](const Instant& at) { return at.step >= step; }) > 0;
}

void Series::join(JobResults& job) {
  if (has_departed) {
    for (Stretch& stretch : covered) read_instants(job, stretch);
    stretches.insert(stretches.begin(), covered.begin(), covered.end());
  }
  // Two datasets can overlap in a job that 0.3.0 had sent back to an earlier save.
  std::optional<Instant> last;
  if (!has_departed && !kept.empty()) last = kept.back();
  for (Stretch& stretch : stretches) {
    stretch.first = static_cast<Index>(std::erase_if(
        stretch.instants, [&](const Instant& at) { return last && !follows(at, *last); }));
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

hdf5::Dataset dataset_in(const hdf5::Reader& file, const std::string& name) {
  if (auto dataset = file.find(name)) return std::move(*dataset);
  fail("it has no dataset {}", name);
}

}  // namespace millrace::inline files
