// Seeded schedules on 24 workers or more in uneven racks, many of which are off at times. No save
// or record goes unless, by what the disks really hold, what stays is as safe.
#include "leader/protection_audit.hpp"
#include "leader/seeds.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::model {
namespace {

class OutageSchedule {
 public:
  explicit OutageSchedule(std::uint64_t seed)
      : world_(kNodesForWideCode + static_cast<Index>(seed % 7), seed) {
    world_.tick_seconds = 0.5;
    world_.longest_commit_seconds = world_.uniform(0, 1);
    const Index racks = 2 + world_.pick(5);
    for (auto& [name, machine] : world_.machines.all) {
      machine.info.rack = fmt::format("rack{}", std::min(world_.pick(racks), world_.pick(racks)));
      nodes_.push_back({name, machine.info.rack});
    }
    listed_ = nodes_;
    reckon_racks();
    world_.run_for(15);
  }

  std::string story() const { return fmt::format("{}", fmt::join(world_.notes, "\n")); }

  void run() {
    Case settings = small_case(1 + world_.pick(2), 1'000'000, 40);
    settings.resources.min_workers = 1;
    settings.output.probes = {{1, 0, 1}};
    job_ = world_.submit(settings);
    world_.run_until([&] { return world_.store.kept.size() >= 3; }, 100);
    world_.watchers.emplace_back([this](bool /*is_shown*/) { watch(); });
    for (Index faults = 3 + world_.pick(5); faults > 0; --faults) {
      fault();
      world_.run_for(world_.uniform(0, 50));
    }
    start_all();
    world_.run_for(30);
    world_.ask("pause", job_);
    world_.run_until(job_, "paused", 100);
    const auto is_at_rest = [&] {
      return progress_of(world_.store, job_)->fallbacks.empty() &&
             world_.status(job_)["protection"]["workers"] == 6 &&
             world_.status(job_)["protection"]["racks"] >= racks_owed();
    };
    world_.run_until(is_at_rest, 200);
  }

 private:
  using Ids = std::set<DatasetId>;

  void reckon_racks() {
    even_racks_ = std::min(even_racks_, racks_for_any_owner(listed_, 0));
    std::vector<NodeName> owners;
    for (const StorageNode& node : listed_) owners.push_back(node.name);
    const auto stretched_to = [&](Index racks) {
      const Stretch stretch{racks, [](const NodeName&) { return 1e9; }};
      return protection_of(place_shards(owners, listed_, {}, 0, stretch), listed_).racks;
    };
    most_racks_ = std::min(most_racks_, kWideCode.parity + 1);
    while (stretched_to(most_racks_) < most_racks_) --most_racks_;
  }

  // Those of even shares, and those that a save has had as far as spare room can give them.
  Index racks_owed() const { return std::max(even_racks_, std::min(most_racks_, racks_had_)); }

  void start_all() {
    for (auto& [name, machine] : world_.machines.all)
      if (!machine.up) world_.machines.start(machine);
  }

  void fault() {
    const Machine& chosen = world_.machine(world_.pick(std::ssize(nodes_)));
    const Index kind = world_.pick(7);
    world_.notes.push_back(fmt::format("{} s: FAULT {} on {}", world_.now, kind, chosen.info.name));
    if (kind == 0) return start_all();
    if (kind == 1) return world_.replace_leader(world_.uniform(0, 4));
    if (kind == 2 && std::ssize(nodes_) - ++drains_ >= kNodesForWideCode) {
      std::erase_if(listed_, [&](const auto& node) { return node.name == chosen.info.name; });
      reckon_racks();
      return world_.send({"admin", true, "drain", chosen.info.name, Json::object()});
    }
    const double share = kind > 4 ? world_.uniform(0, 0.7) : 0;
    for (auto& [name, machine] : world_.machines.all)
      if (&machine == &chosen || (kind == 4 && machine.info.rack == chosen.info.rack) ||
          world_.uniform(0, 1) < share)
        world_.crash(machine);
  }

