// The order of the steps is what keeps a whole generation from harm:
//
// 1. Write a claim, list the folder, and only then confirm that this leader still leads. So the
//    listing has nothing that a later leader wrote. And of two clusters that share the folder, at
//    least one sees the other's claim or index, and leaves the folder to it.
// 2. Remove what unfinished tries have left, since it may be what fills the target.
// 3. Have the missing files written. A file has its name only once it is whole.
// 4. See that they are all there, and write the index.
// 5. Have the leader record the generation, and remove what no staying generation needs.
//
// Only what the first listing had is ever removed. No later generation can need it, since a job's
// saves only move forward. So a removal is right however late it happens.
#include <spdlog/spdlog.h>

#include "base/lanes.hpp"
#include "case/packed_rows.hpp"
#include "cluster/coordinator/kept/errand_run.hpp"
#include "files/pack/kept_pack.hpp"

namespace millrace::coordinator {
namespace {

using leader::CopyErrand;

constexpr Index kRowsInARun = 2048;
constexpr Index kLanes = 4;
constexpr const char* kLabel = "README.txt";

DatasetAccess access_to(const ErrandRun& run, const DatasetId& id) {
  auto access = run.leadership.view([&](const Leader& leader) { return leader.dataset(id); });
  if (!access) fail("{} has been deleted", id.text());
  return std::move(*access);
}

class GenerationWriter {
 public:
  GenerationWriter(const ErrandRun& run, const CopyErrand& task)
      : run_(run),
        task_(task),
        access_(run.errand.place.access(run.key)),
        place_(Place::open(access_, {run.stop})),
        index_{{},
               task.job,
               task.submitted,
               task.items.front().dataset.step,
               task.edition,
               as_binary(task.records)},
        name_{task.record.begun, index_.step, task.author} {}

  bool write() {
    write_claim();
    before_ = place_->list();
    run_.leadership.confirm();
    if (is_anothers(before_)) return leave_folder();
    read_earlier_generations();
    remove_leftovers();
    if (!before_.contains(kLabel)) write_label();
    const FileSizes written = write_datasets();
    write_rows();
    const FileSizes after = place_->list();
    run_.leadership.confirm();
    if (is_anothers(after)) return leave_folder();
    require_files(written, after);
    place_->write_whole(name_.text(), bytes_of(index_.text()));
    read_generation(*place_, name_.text());
    const Json taken = run_.tell("keep_report", report_on(after));
    indexes_[name_.text()] = std::move(index_);
    remove(needless_beside(taken.at("staying")));
    return taken.at("scrubs");
  }

 private:
  // It makes the job's folder, but never the target, which may be a share that is not mounted.
  void write_claim() const {
    const std::size_t slash = access_.address.rfind('/');
    Place::open({access_.address.substr(0, slash), access_.s3}, {run_.stop})
        ->write_whole(access_.address.substr(slash + 1) + "/" + name_.claim(), {});
  }

  void write_label() const {
    place_->write_whole(
        kLabel, bytes_of(fmt::format("millrace keeps job {} of {} here. To go on with it in any "
                                     "cluster, give this folder to `millrace unpack`.\n",
                                     task_.job, task_.user)));
  }

  // Whether a copy of this cluster has written there since the last generation, or this one did
  // before it was restored from a backup.
  bool is_anothers(const FileSizes& files) const {
    const leader::KeptRecord& record = task_.record;
    const Index last = record.generations.empty() ? 0 : record.generations.back().number;
    return std::ranges::any_of(files, [&](const auto& file) {
      const auto name = GenerationName::of_index_or_claim(file.first);
      return name && name->number > last &&
             (name->number > record.begun || std::ranges::count(record.authors, name->author) == 0);
    });
  }

  bool leave_folder() const {
    remove({name_.claim()});
    run_.tell("keep_report", {{"is_taken", true}, {"error", "it is moving to a new folder"}});
    return false;
  }

  void read_earlier_generations() {
    for (const leader::Generation& each : task_.record.generations) {
      if (each.place != access_.address) continue;
      try {
        const PackIndex& index = indexes_[each.index] = read_generation(*place_, each.index);
        // Any run that was full is the same in every later generation.
        index_.rows = index.rows;
        if (index.step != index_.step) index_.rows.resize(index.step.value / kRowsInARun);
      } catch (const KeptDamage& damage) {
        damaged_[each.index] = damage.what();
      }
    }
  }

  // Their rows stay for now, since this generation may have the same. So does a generation that the
  // leader has not recorded, if it is the only one.
  void remove_leftovers() {
    if (indexes_.empty() && !generations_in(before_).empty()) return;
    std::vector<std::string> staying{name_.claim()};
    for (const leader::Generation& each : task_.record.generations) staying.push_back(each.index);
    std::vector<std::string> names = needless_beside(staying);
    std::erase_if(names, [](const std::string& name) { return name.ends_with(".rows"); });
    if (remove(names))
      for (const std::string& name : names) before_.erase(name);
  }

