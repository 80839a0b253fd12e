// The order of the steps is what keeps a whole generation from harm:
//
// 1. Write a claim, list the folder, and only then confirm that this leader still leads. So the
//    listing has nothing that a later leader wrote. And of two clusters that share the folder, at
//    least one sees the other's claim or index, and leaves the folder to it.
// 2. Remove what unfinished tries have left, since it may be what fills the target.
// 3. Have the missing files written. A file has its name only once it is whole.
// 4. See that they are all there, write the index, and list again. So a copy of this cluster that
//    takes this try for its own either sees the index, or has its claim seen.
// 5. Have the leader record the generation, and remove what no staying generation needs.
//
// Only what the first listing had is ever removed. No later generation can need it, since a job's
// saves only move forward. So a removal is right however late it happens.
//
// A generation that the leader has recorded keeps its files, whatever is found of its index. No
// failed read of an earlier generation prevents a new one. An inherited one keeps them for as long
// as its index is there, unless that is damaged.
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
        access_(run.place.latest().access(run.key)),
        place_(run.place.open(run.key, {run.stop})),
        index_{{},
               task.job,
               task.submitted,
               task.items.front().dataset.step,
               task.edition,
               as_binary(task.records)},
        name_{task.record.begun, index_.step, task.author} {}

  ReadBack write() {
    std::optional<Json> report;
    try {
      report = write_files();
    } catch (const std::runtime_error&) {
      tell_of_damage();
      throw;
    }
    if (!report) return leave_folder();
    const Json taken = run_.tell("keep_report", *report);
    indexes_[name_.text()] = std::move(index_);
    remove(needless_beside(taken.at("staying")));
    return {taken.at("to_read"), taken.at("scrubs")};
  }

 private:
  // Returns the report on it, or nothing if the folder is another's.
  std::optional<Json> write_files() {
    require_mark();
    // It makes the job's folder, but never the target.
    open_target()->write_whole(Path(access_.address).filename() / name_.claim(), {});
    before_ = place_->list();
    run_.leadership.confirm();
    read_earlier_generations();
    if (is_anothers(before_)) return std::nullopt;
    find_inherited_files();
    remove_leftovers();
    if (!before_.contains(kLabel)) write_label();
    const FileSizes written = write_datasets();
    list_lost_output();
    write_rows();
    require_mark();
    const FileSizes after = place_->list();
    run_.leadership.confirm();
    if (is_anothers(after)) return std::nullopt;
    require_files(written, after);
    place_->write_whole(name_.text(), bytes_of(index_.text()));
    read_generation(*place_, name_.text());
    if (is_anothers(place_->list())) return std::nullopt;
    return report_on(after);
  }

  std::unique_ptr<Place> open_target() const {
    return Place::open({access_.address.substr(0, access_.address.rfind('/')), access_.s3},
                       {run_.stop});
  }

  // A generation there shows as well that it is the share, and that only the mark has gone.
  void require_mark() const {
    if (is_in_s3(access_.address)) return;
    const auto target = open_target();
    if (may_have(*target, kTargetsMark)) return;
    const auto is_there = [&](const leader::Generation& each) {
      return may_have(*target, Path(each.place).filename() / each.index);
    };
    if (task_.needs_mark && std::ranges::none_of(task_.record.generations, is_there) &&
        std::ranges::none_of(task_.landmarks, is_there))
      fail(
          "{} has no file {}, so it may not be mounted; if it is, run `millrace cluster keep` with "
          "it again",
          Path(access_.address).parent_path().string(), kTargetsMark);
    mark_target(*target);
  }

  // For a try that makes no generation. The leader must not go on showing those that are useless.
  void tell_of_damage() {
    for (const leader::Generation& each : task_.record.generations) {
      if (const auto index = indexes_.find(each.index); index != indexes_.end())
        note_lack(each.index, index->second, before_);
      if (damaged_.contains(each.index)) tell_of(each.save, "damage", damaged_.at(each.index));
    }
  }

  void tell_of(const DatasetId& id, const char* verdict, const std::string& why) const {
    run_.tell("keep_scrub", {{"place", access_.address}, {"dataset", id}, {verdict, why}});
  }

  void note_lack(const std::string& name, const PackIndex& index, const FileSizes& files) {
    if (auto lack = lack_of(files_of(index.datasets.at(0).manifest), files)) damaged_[name] = *lack;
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
             std::ranges::none_of(record.beginners, [&](const auto& begun) {
               return name->author == begun.first && name->number <= begun.second;
             });
    });
  }

  ReadBack leave_folder() {
    remove({name_.text(), name_.claim()});
    tell_of_damage();
    run_.tell("keep_report", {{"is_taken", true}, {"error", "it is moving to a new folder"}});
    return {};
  }

  void read_earlier_generations() {
    for (const leader::Generation& each : task_.record.generations) {
      if (each.place != access_.address) continue;
      judge(each.index, [&] {
        const PackIndex& index =
            indexes_.emplace(each.index, read_generation(*place_, each.index)).first->second;
        // Any run that was full is the same in every later generation.
        index_.rows = index.rows;
        if (index.step != index_.step) index_.rows.resize(index.step.value / kRowsInARun);
        for (const auto& [name, bytes] : files_of(index))
          if (has_file(before_, name, bytes)) trusted_[name] = bytes;
      });
    }
  }

  // The other cluster may also have written joined records that no index lists yet.
  void find_inherited_files() {
    const auto add_all = [&](std::string_view start, Step step) {
      for (const auto& file : before_)
        if (file.first.starts_with(start) && may_be_needed_at(file.first, step))
          inherited_.insert(file);
    };
    for (const GenerationName& each : generations_in(before_)) {
      if (each.number > task_.record.inherited) continue;
      try {
        inherited_.merge(files_of(read_generation(*place_, each.text())));
        add_all("records-", each.step);
      } catch (const KeptDamage&) {
        continue;
      } catch (const std::runtime_error&) {
        add_all("", each.step);
      }
      inherited_[each.text()] = 0;
    }
  }

  // Notes what `read` finds wrong with the earlier generation that has that index.
  void judge(const std::string& index, const std::function<void()>& read) {
    try {
      read();
    } catch (const KeptDamage& damage) {
      damaged_[index] = damage.what();
    } catch (const std::runtime_error& error) {
      unread_[index] = error.what();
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
    if (task_.seconds == 0) trusted_ = before_;  // its last try ran out of time
    std::erase_if(trusted_,
                  [&](const auto& file) { return before_.contains(file.first + kDoubtMark); });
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
    const FileSizes& trusted = task_.unsound.contains(item.dataset) ? none : trusted_;
    if (!item.is_unreadable)
      deliver_by_holders(run_, access, shards_not_in(trusted, *access.manifest),
                         {.seconds = task_.seconds});
    return PackedDataset::of(*access.manifest, item.is_snapshot);
  }

  // The earlier generations may have the only manifests of it that are left.
  void list_lost_output() {
    for (const DatasetId& id : task_.lost) {
      const PackedDataset* known = nullptr;
      for (const auto& [name, earlier] : indexes_)
        for (const PackedDataset& dataset : earlier.datasets)
          if (dataset.manifest.id == id) known = &dataset;
      const auto is_later = [&](const PackedDataset& other) {
        return std::pair(other.manifest.id.kind, other.manifest.id.step) >
               std::pair(id.kind, id.step);
      };
      std::vector<PackedDataset>& all = index_.datasets;
      if (known == nullptr)
        index_.lost.push_back(id);
      else if (known->is_snapshot || id.kind == DatasetKind::records)
        all.insert(std::find_if(all.begin() + 1, all.end(), is_later), *known);
    }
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
      require_packed(packed, rows);
      for (const std::string& name : kept_names(run)) place_->write_whole(name, packed);
      if (!mend(run)) fail("its rows do not read back as they were written");
    });
    for (const auto& [name, earlier] : indexes_)
      judge(name, [&, &rows = earlier.rows] {
        if (!rows.empty() && !mend(rows.back())) read_rows(*place_, rows.back());
      });
  }

  // An earlier generation is given up only for its own index, save or rows, and never for output.
  Json report_on(const FileSizes& after) {
    std::string mended;
    for (const auto& [name, index] : indexes_) {
      note_lack(name, index, after);
      FileSizes there = files_of(index);
      std::erase_if(there, [&](auto& file) { return !has_file(after, file.first, file.second); });
      mended = lack_of(there, before_).value_or(mended);
    }
    std::vector<DatasetId> absent;
    for (const auto& [manifest, is_snapshot] : index_.datasets)
      if (!manifest.shards.empty() &&
          shards_not_in(after, manifest).size() == manifest.shards.size())
        absent.push_back(manifest.id);
    return {{"index", name_.text()},
            {"absent", absent},
            {"lacks_output", lack_of(files_of(index_), after) || !index_.lost.empty()},
            {"unread", unread_},
            {"damaged", damaged_},
            {"mended", mended}};
  }

  std::vector<std::string> needless_beside(const std::vector<std::string>& staying) const {
    FileSizes needed = inherited_;
    for (const std::string& name : staying) {
      needed[name] = 0;
      if (indexes_.contains(name)) needed.merge(files_of(indexes_.at(name)));
    }
    std::set<std::string> live;
    for (const CopyErrand::Item& item : task_.items) live.insert(kept_folder(item.dataset));
    for (const DatasetId& id : task_.lost) live.insert(kept_folder(id));
    std::optional<Step> unlisted;  // of the latest that stays, and whose files are not known
    for (const leader::Generation& each : task_.record.generations)
      if (needed.contains(each.index) && !indexes_.contains(each.index)) unlisted = each.save.step;
    std::vector<std::string> names;
    for (const auto& [name, bytes] : before_)
      if (!needed.contains(name) && is_kept_name(name) &&
          !(unlisted && may_be_needed_at(name, *unlisted)) &&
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
      const auto place = run_.place.open(run_.key, {run_.term_end});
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
  // Those of them that a generation has. What an unfinished try left may never have been read back.
  FileSizes trusted_;
  FileSizes inherited_;
  std::map<std::string, PackIndex> indexes_;    // of the committed generations that can be read
  std::map<std::string, std::string> damaged_;  // why each earlier one is useless, by its index
  std::map<std::string, std::string> unread_;   // or could not be checked
};

}  // namespace

ReadBack write_copy(const ErrandRun& run, const CopyErrand& task) {
  if (!task.items.front().is_pending) return GenerationWriter(run, task).write();
  const DatasetAccess joined = access_to(run, task.items.front().dataset);
  deliver_by_holders(run, joined, shards_not_in({}, *joined.manifest), {.seconds = task.seconds});
  run.tell("keep_report", Json::object());
  return {};
}

}  // namespace millrace::coordinator
