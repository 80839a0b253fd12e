#include "cluster/leader/dispatch/publication.hpp"

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/dispatch/letters.hpp"
#include "cluster/leader/jobs/recipes.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/protocol/flat.hpp"

namespace millrace::leader {
namespace {

// For each rank, before workers that come and go cause another refresh.
constexpr double kRefreshGapSeconds = 50e-6;
// If more are overdue, it is the leader that is new or behind.
constexpr std::size_t kMostSilent = 32;
constexpr std::array kReleasesOfLaggingP{"0.3.", "0.4.", "0.5."};  // earlier ones left no recipes

template <class T>
std::shared_ptr<const Page> page_of(const T& value) {
  return std::make_shared<const Page>(flatten(value));
}

Digest mixed(Digest sum, std::uint64_t more) {
  sum = (sum ^ more) * 0x9e3779b97f4a7c15;
  return sum ^ (sum >> 29);
}

Case settings_of(const Job& job) {
  const JobRecord& record = *job.durable;
  const AttemptRecord& attempt = *record.attempt;
  Case settings = record.spec->settings;
  if (!record.progress.life.is_live()) return settings;
  if (attempt.shown_with) settings.output = attempt.shown_with->output;
  // The end may have been moved to before the last row shown, which still needs its save.
  TimeSettings& time = settings.time;
  if (attempt.replay_to > record.progress.saved() &&
      time.reached(attempt.replay_to, job.log.at(attempt.replay_to).time)) {
    time.steps = attempt.replay_to;
    time.end_time.reset();
  }
  return settings;
}

std::span<const DatasetId> lost_datasets(const Job& job) {
  const std::optional<RebuildTask>& rebuild = job.durable->spec->rebuild;
  return rebuild ? std::span(rebuild->datasets) : std::span<const DatasetId>();
}

// Whether it is a rebuild of steps that a release up to 0.5.0 computed.
bool repeats_lagging_p(const Cluster& cluster, const Job& job) {
  const Job* const served = job.is_rebuild() ? find(cluster.jobs, job.shown_id()) : nullptr;
  if (served == nullptr) return false;
  const auto stretch = stretch_after(*served, job.durable->attempt->from);
  return stretch && std::ranges::any_of(kReleasesOfLaggingP, [&](std::string_view release) {
           return stretch->recipe->author.arithmetic.build.starts_with(release);
         });
}

std::vector<NodeName> silent_workers(const Cluster& cluster) {
  std::vector<NodeName> silent;
  for (const auto& [name, worker] : cluster.workers) {
    if (!worker.record.down && !is_responsive(cluster, worker)) silent.push_back(name);
    if (silent.size() > kMostSilent) return {};
  }
  return silent;
}

SheetHead head_of(const Cluster& cluster, const Job& job, const std::optional<Manifest>& shared) {
  const auto& [spec, attempt, progress] = *job.durable;
  if (!progress.life.is_live()) return {.id = {job.id, progress.attempt}};
  const auto exists = [&](const DatasetId& id) { return cluster.datasets.contains(id); };
  const bool is_current = spec->revision == attempt->revision;
  SheetHead head{.id = {job.id, progress.attempt},
                 .is_live = true,
                 .directive = common_directive(job),
                 .shown = attempt->replay_to,
                 .on_trial = attempt->shown_by.has_value(),
                 .excused_until = progress.inquiry.excused_until,
                 .needs_new_solver = !progress.inquiry.findings.empty(),
                 .records_lagging_p = repeats_lagging_p(cluster, job),
                 .gap = progress.gap(),
                 .may_begin = is_current && progress.saved() == attempt->from &&
                              attempt->takeovers == 0 && (shared || !beginning(*job.durable)) &&
                              std::ranges::all_of(lost_datasets(job), exists),
                 .may_take_over = is_current,
                 .takeover = takeover_of(*attempt),
                 .resumes = progress.save.has_value()};
  if (head.may_begin && shared) {
    head.directory = addresses_of(cluster, *shared);
    if (job.fruitless <= 1) head.silent = silent_workers(cluster);
  }
  return head;
}

// A successor is told only once it is a member.
const Placement* placement_of(const Job& job, const NodeName& name, Rank rank) {
  return rank.value < std::ssize(job.placements) && job.placements[rank.value].owner == name
             ? &job.placements[rank.value]
             : nullptr;
}

}  // namespace

// Checksums of the workers' entries in a Directory.
class Publication::Addresses {
 public:
  explicit Addresses(const Cluster& cluster) {
    sums_.reserve(cluster.workers.size());
    for (const auto& [name, worker] : cluster.workers)
      if (const auto& [host, port] = worker.info().storage; !worker.record.down)
        sums_[checksum(bytes_of(name))] = checksum(bytes_of(host), port);
  }

