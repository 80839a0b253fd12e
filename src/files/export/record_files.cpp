// Sorts a job's records into series, and gives each its file.
#include "base/error.hpp"
#include "base/json.hpp"
#include "files/export/dataset_sequence.hpp"
#include "files/export/history_note.hpp"
#include "files/export/series_files.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

// Two planes of a case may fall in the same cells, and each has its file. `twins` is how many have
// come before this one.
template <class What>
SeriesOf<What>& series_for(std::vector<SeriesOf<What>>& all, const What& what, Index twins = 0) {
  for (SeriesOf<What>& series : all)
    if (series.what == what && twins-- == 0) return series;
  // Even with no record yet, so that files are numbered in the case's order.
  return all.emplace_back(SeriesOf<What>{{}, what});
}

// Whether the series has any record. If the job has given up all of its file's, that goes.
bool has_records(const Series& series, const FolderLock& lock) {
  if (!series.kept.empty() || !series.stretches.empty()) return true;
  if (!series.has_departed) return false;
  lock.require_held();
  keep_in_earlier(series.path, lock.results());
  for (const char* ending : {".csv", ".xdmf"})
    fs::remove(Path(series.path).replace_extension(ending));
  fs::remove(series.path);
  GrowingFile::remove_note(series.path);
  return false;
}

Path probes_path(const Path& folder, Index number) {
  return folder / (number == 1 ? "probes.h5" : fmt::format("probes_{}.h5", number));
}

// The files of the folder that are named as `path_of` names them, by their numbers.
template <class PathOf>
std::vector<Path> numbered_files(const PathOf& path_of) {
  std::vector<std::pair<Index, Path>> numbered;
  std::error_code none;
  for (const auto& entry : fs::directory_iterator(path_of(1).parent_path(), none)) {
    const std::string stem = entry.path().stem();
    const Index number = std::max<Index>(std::atoll(&stem[stem.rfind('_') + 1]), 1);
    if (entry.path().filename() == path_of(number).filename()) numbered.emplace_back(number, entry);
  }
  std::ranges::sort(numbered);
  std::vector<Path> found(numbered.size());
  std::ranges::transform(numbered, found.begin(), &std::pair<Index, Path>::second);
  return found;
}

// The first name that no series has, from that number on.
template <class What, class PathOf>
Path free_path(const std::vector<SeriesOf<What>>& all, const PathOf& path_of, Index number = 1) {
  for (;; ++number)
    if (std::ranges::count(all, path_of(number), &Series::path) == 0) return path_of(number);
}

// A user can shorten a dataset that grows. Lengthening it again would fill the gap with zeros.
void require_every_record(const Series& series) {
  if (!has_own_contents(*series.earlier)) return;  // it will not grow
  for (const std::string& name : series.earlier->contents())
    if (const auto own = series.earlier->find(name);
        own && own->can_grow() && own->shape().at(0) < std::ssize(series.kept))
      fail("its {} has {} of the {} records", name, own->shape()[0], series.kept.size());
}

// Adds the file's series to the list, where `what_in` says what it records.
template <class What, class WhatIn>
void add_earlier(std::vector<SeriesOf<What>>& all, const Path& path, const WhatIn& what_in) {
  try {
    GrowingFile::finish(path);
    Series series;
    if (!series.begin_with(path)) return;
    What what = what_in(*series.earlier);
    require_every_record(series);
    all.push_back({std::move(series), std::move(what)});
  } catch (const std::exception& error) {
    refuse_to_add(path, error.what());
  }
}

std::vector<SeriesOf<PlaneSettings>> earlier_planes(const Path& folder, const Case& settings) {
  std::vector<SeriesOf<PlaneSettings>> planes;
  for (const std::string normal : {"x", "y", "z", ""})
    for (const Path& path : plane_files(folder, normal))
      add_earlier(planes, path,
                  [&](const hdf5::Reader& file) { return plane_in(file, normal, settings); });
  return planes;
}

std::vector<SeriesOf<ProbePlaces>> earlier_probes(const Path& folder) {
  std::vector<SeriesOf<ProbePlaces>> probes;
  for (const Path& path : numbered_files(std::bind_front(probes_path, folder)))
    add_earlier(probes, path, probes_in);
  return probes;
}

}  // namespace

Path plane_path(const Path& folder, const std::string& normal, Index number) {
  if (normal.empty()) return folder / "boxes" / fmt::format("box_{}.h5", number);
  return folder / "planes" / fmt::format("{}_{}.h5", normal, number);
}

