#include "files/export/series_files.hpp"

#include <cmath>
#include <numeric>

#include "base/json.hpp"
#include "files/export/breaks.hpp"
#include "files/slabs.hpp"

namespace millrace::inline files {
namespace {

// A smaller file is quickly written anew, and then its bytes do not depend on earlier exports.
constexpr Index kLeastBytesToGrow = 16 << 20;

double step_of(const Instant& at) { return static_cast<double>(at.step.value); }

Index values_in_record(const SeriesContents& contents) {
  return std::accumulate(contents.shape.begin(), contents.shape.end(), Index{1}, std::multiplies());
}

// Whether the file needs only more records, and new values for attributes that it has.
bool can_grow(const JobResults& job, const Series& series, const SeriesContents& contents) {
  if (!series.earlier || series.has_departed) return false;
  const hdf5::Reader& file = *series.earlier;
  const auto grows = [&](const std::string& name) { return dataset_in(file, name).can_grow(); };
  return !hdf5::may_be_open_for_writing(series.path) && has_own_contents(file) &&
         has_breaks(file, breaks_in(job.status())) && grows("time") &&
         std::ranges::all_of(contents.variables, grows);
}

void append_records(const JobResults& job, const Series& series, const SeriesContents& contents,
                    const hdf5::Appender& file) {
  const std::vector<double> times = series.of_instants(&Instant::time);
  const Range added{std::ssize(series.kept), std::ssize(times)};
  const auto lengthened = [&](const std::string& name) {
    hdf5::Dataset dataset = file.dataset(name);
    dataset.lengthen(added.end);
    return dataset;
  };
  std::vector<hdf5::Dataset> variables;
  std::ranges::transform(contents.variables, std::back_inserter(variables), lengthened);
  for (const auto& [name, values] : {std::pair("time", times),
                                     {"step", series.of_instants(step_of)},
                                     {"x_shift", contents.shifts}})
    if (!values.empty()) lengthened(name).write({added}, &values[added.begin]);
  contents.write_new_records(variables);
  file.set("records", added.end);
  name_origin(file, job);
  file.close();
}

// False if the file must be written anew.
bool grow(const JobResults& job, const Series& series, const SeriesContents& contents,
          const FolderLock& lock) {
  if (!can_grow(job, series, contents)) return false;
  lock.require_held();
  const std::shared_ptr<GrowingFile> file =
      GrowingFile::try_open(series.path, series.earlier->size());
  if (!file) return false;
  series.require_unchanged();
  std::optional<hdf5::Appender> appender;
  try {
    // Whoever takes the folder over from now on finds the file's note.
    lock.require_held();
    append_records(job, series, contents, appender.emplace(series.path, file));
    lock.require_held();
    file->commit();
  } catch (...) {
    lock.is_held() ? file->abandon() : file->leave();
    throw;
  }
  return true;
}

// Several records at a time, or a slab of one.
void copy_kept_records(const Series& series, const SeriesContents& contents,
                       const std::vector<hdf5::Dataset>& datasets) {
  const Index rows = contents.shape.front(), in_row = values_in_record(contents) / rows;
  std::vector<Range> part(1);
  for (const Index size : contents.shape) part.push_back({0, size});
  std::vector<double> values;
  for (const Box& slab :
       slabs_of({{0, std::ssize(series.kept)}, {0, rows}, {0, in_row}}, kRecordedValuesAtOnce)) {
    part[0] = slab.y;
    part[1] = slab.z;
    values.resize(slab.size());
    for (std::size_t place = 0; place < datasets.size(); ++place) {
      dataset_in(*series.earlier, contents.variables[place]).read(part, values.data());
      datasets[place].write(part, values.data());
    }
  }
}

void commit(hdf5::Writer& file, const Series& series, const FolderLock& lock) {
  lock.require_held();
  file.commit([&](const Path& old, const Path& successor) {
    series.require_unchanged();
    // The records that the job has given up may have no other copy.
    if (series.has_departed) return void(keep_in_earlier(old, lock.results()));
    Additions{lock.results()}(old, successor);
  });
}

void write_anew(const JobResults& job, const Series& series, const SeriesContents& contents,
                const FolderLock& lock) {
  using enum hdf5::Writer::Numbers;
  hdf5::Writer file(series.path);
  describe(file, job);
  const std::vector<double> times = series.of_instants(&Instant::time);
  file.set("records", std::ssize(times));
  std::vector<std::vector<hdf5::Dataset>> axes = contents.lay_out(file);
  const Index bytes = std::ssize(times) * std::ssize(contents.variables) *
                      values_in_record(contents) * (contents.numbers == single ? 4 : 8);
  const hdf5::Dataset time =
      bytes >= kLeastBytesToGrow ? file.growing_axis("time", times) : file.axis("time", times);
  file.add("step", {time}, series.of_instants(step_of), whole);
  if (!contents.shifts.empty()) file.add("x_shift", {time}, contents.shifts);
  std::vector<hdf5::Dataset> datasets;
  for (auto own = axes.begin(); const std::string& name : contents.variables) {
    own->insert(own->begin(), time);
    datasets.push_back(file.create(name, *own++, contents.numbers));
  }
  copy_kept_records(series, contents, datasets);
  contents.write_new_records(datasets);
  commit(file, series, lock);
  GrowingFile::remove_note(series.path);
}

}  // namespace

void add_records(const JobResults& job, const Series& series, const SeriesContents& contents,
                 const FolderLock& lock) {
  if (!grow(job, series, contents, lock)) write_anew(job, series, contents, lock);
}

bool are_alike(std::span<const double> values, std::span<const double> kept, double tolerance) {
  double largest = 0;
  for (const double value : values) largest = std::max(largest, std::abs(value));
  return std::ranges::equal(values, kept, [&](double one, double other) {
    return !(std::abs(one - other) > tolerance * largest);
  });
}

}  // namespace millrace::inline files
