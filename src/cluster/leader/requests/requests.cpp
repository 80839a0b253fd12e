#include "cluster/leader/requests/requests.hpp"

#include <cmath>

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/kept_copies.hpp"
#include "cluster/leader/data/removal.hpp"
#include "cluster/leader/jobs/announcements.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/drain_causes.hpp"
#include "cluster/leader/machines/strikes.hpp"
#include "cluster/leader/requests/holds.hpp"
#include "cluster/leader/requests/job_orders.hpp"
#include "cluster/leader/requests/once.hpp"
#include "cluster/leader/requests/submissions.hpp"
#include "cluster/leader/requests/unpacking.hpp"
#include "cluster/leader/requests/uploads.hpp"
#include "cluster/leader/requests/views.hpp"
#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {
namespace {

Answer answer(Json body, int status = 200) {
  return [reply = Reply{status, std::move(body)}] { return reply; };
}

Job& find_job(Cluster& cluster, const JobId& id) {
  Job* const job = find_shown(cluster, id);
  if (job == nullptr || job->deleted) throw Rejection(404, fmt::format("there is no job {}", id));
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

Worker& find_worker(Cluster& cluster, const NodeName& name) {
  Worker* const worker = find(cluster.workers, name);
  if (worker == nullptr) throw Rejection(404, fmt::format("there is no worker {}", name));
  return *worker;
}

Answer drain(Cluster& cluster, const Request& request) {
  require_administrator(request);
  Worker& worker = find_worker(cluster, request.target);
  carry_out_once(cluster, request, Singleton::roster, worker.record.orders, [&] {
    if (field<bool>(request.body, "undo").value_or(false))
      clear_for_work(cluster, worker);
    else
      begin_drain(cluster, worker, DrainCause::administrator);
  });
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

// For a cluster that is about to be stopped. Jobs keep their workers and their states. So they go
// on by themselves under the next leader, or under this one if it is not asked again.
Answer wind_down(Cluster& cluster, const Request& request) {
  constexpr double kWindDownSeconds = 15;
  require_administrator(request);
  cluster.winds_down_until = cluster.now + kWindDownSeconds;
  std::vector<JobId> saving, unsaved;
  for (Job* const job : users_jobs(cluster)) {
    if (job->run && job->life().is_active() && job->life().stop() == Stop::none)
      stop_at_save(cluster, *job, Stop::restart, "the cluster is being stopped");
    if (job->run && job->run->save_trouble.empty()) saving.push_back(job->id);
    if ((job->life().is_active() || job->life().is_pausing()) && has_unsaved_steps(*job))
      unsaved.push_back(job->id);
  }
  return answer({{"saving", saving}, {"unsaved", unsaved}});
}

// The users are not among the leader's records, so it only remembers which changes were made.
bool note_user_change(Cluster& cluster, const Request& request) {
  const bool is_known = has_mark(cluster.ledger.user_changes, mark_of(request));
  if (!is_known) require_no_order_since(cluster, request, cluster.ledger.user_change_turn);
  if (!is_known && request.body.at("is_made")) {
    cluster.ledger.user_change_turn = cluster.turn();
    add_mark(cluster.ledger.user_changes, mark_of(request));
    if (request.body.at("revokes")) ++cluster.ledger.revocations;
    cluster.touch(Singleton::ledger);
  }
  return is_known;
}

bool is_repeated_deletion(const Cluster& cluster, const Request& request) {
  const Job* const job = find(cluster.jobs, request.target);
  if (request.action != "delete" || (job != nullptr && !job->deleted)) return false;
  return has_mark(cluster.ledger.deletions, mark_by_id(request));
}

// Its place stays, so that should have its last save. But no fault of the target may keep its room.
Answer delete_job(Cluster& cluster, Job& job, const Request& request) {
  if (awaits_last_copy(cluster, job))
    throw Rejection(503, fmt::format("the last kept copy of job {} is being written", job.id));
  Json view = deleted_view(job.id);
  if (const auto lack = lack_of_last_copy(cluster, job)) view["warning"] = *lack;
  carry_out(cluster, job, request);
  return answer(std::move(view));
}

Answer dispatch(Cluster& cluster, const Request& request) {
  const std::string& action = request.action;
  if (is_repeated_deletion(cluster, request)) return answer(deleted_view(request.target));
  if (is_job_order(action)) {
    Job& job = find_job(cluster, request.target);
    if (job.spec().user != request.user && !request.administrator)
      throw Rejection(403, fmt::format("job {} belongs to {}", job.id, job.spec().user));
    if (action == "delete") return delete_job(cluster, job, request);
    carry_out(cluster, job, request);
    return status_when_durable(cluster, job);
  }
  if (action == "submit") {
    Json accepted;
    keep_refusal(cluster, request, Singleton::ledger, cluster.ledger.refused_submissions,
                 [&] { accepted = submit(cluster, request); });
    return answer(std::move(accepted));
  }
  if (action == "hold") return answer(hold(cluster, find_job(cluster, request.target), request));
  if (action == "drain") return drain(cluster, request);
  if (action == "remove") return remove(cluster, request);
  if (action == "wind-down") return wind_down(cluster, request);
  if (action == "unpack") return answer(unpack_stage(cluster, request));
  if (action == "upload") return answer(begin_upload(cluster, request));
  if (action == "slab_place") return answer(place_slab(cluster, request));
  if (action == "slab_done") return answer(take_slab(cluster, request));
  if (action == "user_changed") return answer({{"is_known", note_user_change(cluster, request)}});
  if (action == "mark") {
    cluster.touch(Singleton::ledger);
    return answer(Json::object());
  }
  if (action == "store_events") {
    if (Job& job = find_job(cluster, request.target); std::isfinite(job.events_due)) {
      job.events_due = cluster.now;
      cluster.touch(job.id);
    }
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

Answer unless_refused(Cluster& cluster, const std::function<Answer()>& take) {
  cluster.reschedule = true;
  ++cluster.requests;
  try {
    return take();
  } catch (...) {
    const Rejection refusal = current_rejection();
    Json body{{"error", refusal.what()}};
    if (refusal.status == 503) body["postponed"] = true;  // though there is a leader
    return answer(std::move(body), refusal.status);
  }
}

}  // namespace

Answer handle(Cluster& cluster, const Request& request) {
  return unless_refused(cluster, [&] { return dispatch(cluster, request); });
}

Answer handle(Cluster& cluster, const Request& request, Json (*take)(Cluster&, const Request&)) {
  return unless_refused(cluster, [&] { return answer(take(cluster, request)); });
}

}  // namespace millrace::leader