std::vector<Path> plane_files(const Path& folder, const std::string& normal) {
  return numbered_files(std::bind_front(plane_path, folder, normal));
}

void require_readable_records(const Path& folder, const Case& settings) {
  earlier_planes(folder, settings);
  earlier_probes(folder);
}

ProbeSets export_records(JobResults& job, const FolderLock& lock, std::optional<Step> after) {
  const Path& folder = lock.results();
  std::vector<DatasetId> ids = job.records();
  std::sort(ids.begin(), ids.end(), [](const auto& a, const auto& b) { return a.step < b.step; });
  std::vector<SeriesOf<PlaneSettings>> planes = earlier_planes(folder, job.settings());
  std::vector<SeriesOf<ProbePlaces>> probes = earlier_probes(folder);
  // So that a plane has one number in every folder, whichever records the cluster has let go.
  std::vector<PlaneSettings> known;
  for (const PlaneSettings& plane : job.all_planes()) {
    const PlaneSettings recorded = as_recorded(plane, job.settings().grid);
    series_for(planes, recorded, std::ranges::count(known, recorded));
    known.push_back(recorded);
  }
  // A plane that the job does not list was dropped by 0.2.0, which kept no list. Up to the last
  // such one, the records give the order.
  std::vector<Index> appearances;
  Index unlisted_end = 0;
  DatasetSequence sources(job, ids);
  for (Index place = 0; const DatasetId& id : ids) {
    const StoredDataset stored = sources.open(place++);
    const auto index = std::make_shared<const RecordsIndex>(
        RecordsIndex::decoded(stored.header.scalars.at("records")));
    std::vector<Instant> read;
    const auto instants = [&]() -> std::span<const Instant> {
      if (read.empty()) read = instants_of(*index, *stored.arrays);
      return read;
    };
    const auto first = index->planes.begin();
    for (auto plane = first; plane != index->planes.end(); ++plane) {
      const std::size_t count = planes.size();
      auto& series = series_for(planes, *plane, std::count(first, plane, *plane));
      series.add({id, index, plane - first}, instants);
      appearances.push_back(&series - planes.data());
      if (planes.size() > count) unlisted_end = std::ssize(appearances);
    }
    ProbePlaces places;
    for (const RecordedProbe& probe : index->probes) places.push_back({probe.x, probe.y, probe.z});
    if (!places.empty()) series_for(probes, places).add({id, index}, instants);
  }

  const auto name = [&](SeriesOf<PlaneSettings>& series) {
    if (series.path.empty())
      series.path = free_path(planes, std::bind_front(plane_path, folder, series.what.normal));
  };
  for (const Index place : std::span(appearances).first(unlisted_end)) name(planes[place]);

  const bool is_doubtful = !follows_note(job, folder);
  const auto parting = is_doubtful ? parting_from_note(job, folder) : std::nullopt;
  const auto judge = [&](auto& series, const auto& compare) {
    if (parting) series.depart_at(*parting);
    if (lock.user().moves) series.scrutiny = Scrutiny::values;
    if (is_doubtful || lock.user().moves) compare(job, series);
    series.join(job, after);
  };
  for (auto& series : planes) {
    judge(series, compare_plane);
    name(series);
    if (has_records(series, lock)) update_plane(job, series, lock);
  }
  // So that a set of probes has one number in every folder too, they go by their first records.
  ProbeSets sets = job.archived_probes();
  std::ranges::stable_sort(probes, {}, [](const Series& series) {
    for (const Stretch& stretch : series.stretches)
      if (series.path.empty() && !stretch.instants.empty()) return stretch.instants[0].step;
    return Step(-1);
  });
  for (auto& series : probes) {
    judge(series, compare_probes);
    if (!has_records(series, lock)) continue;
    const std::uint64_t sum = checksum(bytes_of(std::span(series.what)));
    const Index number = 1 + (std::ranges::find(sets, sum) - sets.begin());
    if (number > std::ssize(sets)) sets.push_back(sum);
    if (series.path.empty())
      series.path = free_path(probes, std::bind_front(probes_path, folder), number);
    update_probes(job, series, lock);
  }
  // Records that lie beyond the job's save have yet to be compared.
  const auto is_ahead = [saved = job.status().at("saved_step").get<Step>()](const Series& series) {
    return !series.kept.empty() && series.kept.back().step > saved;
  };
  if (std::ranges::any_of(planes, is_ahead) || std::ranges::any_of(probes, is_ahead)) {
    if (!is_doubtful) remove_note(folder);
  } else if (!ids.empty() || parting) {
    write_note(job, folder);
  }
  return sets;
}

}  // namespace millrace::inline files
