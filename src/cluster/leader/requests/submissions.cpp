#include "cluster/leader/requests/submissions.hpp"

#include "case/idle_keys.hpp"
#include "cluster/leader/crews/staffing.hpp"
#include "cluster/leader/jobs/predecessors.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/requests/once.hpp"
#include "cluster/leader/requests/uploads.hpp"
#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {
namespace {

constexpr Index kMostActiveJobs = 1000;  // for one user

// The client has converted an upload, and says how.
std::optional<StartReport> report_in(const Json& body) {
  constexpr std::size_t kMostChanges = 20;
  auto report = field<StartReport>(body, "conversion");
  if (!report) return std::nullopt;
  if (report->changes.size() > kMostChanges)
    fail<BadInput>("conversion may have at most {} changes", kMostChanges);
  for (const std::string& change : report->changes) label({{"a change", change}}, "a change");
  return report;
}

void choose_start(Cluster& cluster, const Request& request, JobSpec& spec) {
  if (spec.settings.initial.kind == StartKind::job) {
    const auto step = field<Index>(request.body, "parent_step");
    start_from_parent(cluster, spec, step);
    if (step && spec.start->step != Step(*step) && field<bool>(request.body, "or_latest") != true)
      fail<BadInput>("no save of job {} is held at step {}", spec.settings.initial.job, *step);
  }
  if (spec.settings.initial.kind != StartKind::file) return;
  const auto upload = field<std::string>(request.body, "upload");
  if (!upload) fail<BadInput>("a case that starts from a file needs an upload of that file");
  spec.start = committed_upload(cluster, *upload, request.user, spec.settings);
  spec.start_report = report_in(request.body);
  if (spec.start_report) inherit(spec.start_report->inherited, spec.settings);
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

}  // namespace

Json submit(Cluster& cluster, const Request& request) {
  JobSpec spec{.user = request.user,
               .request_id = label(request.body, "request_id").value_or(""),
               .file_name = label(request.body, "file_name").value_or(""),
               .case_text = field<std::string>(request.body, "case").value_or(""),
               .settings = request.body.at("settings"),
               .submitted = cluster.date,
               .clock_lag = cluster.clock_lag,
               .after = field<std::string>(request.body, "after").value_or("")};
  spec.request_sum =
      checksum(bytes_of(spec.case_text), field<Index>(request.body, "workers").value_or(0));
  spec.request_terms["job to wait for"] = spec.after;
  if (const auto sum = label(request.body, "field_sum")) spec.request_terms["start field"] = *sum;
  spec.request_mark = mark_of(request);
  if (has_mark(cluster.ledger.submissions, spec.request_mark))
    throw BadInput("this request has made a job already, which has been deleted since");
  if (spec.request_id.empty()) spec.request_id = request.key;
  if (const JobId* earlier = find(cluster.submissions, std::pair(spec.user, spec.request_id))) {
    const auto term = difference(cluster.jobs.at(*earlier).spec(), spec);
    if (!term) return {{"job", *earlier}};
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
  require_fit_to_parent(cluster, spec);
  spec.wanted = wanted_workers(spec.settings, std::ssize(healthy_workers(cluster)));
  count_workers(cluster, spec);
  const JobId id = std::to_string(cluster.ledger.next_job);
  Job job{.id = id, .next = {.spec = std::make_shared<const JobSpec>(std::move(spec))}};
  require_room(cluster, job);
  if (const auto& report = job.spec().start_report; dry_run)
    return report ? Json{{"conversion", *report}} : Json::object();
  job.progress().cause = "it was submitted";

  if (!job.spec().request_id.empty())
    cluster.submissions[{job.spec().user, job.spec().request_id}] = id;
  cluster.jobs.emplace(id, std::move(job));
  ++cluster.ledger.next_job;
  cluster.touch(Singleton::ledger);
  cluster.touch(id);
  return {{"job", id}};
}

void require_room(Cluster& cluster, Job& job) {
  if (capacity_for(cluster, job) == 0)
    fail<Refused>("the job cannot be placed: {}", shortfall(cluster, job));
}

void require_place_in_queue(const Cluster& cluster, const std::string& user, Index behind) {
  const Index active = std::ranges::count_if(users_jobs(cluster), [&](const Job* job) {
    return job->life().is_active() && job->spec().user == user;
  });
  if (active + behind >= kMostActiveJobs)
    fail<Refused>("a user may have {} jobs waiting or running at once", kMostActiveJobs);
}

void count_workers(const Cluster& cluster, JobSpec& spec) {
  spec.fewest = fewest_workers(spec.settings, spec.wanted);
  spec.left_over = left_over_by(cluster, spec);
}

}  // namespace millrace::leader
