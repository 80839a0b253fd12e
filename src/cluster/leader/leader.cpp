#include "cluster/leader/leader.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/fallback.hpp"
#include "cluster/leader/data/joins.hpp"
#include "cluster/leader/data/leftovers.hpp"
#include "cluster/leader/data/removal.hpp"
#include "cluster/leader/data/repair.hpp"
#include "cluster/leader/data/room.hpp"
#include "cluster/leader/data/save_places.hpp"
#include "cluster/leader/data/shares.hpp"
#include "cluster/leader/data/strays.hpp"
#include "cluster/leader/dispatch/dispatcher.hpp"
#include "cluster/leader/jobs/announcements.hpp"
#include "cluster/leader/jobs/save_interval.hpp"
#include "cluster/leader/jobs/timekeeping.hpp"
#include "cluster/leader/kept/copying.hpp"
#include "cluster/leader/kept/errands.hpp"
#include "cluster/leader/machines/breakdown.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/drain_causes.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/queue/schedule.hpp"
#include "cluster/leader/queue/usage.hpp"
#include "cluster/leader/rebuilds/rebuild.hpp"
#include "cluster/leader/rebuilds/rejoining.hpp"
#include "cluster/leader/requests/once.hpp"
#include "cluster/leader/requests/requests.hpp"
#include "cluster/leader/requests/transfers.hpp"
#include "cluster/leader/requests/uploads.hpp"
#include "cluster/leader/requests/views.hpp"
#include "cluster/leader/requests/worker_views.hpp"
#include "cluster/leader/runs/failures.hpp"
#include "cluster/leader/runs/quiet_members.hpp"
#include "cluster/leader/runs/rows.hpp"
#include "cluster/leader/runs/saves.hpp"
#include "cluster/leader/runs/takeover.hpp"
#include "cluster/leader/store.hpp"
#include "cluster/protocol/flat.hpp"

namespace millrace::leader {

namespace {

// A longer gap between calls means that the leader itself was frozen, which is nobody's silence.
constexpr double kLongestGapSeconds = 1;
constexpr double kLeastClockJumpSeconds = 0.5;
constexpr double kRoundSeconds = 1;
constexpr double kScheduleGapSeconds = 25e-6;  // for each worker and job
constexpr double kSurveyGapSeconds = 50e-6;    // for each worker
constexpr double kStorageGapSeconds = 125e-6;  // for each worker
constexpr double kLedgerSeconds = 2;

void take_report(Cluster& cluster, const Worker& worker, const AttemptReport& report) {
  Job* const job = job_of(cluster, worker);
  if (job == nullptr || !worker.claim->ranks.contains(report.rank))
    return take_successor_report(cluster, worker, report);
  if (report.id != worker.claim->id || report.joined != job->members()[report.rank.value].joined)
    return;
  if (!job->run->first_row_at)
    job->run->launched_at = std::max(job->run->launched_at, cluster.now - report.seconds);
  if (report.status.damage.size() != job->run->statuses[report.rank.value].damage.size())
    take_damage(cluster, report.status.damage);
  if (report.rank == Rank(0) && report.status.seconds_per_step > 0)
    job->seconds_per_step = report.status.seconds_per_step;
  if (report.rank == Rank(0)) charge_up_to(cluster, *job, report.seconds);
  take_quiet_peers(*job, report);
  // No row or shard that comes with an alarm is trusted.
  if (report.status.alarm) return take_status(cluster, *job, report.rank, report.status);
  if (report.rank == Rank(0)) take_rows(cluster, *job, report.rows);
  if (job->run) take_save_report(cluster, *job, report);
  commit_ready_save(cluster, *job);
  if (job->run) take_status(cluster, *job, report.rank, report.status);
  if (job->run) check_takeover_of(cluster, *job, report.status);
}

void note_use(Cluster& cluster, Worker& worker) {
  const bool idle = !worker.claim && !worker.running && !is_in_takeover(cluster, worker);
  if (idle && !worker.idle) note_idle(cluster, worker);
  worker.idle = idle;
  if (worker.claim || is_in_takeover(cluster, worker)) worker.in_use_at = cluster.now;
}

// All else is as in the worker's last heartbeat.
void take_lease(Cluster& cluster, Worker& worker, const Lease& lease) {
  worker.heard_at = cluster.now;
  take_disk_report(cluster, worker,
                   {.free_disk_bytes = lease.free_disk_bytes,
                    .stored_disk_bytes = lease.stored_disk_bytes,
                    .is_unwritable = worker.is_unwritable,
                    .is_hung = worker.is_hung,
                    .floor = lease.floor});
  note_use(cluster, worker);
  Job* const job = job_of(cluster, worker);
  if (job == nullptr || worker.running != worker.claim->id) return;
  for (const RankFigures& figures : lease.ranks) {
    if (!worker.claim->ranks.contains(figures.rank)) continue;
    SolverStatus& status = job->run->statuses[figures.rank.value];
    note_step(cluster, *job->run, status, figures.step);
    figures.apply_to(status);
  }
}

}  // namespace

struct Leader::State {
  enum class Hearing { answered, ignored, lacks_inventory };
  struct PendingReply {
    Index request_id;
    Index touches;  // that must be durable first
    Answer answer;
  };

