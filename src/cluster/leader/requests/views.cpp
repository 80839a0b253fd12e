#include "cluster/leader/requests/views.hpp"

#include "analysis/statistics/convergence.hpp"
#include "base/json.hpp"
#include "case/drives.hpp"
#include "case/scales.hpp"
#include "case/terms/wall_drags.hpp"
#include "case/units.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/floors.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/kept_copies.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/losses.hpp"
#include "cluster/leader/jobs/predecessors.hpp"
#include "cluster/leader/machines/breakdown.hpp"
#include "cluster/leader/machines/domains.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/machines/stragglers.hpp"
#include "cluster/leader/requests/paging.hpp"
#include "cluster/leader/runs/saves.hpp"

namespace millrace::leader {
namespace {

constexpr double kHour = 3600;
constexpr std::size_t kMostNamesInBrief = 20;

template <class T>
std::span<const T> first_of(const std::vector<T>& all, std::size_t most) {
  return std::span(all).first(std::min(most, all.size()));
}

double fraction_done(const TimeSettings& end, const Row& row) {
  double done = 0;
  if (end.steps && end.steps->value > 0)
    done = static_cast<double>(row.step.value) / static_cast<double>(end.steps->value);
  if (end.end_time && *end.end_time > 0) done = std::max(done, row.time / *end.end_time);
  return std::min(done, 1.0);
}

// Its rows arrive before the save that they lead to.
Row saved_row_of(const JobRecord& record) {
  return lacks_parts(*record.spec) ? Row{} : record.progress.saved_row;
}

Json summary_view(const Job& job) {
  const auto& [spec, attempt, progress] = *job.durable;
  const Row& row = job.log.at(job.log.durable());
  const TimeSettings& end = spec->settings.time;
  Json view = position_view(job);
  view["job"] = job.id;
  view["name"] = spec->settings.name;
  view["user"] = spec->user;
  view["file_name"] = spec->file_name.substr(0, kLongestLabel);
  view["reason"] = progress.life.reason();
  view["place"] =
      progress.life.shown_state() == JobState::queued && job.place > 0 ? Json(job.place) : Json();
  view["waits"] = progress.life.shown_state() == JobState::paused && progress.life.is_active();
  view["pausing"] = progress.life.is_pausing();
  view["time"] = row.time;
  view["saved_time"] = saved_row_of(*job.durable).time;
  view["end"] = {
      {"steps", end.steps}, {"end_time", end.end_time}, {"until_converged", end.until_converged}};
  view["progress"] = progress.life.is(Phase::finished) ? 1 : fraction_done(end, row);
  view["seconds_per_step"] = job.seconds_per_step > 0 ? Json(job.seconds_per_step) : Json();
  const std::optional<double> left = job.pace.seconds_left(end, row);
  view["seconds_left"] = left ? left : seconds_left(job, end, row);
  view["workers"] = progress.life.is_live() ? attempt->machines() : 0;
  view["wanted_workers"] = spec->wanted;
  view["stepping_workers"] = spec->wanted - spec->left_over;
  view["min_workers"] = spec->fewest;
  view["attempt"] = progress.attempt;
  view["submitted"] = spec->submitted;
  view["started"] = progress.started;
  view["ended"] = progress.life.ended();
  view["after"] = spec->after.empty() ? Json() : Json(spec->after);
  view["parent"] =
      spec->start && spec->start->kind == DatasetKind::save && spec->start->job != job.id
          ? Json{{"job", spec->start->job}, {"step", spec->start->step}}
          : Json();
  const Layout* const layout = attempt ? &attempt->layout : nullptr;
  view["layout"] = layout ? Json{layout->in_x(), layout->in_z()} : Json();
  view["layout_id"] = layout ? Json(attempt->lineages.back().layout_id) : Json();
  view["pressure"] = layout ? Json(layout->pressure) : Json();
  view["scheme"] = layout ? Json(layout->scheme) : Json();
  view["precision"] = spec->settings.solver.precision;
  view["lineage"] = attempt ? Json(attempt->lineages.back().lineage) : Json();
  view["build"] = attempt ? Json(attempt->arithmetic.build) : Json();
  return view;
}

Json protection_view(const Domains& domains, const Protection& protection) {
  const Index count = protection.workers, machines = machines_survived(domains, protection);
  const Index racks = domains.are_racks ? protection.racks : 0;
  std::string text = count < 0    ? "cannot be made whole from the machines that are up"
                     : count == 0 ? "does not survive the loss of a worker's disk"
                     : count == 1 ? "survives the loss of any one worker"
                                  : fmt::format("survives the loss of any {} workers", count);
  const auto add = [&](Index number, std::string_view what) {
    if (number == 1) text += fmt::format(", or of any one {}", what);
    if (number > 1) text += fmt::format(", or of any {} {}s", number, what);
  };
  if (machines < count) add(machines, "machine");
  add(racks, "rack");
  if (machines == 0 && count > 0)
    text += domains.share_a_machine ? ", but not of the one machine that runs them all"
                                    : ", but perhaps not of a machine that runs several";
  return {{"workers", count},
          {"machines", machines},
          {"rack", racks > 0},
          {"racks", racks},
          {"text", text}};
}

// The built-in start is itself nearly laminar, so a flow is given time to break down.
bool is_relaminarising(const Case& settings, const Row& row) {
  constexpr double kTransitionTime = 100;  // in half-heights over the bulk velocity
  constexpr double kQuietEnergy = 1e-4;    // of the squared bulk velocity; turbulence has 6e-3
  constexpr double kNearLaminar = 1.3;
  constexpr double kDeadEnergy = 1e-8;
  const double bulk = std::abs(row.bulk_velocity - mean_wall_velocity(settings)[0]);
  const InPlane sliding = sliding_velocity(settings);
  const double shearing = std::hypot(sliding[0], sliding[1]), speed = std::max(bulk, shearing);
  if (settings.initial.kind == StartKind::laminar || settings.initial.kind == StartKind::rest ||
      row.time * speed < kTransitionTime)
    return false;
  // Buoyancy, rotation and a changing drive may rightly calm a flow, and they change its laminar
  // stress.
  if (is_buoyant(settings) || Drives::acts(settings) || rotation_rate(settings) != 0)
    return row.turbulent_energy < kDeadEnergy * speed * speed;
  // A canopy takes most of the stress itself, however it is given.
  const bool has_canopy =
      settings.canopy.drag != 0 || !terms::wall_survey_of(settings).covers.empty();
  const double laminar_stress =
      has_canopy ? 0 : settings.flow.viscosity * std::max(3 * bulk, shearing);
  return std::abs(row.wall_stress) < kNearLaminar * laminar_stress ||
         row.turbulent_energy < kQuietEnergy * speed * speed;
}

std::vector<std::string> warnings_of(const Cluster& cluster, const Job& job) {
  std::vector<std::string> warnings;
  const JobRecord& record = *job.durable;
  if (is_relaminarising(record.spec->settings, job.log.at(job.log.durable())))
    warnings.emplace_back(
        "the flow is relaminarising: its wall stress or turbulent energy is near the laminar "
        "value; raise the Reynolds number or enlarge the box");
  if (job.run)
    for (const auto& trouble : {save_delay(cluster, job), warning_of_full_disks(job)})
      if (trouble) warnings.push_back(*trouble);
  const auto& fallbacks = record.progress.fallbacks;
  if (!job.loss.warning.empty())
    warnings.push_back(job.loss.warning);
  else if (!fallbacks.empty())
    warnings.push_back(fmt::format(
        "what was saved up to step {} is not all fully protected, so {} is kept meanwhile",
        record.progress.saved(), name_of(fallbacks.front())));
  if (auto lack = lack_of_room(cluster, job)) warnings.push_back(std::move(*lack));
  if (record.progress.life.is_live() &&
      record.attempt->machines() < record.spec->wanted - record.spec->left_over)
    warnings.push_back(fmt::format("it has {} of the {} workers that it wants",
                                   record.attempt->machines(), record.spec->wanted));
  const Step shown = job.log.durable();
  if (record.progress.life.is_live() && shown == record.attempt->replay_to &&
      record.progress.verified < shown)
    warnings.push_back(fmt::format("it is computing steps up to {} again, and has reached {}",
                                   shown, record.progress.verified));
  if (record.progress.life.shown_state() == JobState::paused && !record.progress.departed &&
      shown > record.progress.resumes_after())
    warnings.push_back(fmt::format(
        "its steps after {} are not saved, so it should run again before its build is replaced",
        record.progress.resumes_after()));
  for (const Break& gap : record.progress.breaks)
    warnings.push_back(fmt::format(
        "it is a new realisation after step {} (time {:.6g}); the rows of steps {} to {} are of a "
        "flow that was lost, and have no statistics, nor any planes or probes that were not saved",
        gap.step, gap.time, gap.saved_step + 1, gap.step));
  if (auto loss = loss_of(cluster, job)) warnings.push_back(std::move(*loss));
  if (auto trouble = kept_trouble(cluster, job)) warnings.push_back(std::move(*trouble));
  if (!job.damaged_on.empty())
    warnings.push_back(
        fmt::format("damaged pieces of its saves were found on {}", list_of(job.damaged_on)));
  return warnings;
}

// The least over all that the job keeps, since older datasets can be rebuilt later than its save.
std::optional<Protection> weakest_protection(const Cluster& cluster, const Job& job) {
  const std::optional<DatasetId>& latest = beginning(*job.durable);
  if (!latest) return std::nullopt;
  std::vector<DatasetId> ids = kept_datasets(cluster, job.id, DatasetKind::save);
  for (const DatasetId& id : kept_datasets(cluster, job.id, DatasetKind::records))
    ids.push_back(id);
  ids.push_back(*latest);
  constexpr Index kAny = std::numeric_limits<Index>::max();
  Protection weakest{kAny, kAny};
  for (const DatasetId& id : ids) {
    const Dataset* const dataset = find(cluster.datasets, id);
    if (dataset == nullptr || !dataset->protection) return std::nullopt;
    weakest = saving::weakest(weakest, *dataset->protection);
  }
  return weakest;
}

void add_save(const Cluster& cluster, const Progress& progress, Json& view) {
  view["last_save"] = nullptr;
  view["statistics"] = {
      {"converged", false},
      {"verdict", progress.life.ended() ? "Not judged." : "Not judged until the next save."}};
  const Dataset* const save = progress.save ? find(cluster.datasets, *progress.save) : nullptr;
  if (save == nullptr) return;
  if (const Bytes* const verdict =
          find(save->durable->manifest.header.scalars, std::string("convergence")))
    view["statistics"] = stored_verdict(parse_cbor(*verdict));
  Index bytes = 0;
  for (const ShardRecord& shard : save->durable->manifest.shards) bytes += shard.bytes;
  view["last_save"] = {{"step", progress.saved()},
                       {"time", progress.saved_row.time},
                       {"date", progress.saved_date},
                       {"seconds", progress.save_seconds},
                       {"bytes", bytes}};
}

void add_machines(const Job& job, std::size_t most, Json& view) {
  const JobRecord& record = *job.durable;
  Json& nodes = view["nodes"] = Json::array();
  if (record.progress.life.is_live())
    for (const Member& member : first_of(record.attempt->members, most))
      nodes.push_back(member.name);
  view["spare_workers"] = job.run ? job.spares.size() : 0;
  view["spares"] = first_of(job.spares, job.run ? most : 0);
  const std::vector<Straggler> slow = job.run ? stragglers_of(job) : std::vector<Straggler>();
  view["slow_workers"] = slow.size();
  Json& stragglers = view["stragglers"] = Json::array();
  for (const Straggler& one : first_of(slow, most))
    stragglers.push_back(
        {{"node", one.node}, {"resource", one.resource}, {"slowdown", one.slowdown}});
}

// Within one user's jobs and within the rest: the running, the waiting, and then the ended.
int prominence_of(const JobRecord& record, const std::string& first_user) {
  const Life& life = record.progress.life;
  return (record.spec->user == first_user ? 3 : 0) + (life.is_live() ? 2 : life.ended() ? 0 : 1);
}

}  // namespace

Json position_view(const Job& job) {
  const Progress& progress = job.durable->progress;
  return {{"state", progress.life.shown_state()},
          {"submitted", job.durable->spec->submitted},
          {"step", job.log.durable()},
          {"saved_step", saved_row_of(*job.durable).step}};
}

Json status_view(const Cluster& cluster, const Job& job, Detail detail) {
  const auto& [spec, attempt, progress] = *job.durable;
  Json view = summary_view(job);
  add_save(cluster, progress, view);
  const std::optional<Protection> protection = weakest_protection(cluster, job);
  view["protection"] = protection ? protection_view(cluster.domains, *protection) : Json();
  view["kept"] = kept_view(cluster, job);
  view["kept_trouble"] = kept_trouble(cluster, job);
  view["units"] = units_of(spec->settings);
  view["case"] = spec->case_text;
  view["conversion"] = start_report_of(*spec);
  view["warnings"] = warnings_of(cluster, job);
  view["history"] = attempt ? Json(attempt->history) : Json::array();
  view["takeovers"] = attempt ? Json(attempt->past_takeovers) : Json::array();
  view["lineages"] = attempt ? Json(attempt->lineages) : Json::array();
  view["breaks"] = progress.breaks;
  view["unsaved_steps"] = std::max<Index>(job.log.durable() - progress.resumes_after(), 0);
  view["blown_up"] = progress.life.is(Phase::blown_up);
  view["departed_step"] = progress.departed;
  view["shown_by"] = view["build"];
  // Release 0.1.0 can neither open these records nor take an attempt, so nobody is sent back to it.
  if (progress.departed && attempt->shown_by)
    view["shown_by"] =
        attempt->shown_by->layout.upright ? Json(attempt->shown_by->arithmetic.build) : Json();
  add_machines(job, detail == Detail::brief ? kMostNamesInBrief : std::dynamic_extent, view);
  view["step_breakdown"] = breakdown_view(job);
  view["last_hour"] = last_hour_view(job.last_hour);
  Json& snapshots = view["snapshots"] = Json::array();
  if (!lacks_parts(*job.durable->spec))
    for (const DatasetId& id : kept_datasets(cluster, job.id, DatasetKind::save))
      snapshots.push_back(id.step);
  return view;
}

Selected<Json> queue_view(const Cluster& cluster, const Selection& selection) {
  Selected<Json> selected;
  std::vector<std::pair<int, const Job*>> chosen;
  for (const auto& [id, job] : cluster.jobs) {
    if (!job.durable || job.is_rebuild()) continue;
    const auto& [spec, attempt, progress] = *job.durable;
    const std::string state = Json(progress.life.shown_state());
    ++selected.total;
    ++selected.counts[state];
    if (selection.takes_state(state) && (selection.user.empty() || selection.user == spec->user) &&
        selection.finds_words_in(
            {id, spec->settings.name, state, spec->user, progress.life.reason()}))
      chosen.emplace_back(
          selection.page ? prominence_of(*job.durable, selection.page->first_user) : 0, &job);
  }
  selected.matching = std::ssize(chosen);
  if (selection.page)
    keep_page(chosen, *selection.page, [](const auto& one, const auto& other) {
      return one.first != other.first ? one.first > other.first
                                      : NumericOrder()(other.second->id, one.second->id);
    });
  for (const auto& [prominence, job] : chosen) selected.entries.push_back(summary_view(*job));
  return selected;
}

Json usage_view(const Cluster& cluster) {
  struct Counts {
    Index workers = 0, running = 0, queued = 0, jobs = 0;
  };
  std::map<std::string, Counts> users;
  for (const auto& [user, usage] : cluster.ledger.usage) users[user];
  for (const auto& [id, job] : cluster.jobs) {
    if (!job.durable) continue;
    const auto& [spec, attempt, progress] = *job.durable;
    Counts& counts = users[spec->user];
    if (progress.life.is_live()) counts.workers += attempt->machines();
    if (job.is_rebuild()) continue;
    ++counts.jobs;
    if (progress.life.is_live()) ++counts.running;
    if (progress.life.shown_state() == JobState::queued) ++counts.queued;
  }
  Json view = Json::array();
  for (const auto& [user, counts] : users) {
    const Usage* const usage = find(cluster.ledger.usage, user);
    const Usage* const durable = find(cluster.durable_usage, user);  // a total must never fall
    view.push_back({{"user", user},
                    {"machine_hours", durable ? durable->seconds / kHour : 0},
                    {"recent_machine_hours", usage ? usage->recent_seconds / kHour : 0},
                    {"workers", counts.workers},
                    {"running", counts.running},
                    {"queued", counts.queued},
                    {"jobs", counts.jobs}});
  }
  return view;
}

Json logs_view(const Job& job) {
  return {{"job", job.id}, {"events", job.events}, {"step_breakdown", breakdown_view(job)}};
}

}  // namespace millrace::leader
