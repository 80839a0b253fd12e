#include "files/export/series_files.hpp"

#include <numeric>

#include "base/bit_sum.hpp"
#include "base/json.hpp"
#include "base/wrong_bits.hpp"
#include "files/export/breaks.hpp"
#include "files/other_writers.hpp"
#include "files/slabs.hpp"

namespace millrace::inline files {
namespace {

double step_of(const Instant& at) { return static_cast<double>(at.step.value); }

Index values_in_record(const SeriesContents& contents) {
  return std::accumulate(contents.shape.begin(), contents.shape.end(), Index{1}, std::multiplies());
}

// Whether the file needs only more records, and new values for attributes that it has.
bool can_grow(const JobResults& job, const Series& series, const SeriesContents& contents) {
  if (!series.earlier || series.has_departed) return false;
  const hdf5::Reader& file = *series.earlier;
  const auto grows = [&](const std::string& name) { return dataset_in(file, name).can_grow(); };
  return has_no_writer(series.path) && !hdf5::may_be_open_for_writing(series.path) &&
         has_own_contents(file) && has_breaks(file, breaks_in(job.status())) && grows("time") &&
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

enum class Growth {
  done,
  not_begun,
  damaged,    // not begun, since the file's coordinates are wrong
  disturbed,  // a program that takes no locks may undo it, or have had its own changes undone
};

Growth grow(const JobResults& job, const Series& series, const SeriesContents& contents,
            const FolderLock& lock) {
  if (!can_grow(job, series, contents)) return Growth::not_begun;
  const WriterWatch watch(series.path);
  if (!watch.can_see()) return Growth::not_begun;
  lock.require_held();
  const std::shared_ptr<GrowingFile> file =
      GrowingFile::try_open(series.path, series.earlier->size());
  if (!file) return Growth::not_begun;
  series.require_unchanged();
  std::optional<hdf5::Appender> appender;
  try {
    // Whoever takes the folder over from now on finds the file's note.
    lock.require_held();
    append_records(job, series, contents, appender.emplace(series.path, file));
    lock.require_held();
    // A writer that has come and gone before this is seen by the commit.
    watch.begin_again();
    file->commit();
    return watch.was_alone([&] { file->close(); }) ? Growth::done : Growth::disturbed;
  } catch (...) {
    lock.is_held() ? file->abandon() : file->leave();
    throw;
  }
}

// The coordinates, that is, which no comparison of records reads.
bool has_sound_axes(const Series& series, const SeriesContents& contents, const FolderLock& lock) {
  const Path path = lock.unfinished() / "axes.h5";
  hdf5::Writer laid_out(path);
  contents.lay_out(laid_out);
  laid_out.commit();
  const auto has = [&](const std::string& name, std::span<const double> values) {
    const auto own = series.earlier->find(name);
    return own && std::ranges::equal(own->read_all(), values);
  };
  const hdf5::Reader right(path);
  for (const std::string& name : right.contents())
    if (const auto axis = right.find(name); axis && !has(name, axis->read_all())) return false;
  return contents.shifts.empty() ||
         has("x_shift", std::span(contents.shifts).first(series.kept.size()));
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
      const hdf5::Dataset earlier = dataset_in(*series.earlier, contents.variables[place]);
      earlier.read(part, values.data());
      datasets[place].write(part, values.data());
      const BitSum<double> written = bit_sum(values);
      earlier.read(part, values.data());
      require_same_sum(written, bit_sum(values), "records that were being copied");
    }
  }
}

// Null if the new file has all that the old one had.
const char* reason_to_keep(const Series& series, Growth growth) {
  // The records that the job has given up may have no other copy.
  if (series.has_departed) return "its records differ from the cluster's";
  if (growth == Growth::damaged) return "its coordinates differ from the cluster's";
  return growth == Growth::disturbed ? "another program opened it for writing as it grew" : nullptr;
}

void commit(hdf5::Writer& file, const Series& series, const FolderLock& lock, Growth growth) {
  lock.require_held();
  file.commit([&](const Path& old, const Path& successor) {
    if (growth != Growth::disturbed) series.require_unchanged();
    const char* const reason = reason_to_keep(series, growth);
    if (reason == nullptr) return Additions{lock.results()}(old, successor);
    fmt::print(stderr, "Warning: {} is written anew, since {}. The old file is now {}\n",
               old.string(), reason, keep_in_earlier(old, lock.results()).string());
  });
}

void write_anew(const JobResults& job, const Series& series, const SeriesContents& contents,
                const FolderLock& lock, Growth growth) {
  using enum hdf5::Writer::Numbers;
  hdf5::Writer file(series.path);
  describe(file, job);
  const std::vector<double> times = series.of_instants(&Instant::time);
  file.set("records", std::ssize(times));
  std::vector<std::vector<hdf5::Dataset>> axes = contents.lay_out(file);
  const Index bytes = std::ssize(times) * std::ssize(contents.variables) *
                      values_in_record(contents) * (contents.numbers == single ? 4 : 8);
  const hdf5::Dataset time = bytes >= contents.least_bytes_to_grow
                                 ? file.growing_axis("time", times)
                                 : file.axis("time", times);
  file.add("step", {time}, series.of_instants(step_of), whole);
  if (!contents.shifts.empty()) file.add("x_shift", {time}, contents.shifts);
  std::vector<hdf5::Dataset> datasets;
  for (auto own = axes.begin(); const std::string& name : contents.variables) {
    own->insert(own->begin(), time);
    datasets.push_back(file.create(name, *own++, contents.numbers));
  }
  copy_kept_records(series, contents, datasets);
  contents.write_new_records(datasets);
  commit(file, series, lock, growth);
  GrowingFile::remove_note(series.path);
}

}  // namespace

void update_file(const JobResults& job, const Series& series, const SeriesContents& contents,
                 const FolderLock& lock) {
  const bool is_damaged = series.scrutiny == Scrutiny::values && series.earlier &&
                          !has_sound_axes(series, contents, lock);
  if (!is_damaged && !series.has_changed()) return;
  const Growth growth = is_damaged ? Growth::damaged : grow(job, series, contents, lock);
  if (growth != Growth::done) write_anew(job, series, contents, lock, growth);
}

}  // namespace millrace::inline files