  explicit State(Index branches) : dispatcher(cluster, branches) {}

  Cluster cluster;
  Dispatcher dispatcher;
  Timeline timeline{cluster};
  BatchWriter writer{cluster, timeline};
  Repairer repairer{cluster};
  std::deque<PendingReply> replies;
  decltype(Output::replies) objections;  // to `accept-loss`, which rest on no record
  std::set<NodeName> stopped_while_behind;
  double unix_offset = 0;
  double stretch = 1;
  double called_at = 0;
  double charged_at = 0;
  double round_at = 0;
  double counted_at = 0;
  double survey_at = 0;
  double storage_at = 0;
  double schedule_at = 0;
  double ledger_at = 0;

  void take_heartbeat(Heartbeat heartbeat);
  Hearing hear_in_full(const Report& report, const NodeName& route);
  void hear_by_relay(const Report& report);

  void advance(double now) {
    if (now <= called_at) return;
    if (!timeline.stands_still())
      cluster.now += std::min(now - called_at, kLongestGapSeconds) / stretch;
    cluster.date = unix_offset + now;
    called_at = now;
  }

  void take_stop(const NodeName& name) {
    Worker* const worker = find(cluster.workers, name);
    if (worker == nullptr) return;
    mark_down(cluster, *worker, "its process ended");
    lose_member(cluster, *worker, worker->note);
  }

  // At every tick on a small cluster.
  void survey_workers() {
    survey_at = cluster.now + kSurveyGapSeconds * static_cast<double>(cluster.workers.size());
    for (const Worker* worker : find_silent_workers(cluster))
      lose_member(cluster, *worker, worker->note);
    if (cluster.now >= storage_at) choose_storage();
  }

  void choose_storage() {
    storage_at = cluster.now + kStorageGapSeconds * static_cast<double>(cluster.workers.size());
    update_storage(cluster);
  }

  // What need not happen at every tick.
  void run_round() {
    round_at = cluster.now + kRoundSeconds;
    const double seconds = cluster.now - std::exchange(counted_at, cluster.now);
    cluster.reschedule = true;
    for (auto& [id, job] : cluster.jobs) {
      count_time(job, seconds);
      if (job.run) choose_pace_of_saves(cluster, job);
      if (job.run) measure_speeds(cluster, job);
      if (job.run) tell_pause(cluster, job);
    }
    for (Job* const job : users_jobs(cluster)) tend_fallbacks(cluster, *job);
    tend_rebuilds(cluster);
    for (auto& [id, job] : cluster.jobs)
      if (job.is_rebuild() && !job.deleted) tend_rejoining(cluster, job);
    tend_joins(cluster);
    tend_errands(cluster);
    tend_leftovers(cluster);
    for (auto& [id, job] : cluster.jobs)
      if (job.events_due <= cluster.now) cluster.touch(id);
    tend_uploads(cluster);
    expire_transfers(cluster);
    forget_dead_workers(cluster);
    if (cluster.now >= cluster.roster_due) cluster.touch(Singleton::roster);
    if (cluster.now >= ledger_at && std::exchange(cluster.usage_unwritten, false)) {
      ledger_at = cluster.now + kLedgerSeconds;
      cluster.touch(Singleton::ledger);
    }
  }