  // Returns the files that must now be there. The index also lists any output that neither the
  // cluster nor the place has whole, so that `unpack` can say what it lacks.
  FileSizes write_datasets() {
    const Index count = std::ssize(task_.items);
    index_.datasets.resize(count);
    const auto write_one = [&](Index number) {
      index_.datasets[number] = write_dataset(task_.items[number]);
    };
    // Saves go one at a time, so that each worker keeps to its pace.
    const Index saves = std::ranges::count(task_.items, DatasetKind::save,
                                           [](const auto& item) { return item.dataset.kind; });
    for_each_in_lanes(0, saves, 1, write_one);
    for_each_in_lanes(saves, count, kLanes, write_one);
    FileSizes written;
    for (Index number = 0; number < count; ++number)
      if (!task_.items[number].is_unreadable)
        written.merge(files_of(index_.datasets[number].manifest));
    if (task_.items.back().is_pending) index_.datasets.pop_back();
    return written;
  }

  PackedDataset write_dataset(const CopyErrand::Item& item) const {
    static const FileSizes none;
    const DatasetAccess access = access_to(run_, item.dataset);
    const FileSizes& trusted = task_.unsound.contains(item.dataset) ? none : before_;
    if (!item.is_unreadable)
      deliver_by_holders(run_, access, shards_not_in(trusted, *access.manifest),
                         {.seconds = task_.seconds});
    return PackedDataset::of(*access.manifest, item.is_snapshot);
  }

  // Makes either of its files from the other, if need be. False if neither is sound.
  bool mend(const PackedRows& run) const {
    const auto [name, spare_name] = kept_names(run);
    const auto rows = sound_rows(*place_, run, name), spare = sound_rows(*place_, run, spare_name);
    if (rows && !spare) place_->write_whole(spare_name, *rows);
    if (spare && !rows) place_->write_whole(name, *spare);
    return rows || spare;
  }

  // Every generation needs all the earlier rows, and they are small, so they are read back.
  void write_rows() {
    const Index known = std::ssize(index_.rows);
    index_.rows.resize(ceil_div(index_.step.value, kRowsInARun));
    for_each_in_lanes(0, std::ssize(index_.rows), kLanes, [&](Index number) {
      PackedRows& run = index_.rows[number];
      if (number < known && mend(run)) return;
      const Step first(number * kRowsInARun + 1);
      const Step last = std::min(first + (kRowsInARun - 1), index_.step);
      const std::vector<Row> rows = run_.leadership.rows().read(task_.job, first, last);
      if (std::ssize(rows) != last - first + 1) fail("its rows have been deleted");
      const Bytes packed = pack_rows(rows);
      run = {std::ssize(packed), checksum(packed)};
      for (const std::string& name : kept_names(run)) place_->write_whole(name, packed);
      if (!mend(run)) fail("its rows do not read back as they were written");
    });
    for (const auto& [name, earlier] : indexes_)
      if (!earlier.rows.empty() && !mend(earlier.rows.back()))
        damaged_[name] = fmt::format("the last rows of step {} are lost", earlier.step);
  }

  // An earlier generation is given up only for its own index, save or rows, and never for output.
  Json report_on(const FileSizes& after) {
    std::string mended;
    for (const auto& [name, index] : indexes_) {
      if (auto lack = lack_of(files_of(index.datasets.at(0).manifest), after))
        damaged_[name] = *lack;
      FileSizes there = files_of(index);
      std::erase_if(there, [&](auto& file) { return !has_file(after, file.first, file.second); });
      mended = lack_of(there, before_).value_or(mended);
    }
    return {{"index", name_.text()},
            {"lacks_output", lack_of(files_of(index_), after).has_value()},
            {"damaged", damaged_},
            {"mended", mended}};
  }

  std::vector<std::string> needless_beside(const std::vector<std::string>& staying) const {
    FileSizes needed;
    for (const std::string& name : staying) {
      needed[name] = 0;
      if (indexes_.contains(name)) needed.merge(files_of(indexes_.at(name)));
    }
    std::set<std::string> live;
    for (const CopyErrand::Item& item : task_.items) live.insert(kept_folder(item.dataset));
    std::vector<std::string> names;
    for (const auto& [name, bytes] : before_)
      if (!needed.contains(name) && is_kept_name(name) &&
          (is_partial_path(name) || !live.contains(name.substr(0, name.find('/') + 1))))
        names.push_back(name);
    return names;
  }

  // Indexes go before their files. The errand may have ended, so only the term's end stops this.
  // Returns false if some are left, which must not prevent a copy.
  bool remove(const std::vector<std::string>& all) const {
    std::array<std::vector<std::string>, 2> turns;
    for (const std::string& name : all) turns[GenerationName::parse(name) ? 0 : 1].push_back(name);
    try {
      const auto place = Place::open(access_, {run_.term_end});
      for (const std::vector<std::string>& names : turns)
        for_each_in_lanes(0, std::ssize(names), kLanes,
                          [&](Index at) { place->remove(names[at]); });
      return true;
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}: {}", access_.address, error.what());
      return false;
    }
  }

  const ErrandRun& run_;
  const CopyErrand& task_;
  PlaceAccess access_;
  std::unique_ptr<Place> place_;
  PackIndex index_;
  GenerationName name_;
  FileSizes before_;
  std::map<std::string, PackIndex> indexes_;    // of the committed generations that can be read
  std::map<std::string, std::string> damaged_;  // why each earlier one is useless, by its index
};

}  // namespace

bool write_copy(const ErrandRun& run, const CopyErrand& task) {
  if (!task.items.front().is_pending) return GenerationWriter(run, task).write();
  const DatasetAccess joined = access_to(run, task.items.front().dataset);
  deliver_by_holders(run, joined, shards_not_in({}, *joined.manifest), {.seconds = task.seconds});
  run.tell("keep_report", Json::object());
  return false;
}

}  // namespace millrace::coordinator
