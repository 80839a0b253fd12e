#include "leader/output_oracle.hpp"

#include "leader/protection_audit.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::model {
namespace {

// The leader may not yet know of a disk that has been lost since.
constexpr double kNoticeSeconds = 20;

}  // namespace

OutputOracle::OutputOracle(World& world, const DiskOracle& disks, JobId job)
    : world_(world), disks_(disks), job_(std::move(job)) {
  world.watchers.emplace_back([this](bool /*is_shown*/) { watch(); });
}

void OutputOracle::note_named_copies(const Manifest& manifest) {
  Index least = 3;
  for (const ShardRecord& shard : manifest.shards)
    least = std::min(least, std::ssize(nodes_of(shard.placement)) -
                                std::max<Index>(shard.placement.data_fragments, 1));
  named_[manifest.id] = std::max(named_[manifest.id], least);
}

void OutputOracle::remember(const Manifest& manifest, bool is_output) {
  const DatasetId& id = manifest.id;
  if (!manifests_.try_emplace(id, manifest).second) return;
  const Bytes& field = manifest.header.scalars.at("field");
  require(fields_.try_emplace(id.step, field).first->second == field, "{} has other bits",
          id.text());
  if (id.kind == DatasetKind::save) {
    if (is_output) snapshots_.insert(id.step);
    return;
  }
  const auto [after, probe] = recorded_in(manifest);
  for (Step step = after + 1; step <= id.step; ++step)
    require(probes_.try_emplace(step, probe).first->second == probe,
            "{} has another probe at step {}", id.text(), step);
}

std::map<OutputOracle::Item, Index> OutputOracle::safety_by(const Ways& ways, Step saved,
                                                            bool only_as_named) const {
  std::map<Item, Index> safety{{{DatasetKind::save, saved}, -1}};
  for (const Step step : snapshots_) safety[{DatasetKind::save, step}] = -1;
  for (const auto& [step, probe] : probes_) safety[{DatasetKind::records, step}] = -1;
  const auto add = [&](const std::optional<DatasetId>& id, const auto& leads_to) {
    Index losses = id ? disks_.of_any_copies(manifests_.at(*id)).workers : 3;
    if (id && only_as_named) losses = std::min(losses, named_.at(*id));
    for (auto& [item, most] : safety)
      if (leads_to(item.first, item.second)) most = std::max(most, losses);
  };
  for (const std::optional<DatasetId>& id : ways.saves)
    add(id, [&](DatasetKind kind, Step step) {
      return !id || step > id->step || (step == id->step && kind == DatasetKind::save);
    });
  for (const DatasetId& id : ways.output) {
    const Step after =
        id.kind == DatasetKind::records ? recorded_in(manifests_.at(id)).first : id.step - 1;
    add(id, [&](DatasetKind kind, Step step) {
      return kind == id.kind && after < step && step <= id.step;
    });
  }
  return safety;
}

void OutputOracle::watch() {
  const Store& store = world_.store;
  if (std::exchange(batches_, store.batches) == store.batches) return;
  const std::optional<leader::Progress> progress = progress_of(store, job_);
  if (!progress) return;
  Ways ways;
  for (const leader::SavePoint& point : progress->save_points()) ways.saves.push_back(point.save);
  for (const auto& [key, manifest] : store.manifests) {
    if (manifest.id.job != job_) continue;
    const bool is_output = store.kept.contains(manifest.id);
    remember(manifest, is_output);
    if (is_output) ways.output.push_back(manifest.id);
  }
  if (const Ways before = std::exchange(ways_, ways); before != ways)
    check_what_is_left(before, progress->saved());
  // Only now, since a repair in this batch may have ended after a way had been let go.
  for (const auto& [key, manifest] : store.manifests)
    if (manifest.id.job == job_) note_named_copies(manifest);
}

void OutputOracle::check_what_is_left(const Ways& before, Step saved) const {
  const Index unnoticed = disks_.disks_lost_within(kNoticeSeconds);
  const std::map<Item, Index> left = safety_by(ways_, saved, false);
  for (const auto& [item, losses] : safety_by(before, saved, true))
    require(left.at(item) + unnoticed >= losses,
            "at {} s, job {} let go of its safest way to {}, which survived {} losses and not {}",
            world_.now, job_, DatasetId{job_, Attempt(), item.second, item.first}.text(), losses,
            left.at(item));
}

void OutputOracle::check_listing(const Json& held) const {
  const Step saved = held.at("save").get<DatasetId>().step;
  std::vector<Step> snapshots;
  for (const DatasetId id : held.at("snapshots")) snapshots.push_back(id.step);
  std::ranges::sort(snapshots);
  require(snapshots == std::vector(snapshots_.begin(), snapshots_.upper_bound(saved)),
          "the export has the snapshots {}", Json(snapshots).dump());
  std::vector<DatasetId> records = held.at("records");
  std::ranges::sort(records, {}, &DatasetId::step);
  Step reached;
  for (const DatasetId& id : records)
    require(recorded_in(manifests_.at(id)).first == std::exchange(reached, id.step),
            "{} does not join on", id.text());
  require(reached == saved, "the export's records end at step {}", reached);
}

void OutputOracle::check_export(const Json& held) const {
  check_listing(held);
  std::vector<DatasetId> ids{held.at("save")};
  require(ids[0].step == fields_.rbegin()->first, "the export has the older {}", ids[0].text());
  for (const char* list : {"snapshots", "records"})
    for (const DatasetId id : held.at(list)) ids.push_back(id);
  for (const DatasetId& id : ids) {
    const Manifest* const manifest = world_.store.manifest(id);
    require(manifest != nullptr && world_.machines.exists(*manifest), "{} is lost", id.text());
  }
}

}  // namespace millrace::model
