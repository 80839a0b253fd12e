// Fields that a folder has, and that must no longer pass for the job's.
#include <map>

#include "base/json.hpp"
#include "files/export/field_parts.hpp"
#include "files/export/history_note.hpp"
#include "files/export/writers.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

void move_field(const Path& field, const Path& into) {
  create_folders(into);
  for (const Path& path :
       {FieldParts::folder_of(field), Path(field).replace_extension(".xdmf"), field}) {
    if (!fs::exists(path)) continue;
    fs::remove_all(into / path.filename());
    std::error_code failure;
    fs::rename(path, into / path.filename(), failure);
    if (!failure) continue;
    // The folder of snapshots may be a link to another file system.
    fs::copy(path, into / path.filename(), fs::copy_options::recursive);
    fs::remove_all(path);
  }
}

using Snapshots = std::map<Step, Path>;

Snapshots snapshots_in(const Path& snapshots) {
  Snapshots found;
  for (const Path& path : fs::directory_iterator(snapshots))
    if (path.filename().string().starts_with("step_") && path.extension() == ".h5")
      if (const auto step = attribute_of(path, "step"))
        found[Step(static_cast<Index>(*step))] = path;
  return found;
}

// An earlier restore may have set one of that name aside.
void set_snapshot_aside(const Path& snapshot, const Path& folder) {
  const auto place = [&](Index number) {
    return folder / "earlier" / (number == 1 ? "snapshots" : fmt::format("snapshots.{}", number)) /
           snapshot.filename();
  };
  move_field(snapshot, first_vacant_path(place).parent_path());
}

// Those from the parting on are lost. But another part of this export may just have written one
// that the job lists.
void judge_by_parting(JobResults& job, const Path& folder, Step parting, Snapshots& unjudged) {
  const std::vector<DatasetId> listed = job.snapshots();
  std::erase_if(unjudged, [&](const auto& entry) {
    const auto& [step, path] = entry;
    if (step < parting || std::ranges::count(listed, step, &DatasetId::step) > 0) return false;
    set_snapshot_aside(path, folder);
    return true;
  });
}

// A flow that has gone another way reaches a step at another time. With a fixed step it does not,
// but then it takes a snapshot at the same step, which can be compared.
void judge_by_rows(JobResults& job, const Path& folder, Snapshots& unjudged) {
  const std::vector<DatasetId> listed = job.snapshots();
  job.for_each_row([&](const Row& row) {
    const auto found = unjudged.extract(row.step);
    if (!found) return;
    const Path& path = found.mapped();
    const auto own = std::ranges::find(listed, row.step, &DatasetId::step);
    if (attribute_of(path, "time") != row.time ||
        (own != listed.end() && is_another_whole_field(job, *own, path)))
      set_snapshot_aside(path, folder);
  });
}

}  // namespace

std::optional<double> attribute_of(const Path& field, const char* name) {
  try {
    return hdf5::Reader(field).number(name);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

Path first_vacant_path(const std::function<Path(Index)>& path_of) {
  Index number = 1;
  while (fs::exists(path_of(number))) ++number;
  return path_of(number);
}

void set_final_field_aside(const Path& folder, std::optional<Step> step) {
  const Path field = folder / "final.h5";
  if (step && attribute_of(field, "step") == static_cast<double>(step->value)) return;
  if (!fs::exists(field)) return;
  const auto place = [&](Index number) {
    return folder / "earlier" / (number == 1 ? "" : fmt::format("final.{}", number)) / "final.h5";
  };
  move_field(field, first_vacant_path(place).parent_path());
}

void set_lost_snapshots_aside(JobResults& job, const Path& folder) {
  const Path snapshots = folder / "snapshots";
  if (!follows_note(job, snapshots)) {
    Snapshots unjudged = snapshots_in(snapshots);
    if (const auto parting = parting_from_note(job, snapshots))
      judge_by_parting(job, folder, *parting, unjudged);
    if (!unjudged.empty()) judge_by_rows(job, folder, unjudged);
    if (!unjudged.empty()) return;
  }
  write_note(job, snapshots);
}

}  // namespace millrace::inline files
