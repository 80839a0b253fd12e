// The order of the steps is what keeps a whole generation from harm:
//
// 1. List the folder, and only then confirm that this leader still leads. So the listing has
// nothing
//    that a later leader wrote.
// 2. Have the missing files written. A file has its name only once it is whole.
// 3. See that they are all there, and write the index.
// 4. List again. Of two clusters that share the folder, at least one now sees the other's index,
//    and leaves the folder to it.
// 5. Have the leader record the generation, and remove what the first listing had and no staying
//    generation needs. No later one can need it either, since a job's saves only move forward. So
//    the removal is right however late it happens.
#include "base/lanes.hpp"
#include "case/packed_rows.hpp"
#include "cluster/coordinator/kept/errand_run.hpp"
#include "files/pack/kept_pack.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::coordinator {
namespace {

using leader::CopyErrand;

constexpr Index kRowsInARun = 2048;
constexpr Index kLanes = 4;

// The owner comes first. Any holder can stand in for it, by reading the others' fragments.
Trip trip_for(const DatasetAccess& access, const ShardRecord& shard, Index failures) {
  Trip trip{.delivery = {.shard = {access.manifest->id, shard}}};
  std::vector<NodeName> up = nodes_of(shard.placement);
  std::erase_if(up, [&](const NodeName& node) { return !access.directory.contains(node); });
  if (up.empty())
    fail("no worker with shard {} of {} is up", shard.rank, access.manifest->id.text());
  for (const NodeName& node : up) trip.delivery.shard.directory[node] = access.directory.at(node);
  trip.worker = up[failures % std::ssize(up)];
  return trip;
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
        name_(GenerationName{task.record.begun, index_.step, task.author}.text()) {}

  void write() {
    write_label();
    before_ = place_->list();
    run_.leadership.confirm();
    if (has_foreign_index(before_)) return leave_folder();
    check_earlier_generations();
    write_datasets();
    write_rows();
    require_files(index_, place_->list());
    run_.leadership.confirm();
    place_->write_whole(name_, bytes_of(index_.text()));
    if (has_foreign_index(place_->list())) {
      place_->remove(name_);
      return leave_folder();
    }
    const Json taken = run_.tell(
        "keep_report", {{"index", name_}, {"lacks_output", lacks_output_}, {"damaged", damaged_}});
    remove_all_but(taken.at("staying"));
  }

 private:
  // It makes the job's folder, but never the target, which may be a share that is not mounted.
  void write_label() const {
    const std::size_t slash = access_.address.rfind('/');
    Place::open({access_.address.substr(0, slash), access_.s3}, {run_.stop})
        ->write_whole(
            access_.address.substr(slash + 1) + "/README.txt",
            bytes_of(fmt::format("millrace keeps job {} of {} here. To go on with it in any "
                                 "cluster, give this folder to `millrace unpack`.\n",
                                 task_.job, task_.user)));
  }

  // A copy of this cluster writes such an index, and so did this one before it was restored from a
  // backup.
  bool has_foreign_index(const FileSizes& files) const {
    const leader::KeptRecord& record = task_.record;
    const Index last = record.generations.empty() ? 0 : record.generations.back().number;
    return std::ranges::any_of(generations_in(files), [&](const GenerationName& each) {
      return each.number > last &&
             (each.number > record.begun || std::ranges::count(record.authors, each.author) == 0);
    });
  }

  void leave_folder() const {
    run_.tell("keep_report", {{"is_taken", true}, {"error", "it is moving to a new folder"}});
  }

  void check_earlier_generations() {
    for (const leader::Generation& each : task_.record.generations) {
      if (each.place != access_.address) continue;
      try {
        const PackIndex index = read_generation(*place_, each.index);
        require_files(index, before_);
        earlier_[each.index] = files_of(index);
        // Any run that was full is the same in every later generation.
        index_.rows = index.rows;
        index_.rows.resize(index.step.value / kRowsInARun);
      } catch (const KeptDamage& damage) {
        damaged_[each.index] = damage.what();
      }
    }
  }

  void write_datasets() {
    std::vector<std::optional<PackedDataset>> written(task_.items.size());
    const auto write_one = [&](Index number) {
      written[number] = write_dataset(task_.items[number]);
    };
    // Saves go one at a time, so that each worker keeps to its pace.
    const Index saves = std::ranges::count(task_.items, DatasetKind::save,
                                           [](const auto& item) { return item.dataset.kind; });
    for_each_in_lanes(0, saves, 1, write_one);
    for_each_in_lanes(saves, std::ssize(written), kLanes, write_one);
    if (task_.items.back().is_pending) written.pop_back();
    for (std::optional<PackedDataset>& dataset : written)
      if (dataset) index_.datasets.push_back(std::move(*dataset));
    lacks_output_ = index_.datasets.size() < written.size();
  }

  // Nothing for output that neither the cluster nor the place has whole.
  std::optional<PackedDataset> write_dataset(const CopyErrand::Item& item) const {
    const auto access =
        run_.leadership.view([&](const Leader& leader) { return leader.dataset(item.dataset); });
    if (!access) fail("{} has been deleted", item.dataset.text());
    std::vector<const ShardRecord*> missing;
    for (const ShardRecord& shard : access->manifest->shards)
      if (task_.unsound.contains(item.dataset) ||
          !has_file(before_, kept_name(Copy::whole(item.dataset, shard)), shard.bytes))
        missing.push_back(&shard);
    if (item.is_unreadable && !missing.empty()) return std::nullopt;
    deliver_all(run_, std::ssize(missing), [&](Index number, Index failures) {
      Trip trip = trip_for(*access, *missing[number], failures);
      trip.delivery.place = run_.errand.place;
      trip.delivery.seconds = task_.seconds;
      return trip;
    });
    return PackedDataset::of(*access->manifest, item.is_snapshot);
  }

  bool is_sound(const PackedRows& run) const {
    try {
      read_rows(*place_, run);
      return true;
    } catch (const KeptDamage&) {
      return false;
    }
  }

  // Every generation needs all the earlier rows, and they are small, so they are read back.
  void write_rows() {
    index_.rows.erase(std::ranges::find_if(index_.rows, [&](auto& run) { return !is_sound(run); }),
                      index_.rows.end());
    for (Step first(std::ssize(index_.rows) * kRowsInARun + 1); first <= index_.step;
         first = first + kRowsInARun) {
      const Step last = std::min(first + (kRowsInARun - 1), index_.step);
      const std::vector<Row> rows = run_.leadership.rows().read(task_.job, first, last);
      if (std::ssize(rows) != last - first + 1) fail("its rows have been deleted");
      const Bytes packed = pack_rows(rows);
      const PackedRows run{std::ssize(packed), checksum(packed)};
      place_->write_whole(kept_name(run), packed);
      index_.rows.push_back(run);
    }
  }

  // The errand has ended, so only the term's end may stop this. Indexes go before their files.
  void remove_all_but(const std::vector<std::string>& staying) {
    FileSizes needed = files_of(index_);
    for (const std::string& name : staying) {
      needed[name] = 0;
      needed.merge(earlier_[name]);
    }
    std::set<std::string> live;
    for (const CopyErrand::Item& item : task_.items) live.insert(kept_folder(item.dataset));
    std::array<std::vector<std::string>, 2> turns;
    for (const auto& [name, bytes] : before_)
      if (!needed.contains(name) && is_kept_name(name) &&
          (is_partial_path(name) || !live.contains(name.substr(0, name.find('/') + 1))))
        turns[GenerationName::parse(name) ? 0 : 1].push_back(name);
    const auto place = Place::open(access_, {run_.term_end});
    for (const std::vector<std::string>& names : turns)
      for_each_in_lanes(0, std::ssize(names), kLanes, [&](Index at) { place->remove(names[at]); });
  }

  const ErrandRun& run_;
  const CopyErrand& task_;
  PlaceAccess access_;
  std::unique_ptr<Place> place_;
  PackIndex index_;
  std::string name_;
  bool lacks_output_ = false;
  FileSizes before_;
  std::map<std::string, FileSizes> earlier_;    // the files of each sound generation, by index
  std::map<std::string, std::string> damaged_;  // what is wrong with each other one
};

}  // namespace

void write_generation(const ErrandRun& run, const CopyErrand& task) {
  GenerationWriter(run, task).write();
}

}  // namespace millrace::coordinator