  Digest mixed_with(Digest sum, const Placement& placement) const {
    const auto add = [&](const NodeName& node) {
      const Digest name = checksum(bytes_of(node));
      const Digest* const address = find(sums_, name);
      sum = mixed(sum, name ^ (address != nullptr ? *address : 0));
    };
    add(placement.owner);
    std::ranges::for_each(placement.holders, add);
    return mixed(sum, placement.data_fragments);
  }

 private:
  std::unordered_map<Digest, Digest> sums_;
};

const Publication::Posted* Publication::post_of(const Worker& worker) const {
  const Posted* const posted = find(posts_, worker.name());
  return posted != nullptr && posted->boot_id == worker.info().boot_id ? posted : nullptr;
}

bool Publication::refresh(Cluster& cluster, const Job& job) {
  const JobRecord& record = *job.durable;
  Basis basis{record.spec, record.attempt};
  if (record.progress.life.is_live()) {
    const std::optional<DatasetId>& id = beginning(record);
    const Dataset* const dataset = id ? find(cluster.datasets, *id) : nullptr;
    const Directive directive = common_directive(job);
    basis = {record.spec,
             record.attempt,
             dataset ? dataset->durable : nullptr,
             true,
             directive.saved,
             directive.abandoned,
             directive.save_and_stop,
             directive.hurries_saves,
             job.placement_changes};
  }
  const double gap = kRefreshGapSeconds * static_cast<double>(record.attempt->members.size());
  if (basis == basis_ && (!basis.is_live || health_changes_ == cluster.health_changes ||
                          cluster.now < refreshed_at_ + gap))
    return false;
  const Basis before = std::exchange(basis_, std::move(basis));
  health_changes_ = cluster.health_changes;
  refreshed_at_ = cluster.now;

  if (basis_.attempt != before.attempt) {
    std::vector<Address> meshes;
    for (const Member& member : basis_.attempt->members) meshes.push_back(member.mesh);
    pages_.resize(JobSheet::kMeshes);
    std::ranges::move(JobSheet::pages_of(meshes), std::back_inserter(pages_));
  }
  if (basis_.attempt != before.attempt || basis_.spec != before.spec) refresh_task(job);
  // Between attempts the rest stays as it was, for the next will want most of it.
  if (basis_.is_live || !sheet_) refresh_beginning(job);
  if (basis_.is_live) refresh_posts(cluster, job);
  pages_[JobSheet::kHead] = page_of(head_of(cluster, job, shared_part_));
  auto sheet = std::make_shared<const JobSheet>(pages_);
  const bool has_changed = !sheet_ || sheet_->version() != sheet->version();
  sheet_ = std::move(sheet);
  return has_changed;
}

void Publication::refresh_task(const Job& job) {
  const auto& [spec, attempt, progress] = *job.durable;
  SheetTask task{settings_of(job), attempt->layout, spec->conversion};
  if (progress.life.is_live())
    task.shown_sizes =
        spec->rebuild ? spec->rebuild->sizes : sizes_to_repeat(*attempt, progress, job.log);
  if (task.shown_sizes.packed.empty()) task.shown_sizes = {};  // or each attempt's would differ
  auto page = page_of(task);
  if (task_ && page->digest == pages_[JobSheet::kTask]->digest) return;
  task_ = std::move(task);
  pages_[JobSheet::kTask] = std::move(page);
  shared_part_.reset();
}

void Publication::refresh_beginning(const Job& job) {
  if (!basis_.beginning) {
    shared_part_.reset();
  } else {
    const Manifest& whole = basis_.beginning->manifest;
    if (!shared_part_ || shared_part_->id != whole.id ||
        sources_.shards != std::ssize(whole.shards))
      sources_ = find_sources(whole, *task_, job.durable->progress.save.has_value());
    shared_part_ = {whole.id, whole.header};
    for (const Index place : sources_.shared)
      shared_part_->shards.push_back(whole.shards.at(place));
  }
  pages_[JobSheet::kBeginning] = page_of(shared_part_);
}

std::span<const Index> Publication::sources_of(Rank rank) const {
  return shared_part_ ? std::span(sources_.others[rank.value]) : std::span<const Index>();
}

void Publication::refresh_posts(Cluster& cluster, const Job& job) {
  ++refreshes_;
  std::vector<std::pair<const NodeName, Posted>*> seated;  // by rank, as the shards are
  const auto seat = [&](Rank rank, const Member& member) {
    auto& entry = *posts_.try_emplace(member.name).first;
    Posted& posted = entry.second;
    if (std::exchange(posted.refresh, refreshes_) != refreshes_) {
      posted.seats.clear();
      posted.boot_id = member.boot_id;
      seated.push_back(&entry);
    }
    if (posted.boot_id == member.boot_id) posted.seats.emplace_back(rank, &member);
  };
  const AttemptRecord& attempt = *basis_.attempt;
  for (Rank rank; rank.value < std::ssize(attempt.members); ++rank)
    seat(rank, attempt.members[rank.value]);
  if (attempt.takeover)
    for (const auto& [rank, successor] : attempt.takeover->successors) seat(rank, successor);

  const Addresses addresses(cluster);
  for (auto* const entry : seated) {
    auto& [name, posted] = *entry;
    const Digest inputs = inputs_of(job, name, posted, addresses);
    if (std::exchange(posted.inputs, inputs) == inputs) continue;
    const Post post = make_post(cluster, job, name, posted);
    posted.has_first_rank = std::ranges::count(post.seats, Rank(0), &Seat::rank) > 0;
    posted.page = Page(flatten(post));
    posted.page.bytes.shrink_to_fit();
    cluster.to_order.insert(name);
  }
  if (seated.size() == posts_.size()) return;
  std::erase_if(posts_, [&](const auto& entry) {
    if (entry.second.refresh != refreshes_) cluster.to_order.insert(entry.first);
    return entry.second.refresh != refreshes_;
  });
}

Digest Publication::inputs_of(const Job& job, const NodeName& name, const Posted& posted,
                              const Addresses& addresses) const {
  Digest sum = checksum(bytes_of(posted.boot_id));
  const auto add = [&](const DatasetId& id) {
    sum = mixed(mixed(checksum(bytes_of(id.job), sum), id.attempt.value), id.step.value);
    sum = mixed(sum, static_cast<std::uint64_t>(id.kind));
  };
  if (shared_part_) add(shared_part_->id);
  std::ranges::for_each(lost_datasets(job), add);
  for (const auto& [rank, member] : posted.seats) {
    const bool is_successor = member != &basis_.attempt->members[rank.value];
    sum = mixed(mixed(sum, rank.value), 2 * member->joined + Index{is_successor});
    if (const Placement* const placement = placement_of(job, name, rank))
      sum = addresses.mixed_with(sum, *placement);
    for (const Index place : sources_of(rank)) {
      const ShardRecord& shard = basis_.beginning->manifest.shards.at(place);
      sum = addresses.mixed_with(mixed(mixed(sum, shard.rank.value), shard.checksum),
                                 shard.placement);
    }
  }
  return sum;
}

Post Publication::make_post(const Cluster& cluster, const Job& job, const NodeName& name,
                            const Posted& posted) const {
  Post post;
  if (shared_part_) post.beginning = shared_part_->id;
  for (const auto& [rank, member] : posted.seats) {
    Seat& seat = post.seats.emplace_back(
        Seat{rank, member->joined, member != &basis_.attempt->members[rank.value]});
    if (const Placement* const placement = placement_of(job, name, rank))
      seat.placement = *placement;
    add_addresses(cluster, seat.placement, post.directory);
    for (const Index place : sources_of(rank)) {
      const ShardRecord& shard = seat.source.emplace_back(basis_.beginning->manifest.shards[place]);
      if (shard.placement != seat.placement)
        add_addresses(cluster, shard.placement, post.directory);
    }
    for (const DatasetId& id : lost_datasets(job))
      if (const Dataset* const lost = find(cluster.datasets, id))
        if (const ShardRecord* const shard = find_shard(lost->durable->manifest, rank))
          seat.lost_shards.push_back({id, shard->checksum});
  }
  return post;
}

}  // namespace millrace::leader