  // Copies that a repair has replaced count too, and so do those on machines that are off.
  Protection on_disks(const DatasetId& id) const {
    Protection least{std::ssize(nodes_), std::ssize(nodes_)};
    for (const auto& [rank, versions] : shards_.at(id)) {
      Protection most{-1, 0};
      for (const ShardRecord& shard : versions) {
        std::vector<StorageNode> holders;
        for (const auto& [node, copy] : copies_of(id, shard))
          if (const Machine& machine = world_.machines.all.at(node); machine.disk.contains(copy))
            holders.push_back({node, machine.info.rack});
        most = strongest(most, protection_of({&shard.placement, 1}, holders));
      }
      least = weakest(least, most);
    }
    return least;
  }

  // Of the last save, or of the records of one step: by a dataset that has it, or an earlier save.
  Protection safety_of(const DatasetId& item, const Ids& ways) const {
    Protection most{-1, 0};
    for (const DatasetId& way : ways)
      if (way.kind == DatasetKind::save
              ? way == item || way.step < item.step
              : item.kind == way.kind && follows_.at(way) < item.step && item.step <= way.step)
        most = strongest(most, measured_.at(way));
    return most;
  }

  void measure(const Manifest& manifest) {
    if (manifest.id.kind == DatasetKind::records)
      follows_[manifest.id] = recorded_in(manifest).first;
    bool is_new = false;
    for (const ShardRecord& shard : manifest.shards) {
      std::vector<ShardRecord>& versions = shards_[manifest.id][shard.rank];
      if (std::ranges::count(versions, shard) > 0) continue;
      versions.push_back(shard);
      is_new = true;
    }
    if (is_new) measured_[manifest.id] = on_disks(manifest.id);
  }

  void watch() {
    if (std::exchange(batches_, world_.store.batches) == world_.store.batches) return;
    const leader::Progress progress = progress_of(world_.store, job_).value();
    Ids ways = world_.store.kept;
    for (const leader::SavePoint& point : progress.save_points()) ways.insert(point.save.value());
    for (const DatasetId& id : ways) measure(*world_.store.manifest(id));
    racks_had_ = std::max(racks_had_, measured_.at(*progress.save).racks);
    const Ids before = std::exchange(ways_, ways);
    if (before == ways) return;
    Ids items{*progress.save};
    for (const auto& [id, step] : follows_) items.insert(id);
    for (const DatasetId& item : items) {
      const Protection was = safety_of(item, before), is = safety_of(item, ways);
      require(is >= weakest(was, {was.workers, std::max<Index>(racks_owed(), 1)}),
              "at {} s, a deletion took {} from {} to {}", world_.now, item.text(),
              Json(was).dump(), Json(is).dump());
    }
  }

  World world_;
  std::vector<StorageNode> nodes_;
  std::vector<StorageNode> listed_;  // and not drained
  Index even_racks_ = std::numeric_limits<Index>::max();
  Index most_racks_ = even_racks_;
  Index racks_had_ = 0;
  JobId job_;
  Index drains_ = 0;
  Index batches_ = 0;
  Ids ways_;
  std::map<DatasetId, std::map<Rank, std::vector<ShardRecord>>> shards_;  // as ever placed
  std::map<DatasetId, Protection> measured_;
  std::map<DatasetId, Step> follows_;  // of records
};

class OutageSchedules : public testing::TestWithParam<Index> {};

TEST_P(OutageSchedules, NoDeletionLowersTrueProtectionAndAllIsWideInTheEnd) {
  play<OutageSchedule>(GetParam(), 200, [](OutageSchedule& schedule) { schedule.run(); });
}

INSTANTIATE_TEST_SUITE_P(Faults, OutageSchedules, testing::Range<Index>(0, kShards));

}  // namespace
}  // namespace millrace::model