  // At once on a small cluster, where waiting for a tick would be felt.
  void schedule_if_due() {
    if (!cluster.reschedule || cluster.now < schedule_at) return;
    schedule_at = cluster.now + kScheduleGapSeconds * static_cast<double>(cluster.workers.size() +
                                                                          cluster.jobs.size());
    choose_storage();
    schedule(cluster);
  }

  // A late try must not accept a loss that has come to light since the first.
  Reply accept_loss(const Request& request) {
    TakenOrders& taken = cluster.ledger.acceptances;
    const auto mark = mark_of(request);
    if (has_mark(taken.done, mark) || has_mark(taken.refused, mark)) {
      if (timeline.is_behind() || timeline.lacks_witnesses())
        return {400, {{"error", "this request has been tried before; make it anew"}}};
      return {200, {{"accepted", has_mark(taken.done, mark)}}};
    }
    if (timeline.is_behind()) doubt_every_disk(cluster);
    const bool accepted = timeline.accept_loss();
    for (const NodeName& name : std::exchange(stopped_while_behind, {})) take_stop(name);
    add_mark(accepted ? taken.done : taken.refused, mark);
    if (mark) cluster.touch(Singleton::ledger);
    return {200, {{"accepted", accepted}}};
  }

  // Instead of any decision, while it is behind.
  Output refuse_all() {
    Output output{.notes = std::exchange(cluster.notes, {})};
    for (const PendingReply& reply : std::exchange(replies, {}))
      output.replies.emplace_back(
          reply.request_id, Reply{503, {{"error", timeline.complaint()}, {"in_doubt", true}}});
    return output;
  }
};

Leader::Leader(Index term, const StoredState& stored, const MachineFigures& machine, double now,
               double unix_offset, Records records, Index branches)
    : state_(std::make_unique<State>(branches)) {
  Cluster& cluster = state_->cluster;
  cluster.term = term;
  cluster.machine = machine;
  cluster.date = unix_offset + now;
  cluster.author = static_cast<Index>(1e6 * cluster.date);
  state_->unix_offset = unix_offset;
  state_->called_at = now;
  load(cluster, stored);
  state_->timeline.load(stored, records);
  doubt_places(cluster, records);
  state_->repairer.on_tick();
}

Leader::~Leader() = default;

void Leader::State::take_heartbeat(Heartbeat heartbeat) {
  const WorkerInfo& info = heartbeat.info;
  if (Worker* const known = find(cluster.workers, info.name)) {
    const WorkerInfo& before = known->info();
    const bool has_new_disk = !before.disk_id.empty() && before.disk_id != info.disk_id;
    if (has_new_disk || before.boot_id != info.boot_id) on_restart(cluster, *known, has_new_disk);
    if (known->record.down || known->info().boot_id != info.boot_id) retry_soon(cluster);
  }
  Worker& worker = greet(cluster, info);
  if (const Job* job = job_of(cluster, worker);
      job != nullptr && job->members()[worker.claim->ranks.begin()->value].boot_id != info.boot_id)
    lose_member(cluster, worker, "it restarted");

  worker.rights_era = heartbeat.era;
  take_disk_report(cluster, worker, heartbeat);
  take_notice(cluster, worker, heartbeat.leaving);
  worker.running.reset();
  worker.reported.clear();
  for (const AttemptReport& report : heartbeat.ranks) {
    worker.running = report.id;
    worker.reported.emplace(report.rank, report.joined);
  }
  note_use(cluster, worker);

  if (heartbeat.pace > 0) take_probe(cluster, worker, heartbeat.sound_pace / *heartbeat.pace);
  for (const AttemptReport& report : heartbeat.ranks) take_report(cluster, worker, report);
  if (heartbeat.term == cluster.term)
    for (const RepairReport& report : heartbeat.repairs)
      if (!take_join_report(cluster, worker, report)) repairer.take_report(worker, report);
  take_losses(cluster, worker, heartbeat.losses);
  take_listings(cluster, worker, heartbeat.listings);
  if (heartbeat.inventory) take_inventory(cluster, worker, std::move(*heartbeat.inventory));
}

// Only on its own link, or in its introduction, can a worker join, return or testify.
Leader::State::Hearing Leader::State::hear_in_full(const Report& report, const NodeName& route) {
  const bool is_direct = route == report.worker;
  auto heartbeat = unflatten<Heartbeat>(report.body);
  const WorkerInfo& info = heartbeat.info;
  const Timeline::Standing standing = timeline.hear(heartbeat);
  if (namesake_of(cluster, info) != nullptr) return Hearing::ignored;
  stopped_while_behind.erase(info.name);
  if (timeline.is_behind()) return Hearing::ignored;
  if (!is_direct && (standing != Timeline::Standing::current || !heartbeat.inventory))
    return Hearing::ignored;
  if (standing == Timeline::Standing::abandoned) {
    if (!heartbeat.inventory) return Hearing::lacks_inventory;
    std::optional<Errands> errands = timeline.recall(*heartbeat.inventory);
    if (!errands) return Hearing::ignored;
    excuse_missing(cluster, info.name, *heartbeat.inventory);
    dispatcher.recall(report, std::move(*errands));
    return Hearing::answered;
  }
  if (heartbeat.term > cluster.term || info.name.empty() || dispatcher.is_overtaken(report))
    return Hearing::ignored;
  take_heartbeat(std::move(heartbeat));
  is_direct ? dispatcher.note_direct(report) : dispatcher.note_introduced(report, route);
  return Hearing::answered;
}

void Leader::State::hear_by_relay(const Report& report) {
  if (report.is_lease)
    take_lease(cluster, cluster.workers.at(report.worker), unflatten<Lease>(report.body));
  else
    take_heartbeat(unflatten<Heartbeat>(report.body));
}

bool Leader::on_summary(double now, const Summary& summary) {
  State& state = *state_;
  state.advance(now);
  const Report* const own = summary.own_report();
  const State::Hearing hearing =
      own ? state.hear_in_full(*own, summary.sender) : State::Hearing::answered;
  if (state.timeline.is_behind()) state.dispatcher.forget_all();
  if (hearing != State::Hearing::answered) return hearing == State::Hearing::ignored;
  if (!state.dispatcher.hear(summary)) return true;
  for (const Report& report : summary.reports) {
    if (report.worker == summary.sender) continue;
    if (!state.dispatcher.is_introduction(report, summary)) {
      if (!state.timeline.is_behind() && state.dispatcher.note_relayed(report, summary.sender))
        state.hear_by_relay(report);
    } else if (state.hear_in_full(report, summary.sender) != State::Hearing::answered) {
      state.dispatcher.summon(report, summary.sender);
    }
  }
  if (state.timeline.is_behind()) state.dispatcher.forget_all();
  return true;
}

void Leader::on_link_closed(double now, const NodeName& name) {
  state_->advance(now);
  if (state_->timeline.is_behind())
    state_->stopped_while_behind.insert(name);
  else
    state_->take_stop(name);
}

void Leader::on_request(double now, Index request_id, const Request& request) {
  state_->advance(now);
  if (request.action == "upload" || request.action == "unpack" || request.action == "slab_place")
    update_storage(state_->cluster);
  Answer answer;
  if (request.action == "accept-loss") {
    if (const auto objection =
            state_->timeline.objection(request.body.value("delete_saves", false)))
      return state_->objections.push_back({request_id, {400, {{"error", *objection}}}});
    answer = [reply = state_->accept_loss(request)] { return reply; };
  } else if (state_->timeline.is_behind()) {
    answer = [reply = Reply{503, {{"error", state_->timeline.complaint()}}}] { return reply; };
  } else if (is_about_kept_copies(request)) {
    answer = handle(state_->cluster, request, take_kept_request);
  } else {
    answer = handle(state_->cluster, request);
  }
  state_->replies.push_back({request_id, state_->cluster.touches, std::move(answer)});
}

void Leader::on_committed(double now) {
  state_->advance(now);
  state_->writer.on_committed();
  state_->repairer.on_committed();
  collect_garbage(state_->cluster);
}

// Steady dates go on as if it had not been set.
void Leader::set_unix_offset(double unix_offset) {
  const double jump = unix_offset - state_->unix_offset;
  if (std::abs(jump) < kLeastClockJumpSeconds) return;
  state_->unix_offset = unix_offset;
  state_->cluster.date += jump;
  state_->cluster.clock_lag -= jump;
}

void Leader::set_backlog(double seconds) {
  state_->stretch = std::max(seconds / kOverrunSeconds, 1.0);
}

void Leader::on_tick(double now) {
  state_->advance(now);
  if (state_->timeline.is_behind()) return;
  Cluster& cluster = state_->cluster;
  charge_usage(cluster, cluster.now - std::exchange(state_->charged_at, cluster.now));
  if (cluster.now >= state_->survey_at) state_->survey_workers();
  for (auto& [id, job] : cluster.jobs) {
    if (job.run) watch_takeover(cluster, job);
    if (job.run) watch_attempt(cluster, job);
    if (job.run) watch_saves(cluster, job);
    if (job.run) place_saves(cluster, job);
  }
  state_->timeline.give_up_archived();
  if (cluster.now >= state_->round_at) state_->run_round();
  state_->schedule_if_due();
  collect_garbage(cluster);
  state_->repairer.on_tick();
}

Leader::Output Leader::take_output(double now) {
  state_->advance(now);
  Cluster& cluster = state_->cluster;
  if (!state_->objections.empty()) return {.replies = std::exchange(state_->objections, {})};
  if (state_->timeline.is_behind()) return state_->refuse_all();
  if (is_listening())
    return {.bulletins = state_->dispatcher.take_acknowledgements(state_->timeline.mark())};
  state_->schedule_if_due();
  Output output{.batch = state_->writer.next_batch(),
                .bulletins = state_->dispatcher.take_bulletins(state_->timeline.mark()),
                .notes = std::exchange(cluster.notes, {}),
                .broken_invariants = std::exchange(cluster.broken_invariants, {})};
  auto& replies = state_->replies;
  for (; !replies.empty() && replies.front().touches <= state_->writer.durable_through();
       replies.pop_front())
    output.replies.emplace_back(replies.front().request_id, replies.front().answer());
  return output;
}

bool Leader::is_listening() const { return state_->timeline.is_listening(); }

std::optional<std::string> Leader::missing_witnesses() const {
  const Timeline& timeline = state_->timeline;
  return timeline.lacks_witnesses() ? std::optional(timeline.appeal()) : std::nullopt;
}

bool Leader::waits_in_vain() const { return state_->timeline.roll_call().is_in_vain(); }

std::optional<std::string> Leader::complaint() const {
  return state_->timeline.is_behind() ? std::optional(state_->timeline.complaint()) : std::nullopt;
}

bool Leader::is_refuted() const { return state_->timeline.is_refuted(); }
bool Leader::is_gathering_marks() const { return state_->timeline.is_gathering_marks(); }

std::optional<Json> Leader::status(const JobId& id, Detail detail) const {
  const Job* const job = find_shown(state_->cluster, id);
  return job ? std::optional(status_view(state_->cluster, *job, detail)) : std::nullopt;
}

std::optional<Json> Leader::position(const JobId& id) const {
  const Job* const job = find_shown(state_->cluster, id);
  return job ? std::optional(position_view(*job)) : std::nullopt;
}

std::optional<Json> Leader::logs(const JobId& id) const {
  const Job* const job = find_shown(state_->cluster, id);
  return job ? std::optional(logs_view(*job)) : std::nullopt;
}

Selected<Json> Leader::list_jobs(const Selection& selection) const {
  return queue_view(state_->cluster, selection);
}

Selected<WorkerEntry> Leader::list_workers(const Selection& selection) const {
  return workers_view(state_->cluster, selection);
}

void Leader::set_room_for_records(const std::string& coordinator, Index bytes) {
  take_room_for_records(state_->cluster, coordinator, bytes);
}

Json Leader::turn() const { return state_->cluster.turn(); }

bool Leader::honours_rights_before(Index era) const {
  const Cluster& cluster = state_->cluster;
  return std::ranges::any_of(cluster.workers, [&](const auto& entry) {
    const Worker& worker = entry.second;
    if (worker.record.down &&
        cluster.steady_date() - worker.record.down_since > kRightsLeaseSeconds)
      return false;
    const bool may_be_behind = !worker.heard || worker.rights_era < era;
    return may_be_behind && cluster.now - worker.heard_at <= kRightsLeaseSeconds;
  });
}

Index Leader::era() const { return state_->cluster.ledger.revocations; }
Json Leader::usage() const { return usage_view(state_->cluster); }

Json Leader::keeping() const { return keeping_view(state_->cluster); }

std::vector<std::shared_ptr<const Errand>> Leader::errands() const {
  if (is_listening() || state_->timeline.is_behind()) return {};
  return errands_of(state_->cluster);
}

std::optional<Announcement> Leader::next_announcement() const {
  if (is_listening() || state_->timeline.is_behind()) return std::nullopt;
  return leader::next_announcement(state_->cluster);
}

std::optional<Namesake> Leader::namesake(const WorkerInfo& info) const {
  const Cluster& cluster = state_->cluster;
  const Worker* const holder = namesake_of(cluster, info);
  if (holder == nullptr) return std::nullopt;
  const bool is_timed = holder->heard && !state_->timeline.stands_still();
  return Namesake{holder->info().storage,
                  is_timed ? std::optional(cluster.now - holder->heard_at) : std::nullopt};
}

bool Leader::has_process(const NodeName& name, const std::string& boot_id) const {
  const Worker* const worker = find(state_->cluster.workers, name);
  return worker != nullptr && !worker->record.down && worker->info().boot_id == boot_id;
}

Index Leader::count_workers_up() const {
  return std::ranges::count_if(state_->cluster.workers,
                               [](const auto& entry) { return !entry.second.record.down; });
}

Directory Leader::unheard() const {
  Directory directory;
  for (const auto& [name, worker] : state_->cluster.workers)
    if (!worker.heard && !worker.record.down) directory[name] = worker.info().storage;
  return directory;
}

std::string Leader::way_to_do_without(const DatasetId& id) const {
  return leader::way_to_do_without(state_->cluster, id);
}

bool Leader::may_be_made_again(const DatasetId& id) const {
  return leader::may_be_made_again(state_->cluster, id);
}

std::optional<DatasetAccess> Leader::dataset(const DatasetId& id) const {
  const Dataset* const dataset = find_committed(state_->cluster, id);
  if (dataset == nullptr) return std::nullopt;
  const Manifest& manifest = dataset->durable->manifest;
  return DatasetAccess{{dataset->durable, &manifest}, addresses_of(state_->cluster, manifest)};
}

}  // namespace millrace::leader
