#include "cluster/leader/requests/packed_job.hpp"

#include "case/case_file.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/requests/submissions.hpp"
#include "grid/start_grid.hpp"

namespace millrace::leader {
namespace {

constexpr std::size_t kLargestRecord = 8 << 20;
constexpr Attempt kMostAttempts{Index{1} << 40};

void require(bool holds, std::string_view what) {
  if (!holds) fail<BadInput>("the pack is not one that millrace wrote: its {} is impossible", what);
}

template <class T>
T record_named(const Request& request, const char* name) {
  const Bytes& bytes = request.body.at("records").at(name).get_binary();
  require(bytes.size() <= kLargestRecord, name);
  try {
    return unpack<T>(bytes);
  } catch (const std::runtime_error& error) {
    fail<BadInput>("cannot read the pack's job: {}", error.what());
  }
}

// The stored settings decide the bits, whatever this release would make of the case's text. The
// text has passed the checks that keep the leader's own arithmetic in range.
void require_possible(const JobSpec& spec) {
  const Case& settings = spec.settings;
  const Case written = parse_begun_case(spec.case_text, "its case");
  require(settings.grid.cells() == written.grid.cells(), "grid");
  Grid grid = settings.grid;
  settle_walls(grid, settings.walls.open);
  require(scalar_names(settings) == scalar_names(written), "list of scalars");
  const auto is_count = [](Index count) { return Range{1, kMostWorkers + 1}.contains(count); };
  const ResourceSettings& resources = settings.resources;
  require(is_count(spec.wanted) && is_count(spec.fewest) && spec.fewest <= spec.wanted &&
              Range{0, spec.wanted}.contains(spec.left_over) &&
              is_count(resources.workers.value_or(1)) &&
              is_count(resources.min_workers.value_or(1)) &&
              (!resources.layout || std::ranges::all_of(*resources.layout, is_count)),
          "count of workers");
  const auto is_period = [](Index steps) { return steps > 0; };
  const OutputSettings& output = settings.output;
  require(Range{1, kMostSteps + 1}.contains(settings.statistics.every_steps) &&
              is_period(settings.checkpoint.every_steps.value_or(1)) &&
              is_period(output.probe_every_steps) &&
              std::ranges::all_of(output.planes, is_period, &PlaneSettings::every_steps),
          "count of steps between samples, saves or records");
  for (const PlaneSettings& plane : output.planes)
    require(std::ranges::all_of(plane.stride, is_period), "stride of a plane or box");
  require(spec.file_name.size() <= kLongestLabel, "file name");
}

JobSpec spec_in(const Cluster& cluster, const Request& request) {
  auto spec = record_named<JobSpec>(request, "spec");
  require_possible(spec);
  // All is kept but what had a meaning only in the old cluster.
  spec.user = request.user;
  spec.request_id.clear();
  spec.request_sum.reset();
  spec.request_terms.clear();
  spec.request_mark.reset();
  spec.start.reset();
  spec.submitted = cluster.date;
  spec.clock_lag = cluster.clock_lag;
  spec.revision = 0;
  spec.after = {};
  spec.rebuild.reset();
  if (const Index workers = field<Index>(request.body, "workers").value_or(spec.wanted);
      workers != spec.wanted) {
    override_workers(spec.settings, workers);
    spec.wanted = workers;
    count_workers(cluster, spec);
  }
  return spec;
}

bool are_cuts(const std::vector<Index>& cuts, Index cells) {
  return cuts.size() > 1 && cuts.front() == 0 && cuts.back() == cells &&
         std::ranges::adjacent_find(cuts, std::greater_equal()) == cuts.end();
}

AttemptRecord attempt_in(const Request& request, const Grid& grid, Step step) {
  const auto packed = record_named<AttemptRecord>(request, "attempt");
  const Layout& layout = packed.layout;
  require(are_cuts(layout.x_cuts, layout.upright ? grid.nx : grid.ny()) &&
              are_cuts(layout.z_cuts, grid.nz),
          "layout");
  require(!packed.lineages.empty() && !packed.history.empty() &&
              Range{1, kMostWorkers + 1}.contains(packed.machines()),
          "history");
  AttemptRecord attempt{.layout = layout,
                        .arithmetic = packed.arithmetic,
                        .from = step,
                        .replay_to = step,
                        .lineages = packed.lineages,
                        .history = packed.history,
                        .past_takeovers = packed.past_takeovers};
  // Of those that began after the pack's step, only the last describes the layout.
  Lineage last = attempt.lineages.back();
  std::erase_if(attempt.lineages,
                [&](const Lineage& lineage) { return lineage.first_step > step; });
  if (std::exchange(last.first_step, step + 1) > step) attempt.lineages.push_back(last);
  return attempt;
}

}  // namespace

Json records_to_pack(const Job& job) {
  const auto& [spec, attempt, progress] = *job.durable;
  const StartKind start = spec->settings.initial.kind;
  if (spec->is_placeholder())
    fail<BadInput>("job {} cannot be packed: {}", job.id, progress.life.reason());
  if (!beginning(*job.durable) && (start == StartKind::file || start == StartKind::job))
    fail<BadInput>("job {} has no field to start from yet, so it cannot be packed", job.id);
  Json records{{"spec", pack(*spec)}, {"progress", pack(progress)}};
  if (attempt) {
    AttemptRecord without_machines = *attempt;
    without_machines.members.clear();
    without_machines.recipes.clear();
    records["attempt"] = pack(without_machines);
  }
  return records;
}

JobRecord record_in_pack(const Cluster& cluster, const Request& request) {
  JobRecord record{std::make_shared<const JobSpec>(spec_in(cluster, request))};
  Progress& progress = record.progress;
  progress.cause = "it was unpacked";
  const Step step = request.body.at("step");
  if (step == Step(0)) return record;

  const auto packed = record_named<Progress>(request, "progress");
  require(step > Step(0) && packed.attempt > Attempt(0) && packed.attempt < kMostAttempts, "step");
  record.attempt =
      std::make_shared<const AttemptRecord>(attempt_in(request, record.spec->settings.grid, step));
  progress.attempt = progress.ticket.number = packed.attempt;
  progress.started = packed.started;
  progress.saved_date = cluster.date;
  // A break after the save gave up steps that the pack does not have.
  std::ranges::copy_if(packed.breaks, std::back_inserter(progress.breaks),
                       [&](const Break& gap) { return gap.saved_step < step; });
  if (packed.life.is(Phase::finished) && packed.saved() == step) {
    progress.life = Life().halted(Phase::finished, "", packed.life.ended().value_or(cluster.date));
    progress.met_error = packed.met_error;
  }
  return record;
}

}  // namespace millrace::leader
