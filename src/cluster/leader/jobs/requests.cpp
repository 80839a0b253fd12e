#include "cluster/leader/jobs/requests.hpp"
#include "cluster/leader/jobs/predecessors.hpp"

#include <cmath>

#include "case/case_file.hpp"
#include "case/idle_keys.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/going_back.hpp"
#include "cluster/leader/data/holds.hpp"
#include "cluster/leader/data/uploads.hpp"
#include "cluster/leader/jobs/announcements.hpp"
#include "cluster/leader/jobs/once.hpp"
#include "cluster/leader/jobs/shown_steps.hpp"
#include "cluster/leader/jobs/unpacking.hpp"
#include "cluster/leader/losses.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/staffing.hpp"
#include "cluster/leader/views.hpp"

namespace millrace::leader {
namespace {

constexpr Index kMostActiveJobs = 1000;  // for one user
constexpr double kEarliestEnd = 1e-30;   // as in a case file
constexpr double kLatestEnd = 1e30;

Answer answer(Json body, int status = 200) {
  return [reply = Reply{status, std::move(body)}] { return reply; };
}

// Text that is stored, and shown to other users.
std::optional<std::string> label(const Json& body, const char* name) {
  auto text = field<std::string>(body, name);
  if (text && text->size() > kLongestLabel)
    fail<BadInput>("{} may have at most {} bytes, but has {}", name, kLongestLabel, text->size());
  return text;
}

Job& find_job(Cluster& cluster, const JobId& id) {
  Job* const job = find(cluster.jobs, id);
  if (job == nullptr || !job->durable || job->deleted)
    throw Rejection(404, fmt::format("there is no job {}", id));
  return *job;
}

void require_administrator(const Request& request) {
  if (!request.administrator)
    throw Rejection(403, fmt::format("only the administrator may {}", request.action));
}

Json deleted_view(const JobId& id) { return {{"job", id}, {"state", "deleted"}}; }

Answer status_when_durable(Cluster& cluster, const Job& job) {
  return [&cluster, id = job.id] {
    const Job* const job = find(cluster.jobs, id);
    return Reply{200, job ? status_view(cluster, *job) : deleted_view(id)};
  };
}

// Throws Refused unless the healthy machines could hold `job` if it had them to itself.
void require_room(Cluster& cluster, Job& job) {
  if (capacity_for(cluster, job) == 0)
    fail<Refused>("the job cannot be placed: {}", shortfall(cluster, job));
}

void choose_start(Cluster& cluster, const Request& request, JobSpec& spec) {
  if (spec.settings.initial.kind == StartKind::job)
    start_from_parent(cluster, spec, field<Index>(request.body, "parent_step"));
  if (spec.settings.initial.kind != StartKind::file) return;
  const auto upload = field<std::string>(request.body, "upload");
  if (!upload) fail<BadInput>("a case that starts from a file needs an upload of that file");
  spec.start = committed_upload(cluster, *upload, request.user, spec.settings);
}

// The name of a term in which a request differs from the one that made `first`, if any.
std::optional<std::string> difference(const JobSpec& first, const JobSpec& again) {
  if (first.request_sum ? first.request_sum != again.request_sum
                        : first.case_text != again.case_text)
    return "case or number of workers";
  for (const auto& [name, value] : again.request_terms)
    if (const std::string* const then = find(first.request_terms, name); then && *then != value)
      return name;
  return std::nullopt;
}

Answer submit(Cluster& cluster, const Request& request) {
  JobSpec spec{.user = request.user,
               .request_id = label(request.body, "request_id").value_or(""),
               .file_name = label(request.body, "file_name").value_or(""),
               .case_text = field<std::string>(request.body, "case").value_or(""),
               .settings = request.body.at("settings"),
               .submitted = cluster.date,
               .after = field<std::string>(request.body, "after").value_or("")};
  spec.request_sum =
      checksum(bytes_of(spec.case_text), field<Index>(request.body, "workers").value_or(0));
  spec.request_terms["job to wait for"] = spec.after;
  if (const auto sum = label(request.body, "field_sum")) spec.request_terms["start field"] = *sum;
  spec.request_mark = mark_of(request);
  if (has_mark(cluster.ledger.submissions, spec.request_mark))
    throw BadInput("this request has made a job already, which has been deleted since");
  if (spec.request_id.empty()) spec.request_id = request.key;
  const auto accepted = [](const JobId& id) { return answer({{"job", id}}); };
  if (const JobId* earlier = find(cluster.submissions, std::pair(spec.user, spec.request_id))) {
    const auto term = difference(cluster.jobs.at(*earlier).spec(), spec);
    if (!term) return accepted(*earlier);
    fail<BadInput>(
        "that request id already made job {}, from a different {}; give this one a new id",
        *earlier, *term);
  }

  // A dry run may ask for room behind other jobs that are about to be submitted.
  const Index behind =
      std::clamp<Index>(field<Index>(request.body, "behind").value_or(0), 0, kMostActiveJobs);
  require_place_in_queue(cluster, spec.user, behind);
  // A dry run tells a client whether its start field is worth uploading.
  const bool dry_run = field<bool>(request.body, "dry_run").value_or(false);
  require_no_idle_keys(spec.settings);
  if (spec.settings.initial.kind != StartKind::file &&
      !field<std::string>(request.body, "upload").value_or("").empty())
    throw BadInput("the case does not start from a file, so its upload would go unused");
  require_predecessor(cluster, spec);
  if (!starts_from_predecessor(spec) && (!dry_run || spec.settings.initial.kind != StartKind::file))
    choose_start(cluster, request, spec);
  require_buoyancy_from_parent(cluster, spec.settings);
  spec.wanted = wanted_workers(spec.settings, std::ssize(healthy_workers(cluster)));
  count_workers(cluster, spec);
  const JobId id = std::to_string(cluster.ledger.next_job);
  Job job{.id = id, .next = {.spec = std::make_shared<const JobSpec>(std::move(spec))}};
  require_room(cluster, job);
  if (dry_run) return answer(Json::object());
  job.progress().reason = "waiting to be placed";
  job.progress().cause = "it was submitted";

  if (!job.spec().request_id.empty())
    cluster.submissions[{job.spec().user, job.spec().request_id}] = id;
  cluster.jobs.emplace(id, std::move(job));
  ++cluster.ledger.next_job;
  cluster.touch(Singleton::ledger);
  cluster.touch(id);
  return accepted(id);
}

void require_resumable(const Job& job) {
  if (job.progress().state == JobState::cancelled)
    fail<BadInput>("job {} was cancelled; a new job can start from its last save", job.id);
  if (job.progress().blown_up || job.spec().wanted == 0)
    fail<BadInput>("job {} cannot go on: {}", job.id, job.progress().reason);
}

void enqueue(Cluster& cluster, Job& job, const std::string& cause) {
  job.setbacks = job.fruitless = 0;
  job.retry_at = kLongAgo;
  job.progress().active = true;
  if (!job.run) job.progress().asked_again = cluster.date;
  job.progress().cause = cause;
  cluster.touch(job.id);
  if (job.run)
    show(cluster, job, job.progress().state, "");
  else
    show(cluster, job, JobState::queued, "waiting to be placed");
}

void pause(Cluster& cluster, Job& job, const Request& request) {
  const bool at_once = field<bool>(request.body, "at_once").value_or(false);
  if (job.progress().ended) return;
  if (!std::exchange(job.progress().active, false) && !has_unsaved_steps(job) && !job.run) return;
  cluster.touch(job.id);
  if (at_once)
    pause_at_once(cluster, job);
  else if (job.run)
    stop_at_save(cluster, job, Stop::restart, "paused on request");
  else
    pause_once_saved(cluster, job);
}

void resume(Cluster& cluster, Job& job, const Request& request) {
  const bool may_break = field<bool>(request.body, "new_realisation").value_or(false);
  if (job.progress().is_final() && has_lost_steps(job.progress())) {
    job.progress().is_called_off = false;
    enqueue(cluster, job, "it computes its lost save again");
    if (may_break) allow_new_realisation(cluster, job);
    return;
  }
  if (std::exchange(job.progress().is_called_off, false)) return cluster.touch(job.id);
  require_resumable(job);
  if (!job.progress().active && job.progress().state != JobState::finished)
    require_place_in_queue(cluster, job.spec().user);
  job.retry_at = kLongAgo;
  if (!job.progress().active && job.progress().state != JobState::finished)
    enqueue(cluster, job, "it was resumed");
  if (may_break) allow_new_realisation(cluster, job);
}

void cancel(Cluster& cluster, Job& job, const Request& request) {
  if (job.progress().ended && !job.progress().active) return;
  job.progress().is_called_off = has_lost_steps(job.progress());
  halt(cluster, job, JobState::cancelled, fmt::format("cancelled by {}", request.user));
}

bool is_repeated_deletion(const Cluster& cluster, const Request& request) {
  const Job* const job = find(cluster.jobs, request.target);
  if (request.action != "delete" || (job != nullptr && !job->deleted)) return false;
  return has_mark(cluster.ledger.deletions, mark_by_id(request));
}

void erase(Cluster& cluster, Job& job, const Request& request) {
  if (job.progress().active || is_pausing(job.progress()) || !job.has_let_go())
    fail<BadInput>("job {} has not stopped; cancel it first", job.id);
  add_mark(cluster.ledger.deletions, mark_by_id(request));
  add_mark(cluster.ledger.submissions, job.spec().request_mark);
  give_up_lost(cluster, job.id, [](const DatasetId&) { return true; });
  job.deleted = true;
  cluster.touch(job.id);
}

void remember_probes(Cluster& cluster, Job& job, const Request& request) {
  constexpr std::size_t kMostSets = 1000;
  auto sets = field<std::vector<std::uint64_t>>(request.body, "probes");
  if (!sets) return;
  sets->resize(std::min(sets->size(), kMostSets));
  if (sets->size() <= job.spec().archived_probes.size()) return;
  JobSpec spec = job.spec();
  spec.archived_probes = std::move(*sets);
  job.next.spec = std::make_shared<const JobSpec>(std::move(spec));
  cluster.touch(job.id);
}

// Lets a snapshot go, or the planes and probes up to a step, once they have been archived.
void forget_data(Cluster& cluster, Job& job, const Request& request) {
  const auto step = field<Index>(request.body, "step");
  const auto last = field<Index>(request.body, "records_to");
  if (step.has_value() == last.has_value())
    fail<BadInput>("give either the step of the snapshot to forget, or records_to");
  remember_probes(cluster, job, request);
  const DatasetKind kind = step ? DatasetKind::save : DatasetKind::records;
  const auto is_meant = [&](const DatasetId& id) {
    return id.kind == kind && (step ? id.step == Step(*step) : id.step <= Step(*last));
  };
  give_up_lost(cluster, job.id, is_meant);
  for (const DatasetId& id : kept_datasets(cluster, job.id, kind))
    if (is_meant(id)) stop_keeping(cluster, id);
}

void remember_planes(JobSpec& spec, const Case& before) {
  constexpr std::size_t kMostPlanes = 1000;
  const std::vector<PlaneSettings>& planes = spec.settings.output.planes;
  if (planes == before.output.planes) return;
  if (spec.all_planes.empty()) spec.all_planes = before.output.planes;
  for (auto plane = planes.begin(); plane != planes.end(); ++plane)
    if (std::count(planes.begin(), plane, *plane) >= std::ranges::count(spec.all_planes, *plane))
      spec.all_planes.push_back(*plane);
  if (spec.all_planes.size() > kMostPlanes)
    fail<BadInput>("a job may have at most {} different planes in its life", kMostPlanes);
}

// Gives `job` new settings, from its next save on if it is running.
void change(Cluster& cluster, Job& job, JobSpec spec) {
  require_resumable(job);
  const Case& before = job.spec().settings;
  const Case& after = spec.settings;
  const Row& last = job.log.last();
  if (after.time != before.time && last.step > Step(0) &&
      after.time.reached(last.step - 1, last.time - last.dt))
    fail<BadInput>("job {} is already past that end, at step {} and time {:.6g}", job.id, last.step,
                   last.time);
  if (after.time != before.time && job.progress().state == JobState::finished)
    require_place_in_queue(cluster, spec.user);
  if (after.resources != before.resources) {
    if (after.resources.workers || after.resources.layout)
      spec.wanted = wanted_workers(after, spec.wanted);
    else
      spec.wanted = std::max(spec.wanted, after.resources.min_workers.value_or(1));
    count_workers(cluster, spec);
  }
  const bool solver_must_know = after.time != before.time || after.output != before.output ||
                                after.checkpoint != before.checkpoint ||
                                after.resources.layout != before.resources.layout;
  if (solver_must_know) ++spec.revision;
  remember_planes(spec, before);

  Job trial{.id = job.id, .next = job.next};
  trial.next.spec = std::make_shared<const JobSpec>(std::move(spec));
  // A later end or more output needs more disk. Machines that are away are no reason to refuse it.
  if (trial.spec().settings.resources != before.resources || capacity_for(cluster, job) > 0)
    require_room(cluster, trial);
  if (trial.spec().settings.output != before.output) keep_output_for_shown_steps(job);
  if (job.next.attempt &&
      trial.spec().fewest > std::max(job.spec().fewest, job.next.attempt->machines()))
    job.progress().asked_again = cluster.date;
  job.next.spec = trial.next.spec;
  job.layouts.clear();
  job.move.reset();
  job.capacity_as_of = -1;
  cluster.touch(job.id);

  if (job.run) {
    const Index ranks = std::ssize(job.members());
    if (solver_must_know || ranks > job.spec().wanted || ranks < job.spec().fewest)
      stop_at_save(cluster, job, Stop::restart, "its settings were changed");
  } else if (is_complete(job)) {
    halt(cluster, job, JobState::finished, reason_for_finish(job));
  } else if (job.progress().state == JobState::finished) {
    enqueue(cluster, job, "it was extended");
  }
}

void amend(Cluster& cluster, Job& job, const Request& request) {
  JobSpec spec = job.spec();
  if (const auto read = field<std::string>(request.body, "edition");
      read && *read != edition_of(spec))
    throw Rejection(412, fmt::format("the case of job {} has changed since it was read", job.id));
  spec.settings = continue_case(spec.settings, spec.case_text, request.body.at("settings"));
  require_no_idle_output(spec.settings, job.spec().settings.output);
  spec.case_text = field<std::string>(request.body, "case").value_or(spec.case_text);
  spec.file_name = label(request.body, "file_name").value_or(spec.file_name);
  change(cluster, job, std::move(spec));
}

void extend(Cluster& cluster, Job& job, const Request& request) {
  const auto end_time = field<double>(request.body, "end_time");
  const auto steps = field<Index>(request.body, "steps");
  if (end_time.has_value() == steps.has_value()) fail<BadInput>("give either end_time or steps");
  if (end_time && !(*end_time >= kEarliestEnd && *end_time <= kLatestEnd))
    fail<BadInput>("end_time must be a positive number, from {:g} to {:g}", kEarliestEnd,
                   kLatestEnd);
  if (steps && (*steps < 1 || *steps > kMostSteps))
    fail<BadInput>("steps must be a positive number, from 1 to {}", kMostSteps);
  JobSpec spec = job.spec();
  // Having converged, it would otherwise never go on.
  const Progress& progress = job.progress();
  if (progress.lost ? progress.lost->met_error : progress.met_error) {
    spec.settings.time.until_converged.reset();
    spec.case_text = without_key(spec.case_text, "case", "time", "until_converged");
  }
  spec.settings.time.end_time = end_time;
  spec.settings.time.steps = steps ? std::optional(Step(*steps)) : std::nullopt;
  spec.case_text = steps
                       ? with_key(spec.case_text, "case", "time.steps", std::to_string(*steps))
                       : with_key(spec.case_text, "case", "time.end_time", Json(*end_time).dump());
  change(cluster, job, std::move(spec));
}

void resize(Cluster& cluster, Job& job, const Request& request) {
  const Index workers = field<Index>(request.body, "workers").value_or(0);
  const auto fewest = field<Index>(request.body, "min_workers");
  if (workers < 1 || workers > kMostWorkers)
    fail<BadInput>("workers must be from 1 to {}", kMostWorkers);
  if (fewest && (*fewest < 1 || *fewest > workers))
    fail<BadInput>("min_workers must be from 1 to workers, which is {}", workers);
  JobSpec spec = job.spec();
  override_workers(spec.settings, workers);
  if (fewest) spec.settings.resources.min_workers = fewest;
  change(cluster, job, std::move(spec));
}

Worker& find_worker(Cluster& cluster, const NodeName& name) {
  Worker* const worker = find(cluster.workers, name);
  if (worker == nullptr) throw Rejection(404, fmt::format("there is no worker {}", name));
  return *worker;
}

Answer drain(Cluster& cluster, const Request& request) {
  require_administrator(request);
  Worker& worker = find_worker(cluster, request.target);
  carry_out_once(cluster, request, Singleton::roster, worker.record.orders, [&] {
    worker.record.drained = !field<bool>(request.body, "undo").value_or(false);
  });
  ++cluster.health_changes;
  cluster.touch(Singleton::roster);
  return answer({{"name", worker.name()}, {"drained", worker.record.drained}});
}

Answer remove(Cluster& cluster, const Request& request) {
  require_administrator(request);
  // The mark may be durable before the removal is, so a repeat is never told that it succeeded.
  const bool is_repeat = has_mark(cluster.ledger.removals, mark_of(request));
  if (!is_repeat) add_mark(cluster.ledger.removals, mark_of(request));
  cluster.touch(Singleton::ledger);
  const Worker& worker = find_worker(cluster, request.target);
  require_no_order_since(cluster, request, worker.record.orders.turn);
  if (const auto why = reason_to_keep(cluster, worker))
    fail<BadInput>("worker {} cannot be removed: {}", request.target, *why);
  if (is_repeat) throw BadInput("this request has been tried before; make it anew");
  forget_worker(cluster, request.target);
  return answer({{"name", request.target}, {"state", "removed"}});
}

// The users are not among the leader's records, so it only remembers which changes were made.
bool note_user_change(Cluster& cluster, const Request& request) {
  const bool is_known = has_mark(cluster.ledger.user_changes, mark_of(request));
  if (!is_known) require_no_order_since(cluster, request, cluster.ledger.user_change_turn);
  if (!is_known && request.body.at("is_made")) {
    cluster.ledger.user_change_turn = cluster.turn();
    add_mark(cluster.ledger.user_changes, mark_of(request));
    if (request.body.at("revokes")) {
      ++cluster.ledger.revocations;
      for (const auto& [name, worker] : cluster.workers) cluster.to_order.insert(name);
    }
    cluster.touch(Singleton::ledger);
  }
  return is_known;
}

Answer dispatch(Cluster& cluster, const Request& request) {
  static const std::map<std::string, void (*)(Cluster&, Job&, const Request&)> kJobActions{
      {"pause", pause}, {"resume", resume}, {"cancel", cancel}, {"delete", erase},
      {"amend", amend}, {"extend", extend}, {"resize", resize}, {"forget", forget_data}};
  const std::string& action = request.action;
  if (is_repeated_deletion(cluster, request)) return answer(deleted_view(request.target));
  if (const auto* const act = find(kJobActions, action)) {
    Job& job = find_job(cluster, request.target);
    if (job.spec().user != request.user && !request.administrator)
      throw Rejection(403, fmt::format("job {} belongs to {}", job.id, job.spec().user));
    // Its followers take their start from it as it was shown, before the order changes that.
    if (job.progress().state == JobState::finished) follow_predecessors(cluster);
    // What has been forgotten stays so, and `archive` would crowd out the other orders' marks.
    if (action == "forget")
      forget_data(cluster, job, request);
    else
      carry_out_once(cluster, request, job.id, job.progress().orders,
                     [&] { (*act)(cluster, job, request); });
    return status_when_durable(cluster, job);
  }
  if (action == "submit") {
    Answer accepted;
    keep_refusal(cluster, request, Singleton::ledger, cluster.ledger.refused_submissions,
                 [&] { accepted = submit(cluster, request); });
    return accepted;
  }
  if (action == "hold") return answer(hold(cluster, find_job(cluster, request.target), request));
  if (action == "drain") return drain(cluster, request);
  if (action == "remove") return remove(cluster, request);
  if (action == "unpack") return answer(unpack_stage(cluster, request));
  if (action == "upload") return answer(begin_upload(cluster, request));
  if (action == "slab_place") return answer(place_slab(cluster, request));
  if (action == "slab_done") return answer(take_slab(cluster, request));
  if (action == "user_changed") return answer({{"is_known", note_user_change(cluster, request)}});
  if (action == "mark") {
    cluster.touch(Singleton::ledger);
    return answer(Json::object());
  }
  if (action == "slab_failed") return answer(take_failed_slab(cluster, request));
  if (action == "announced") {
    mark_announced(cluster, request.target, request.body);
    return answer(Json::object());
  }
  if (action != "damage") throw Rejection(404, fmt::format("there is no action {}", action));
  take_damage(cluster, request.body.at("damage").get<std::vector<Damage>>());
  return answer(Json::object());
}

}  // namespace

void require_place_in_queue(const Cluster& cluster, const std::string& user, Index behind) {
  const Index active =
      std::count_if(cluster.jobs.begin(), cluster.jobs.end(), [&](const auto& entry) {
        return entry.second.progress().active && entry.second.spec().user == user;
      });
  if (active + behind >= kMostActiveJobs)
    fail<Refused>("a user may have {} jobs waiting or running at once", kMostActiveJobs);
}

void count_workers(const Cluster& cluster, JobSpec& spec) {
  spec.fewest = fewest_workers(spec.settings, spec.wanted);
  spec.left_over = left_over_by(cluster, spec);
}

Rejection current_rejection() {
  try {
    throw;
  } catch (const Rejection& error) {
    return error;
  } catch (const Refused& error) {
    return {409, error.what()};
  } catch (const BadInput& error) {
    return {400, error.what()};
  } catch (const Json::exception& error) {
    return {400, fmt::format("the request's body is malformed: {}", error.what())};
  }
}

std::string edition_of(const JobSpec& spec) {
  return fmt::format(
      "{:016x}", checksum(encode(Json::array({spec.case_text, spec.file_name, spec.settings}))));
}

Answer handle(Cluster& cluster, const Request& request) {
  cluster.reschedule = true;
  ++cluster.requests;
  try {
    return dispatch(cluster, request);
  } catch (...) {
    const Rejection refusal = current_rejection();
    Json body{{"error", refusal.what()}};
    if (refusal.status == 503) body["postponed"] = true;  // though there is a leader
    return answer(std::move(body), refusal.status);
  }
}

}  // namespace millrace::leader
