#include "solver/run.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/table.hpp"
#include "base/wrong_bits.hpp"
#include "case/snapshot_times.hpp"
#include "saving/shard_writer.hpp"
#include "solver/beginning_reader.hpp"
#include "solver/new_realisation.hpp"
#include "solver/stored_start.hpp"
#include "solver/whole_lines.hpp"

namespace millrace::inline solver {
namespace {

// The worker keeps each row until the leader has it. At these limits plain rows take about 15 MB,
// and those of a wind farm, whose columns have their names, about 250 MB.
constexpr Index kMostUnloggedRows = 100'000;
constexpr Index kMostUnloggedValues = 2'500'000;
constexpr Seconds kRetryAfter{1};
// A flow is measured during the next step, and a rank may check what went into that as late as the
// end of that step. Rank 0 knows that every rank has done so once the step after it is over.
constexpr Index kStepsUntilChecked = 2;

class TimedSource final : public SummingSource {
 public:
  TimedSource(ArraySource& source, PauseTimes& times) : source_(source), times_(times) {}

  WordSum read_summed(std::string_view name, const View& into) override {
    return time(into.box, {}, [&] { return source_.read_summed(name, into); });
  }
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override {
    return time(box_of(fluctuation), {.is_float = !std::holds_alternative<View>(fluctuation)},
                [&] { return source_.read_split(name, fluctuation, profile); });
  }

 private:
  WordSum time(const Box& box, ArrayForm form, const std::function<WordSum()>& reading) {
    const double began = monotonic_seconds();
    const WordSum sum = reading();
    times_.reading += monotonic_seconds() - began;
    times_.bytes_read += box.size() * form.value_bytes();
    return sum;
  }

  ArraySource& source_;
  PauseTimes& times_;
};

}  // namespace

Run::Run(const SolverLaunch& launch, Team& team, WorkerLine& worker)
    : launch_(launch),
      settings_(launch.assignment.settings),
      team_(team),
      worker_(worker),
      simulation_(settings_, team),
      observers_(settings_, team),
      verdict_(team, Reduction::Over::job, Reduction::To::all, 0, 1) {
  simulation_.excuse_until(launch.assignment.excused_until);
  if (launch.assignment.records_lagging_p) observers_.record_lagging_p();
}

void Run::step_on(PeerLinks& links) try {
  // The row before a break is of the lost flow, so a job never ends with it.
  if (at_end() && !launch_.assignment.gap) return save({.last = true, .finished = true});
  for (bool last = false; !last;) {
    const Signal signal = step(leads() ? choose_signal(true) : Signal::none);
    if (simulation_.flow().step - 1 == begun_from_) finish_first_step();
    report_progress();

    std::optional<SaveNotice> notice = save_due(signal);
    if (!notice && signal != Signal::takeover) continue;
    const bool required = notice && (notice->required() || observers_.needs_save());
    const Verdict verdict = agree(required, notice && notice->last);
    if (verdict == Verdict::takeover) make_takeover(links, notice);
    if (verdict != Verdict::nothing && notice) save(*notice);
    last = notice && notice->last;
  }
} catch (const BlowUp&) {
  verify_on_every_rank();
  worker_.rows().release_until(verified_);
  throw;
}

std::optional<SaveNotice> Run::save_due(Signal signal) {
  const SaveNotice notice{.snapshot = pass_snapshot_times(),
                          .last = at_end() || signal == Signal::stop,
                          .finished = at_end(),
                          .converged = has_converged()};
  const bool is_due =
      notice.required() || observers_.needs_save() || signal == Signal::save || at_periodic_save();
  return is_due ? std::optional(notice) : std::nullopt;
}

Run::Signal Run::step(Signal sent) {
  const Profile::Phase phase(team_.profile, "other");
  meter_->begin_step();
  const auto received =
      static_cast<Signal>(observers_.step_and_observe(simulation_, static_cast<int>(sent)));
  verify_constants();
  answer_check_.after_step(simulation_.flow().step);
  meter_->end_step();
  return received;
}

// Rows lag, which would lengthen the pause that users have just waited through.
void Run::finish_first_step() {
  simulation_.settle();
  verify_on_every_rank();
  worker_.rows().release_until(verified_);
  meter_->report(status());  // the worker paces fragments by the step
  PauseTimes& pause = status().pause;
  pause.first_step = monotonic_seconds() - paused_at_ - pause.standstill();
  worker_.send();
  std::vector<std::string> parts;
  parts.reserve(kPauseParts.size());
  for (const auto& [name, part] : kPauseParts)
    parts.push_back(fmt::format("{} {:.2f} s", name, pause.*part));
  spdlog::info("rank {} is stepping on from step {}, with {} MB read: {}", team_.rank(),
               *begun_from_, pause.bytes_read / 1'000'000, fmt::join(parts, ", "));
}

Run::Signal Run::choose_signal(bool may_save) {
  const Directive directive = worker_.directive();
  if (directive.save_and_stop) return Signal::stop;
  if (is_takeover_due(directive)) return Signal::takeover;
  if (is_on_trial()) return Signal::none;
  const bool is_due = schedule_->take_request(directive, monotonic_seconds());
  status().timed_save = schedule_->timing();
  if (is_due && !may_save) schedule_->on_put_off();
  return is_due && may_save ? Signal::save : Signal::none;
}

void Run::report_progress() {
  collect_rows();
  worker_.rows().release_until(status().step - kStepsUntilChecked);
  if (!worker_.due()) return;
  meter_->report(status());
  worker_.send();
  if (!leads()) return;
  const Index most = std::min(kMostUnloggedRows, kMostUnloggedValues / worker_.rows().columns());
  worker_.await_directive([&](const Directive& directive) {
    return status().step - std::max(directive.logged, *status().first_step) < most;
  });
}

void Run::collect_rows() {
  status().step = simulation_.flow().step;
  if (!leads()) return;
  while (std::optional<Row> row = simulation_.take_row()) worker_.rows().add(std::move(*row));
}

void Run::verify_constants() const {
  const Profile::Phase phase(team_.profile, "checks");
  verify_tables();
  if (observers_.settings() != settings_ || simulation_.settings() != settings_)
    throw WrongBits("the case's settings");
}

// A flip stays, so this also vouches for whatever has been computed or copied from the state.
void Run::verify_everything() {
  const Profile::Phase phase(team_.profile, "checks");
  verify_constants();
  simulation_.verify();
  observers_.verify();
  answer_check_.verify();
}

// Returns once every row that has been made may be released.
void Run::verify_on_every_rank() {
  collect_rows();
  verify_everything();
  largest(0);
  verified_ = status().step;
}

void Run::begin(double launched_at) {
  paused_at_ = launched_at;
  status().pause.set_up = monotonic_seconds() - launched_at;
  const Assignment& assignment = launch_.assignment;
  // The steps that bridge a gap are not the shown steps of the same numbers.
  if (!assignment.gap) simulation_.repeat(assignment.shown_sizes);
  if (const std::optional<Manifest>& save = assignment.save) {
    read_beginning(*save, [&](ArraySource& arrays) {
      WholeLines fields(arrays, *save, settings_.grid, team_);
      simulation_.restore(save->header.scalars.at("simulation"), fields);
      observers_.restore(save->header.scalars.at("observers"), arrays);
      if (simulation_.flow().step > Step(0))
        passed_time_ = observers_.output_until(simulation_.flow());
    });
  } else if (const std::optional<Manifest>& start = assignment.start) {
    read_beginning(*start, [&](ArraySource& arrays) {
      start_from_stored(simulation_, assignment, arrays, team_);
    });
  } else {
    simulation_.start();
  }
  if (assignment.gap)
    bridge(simulation_, *assignment.gap, [&] {
      status().step = simulation_.flow().step;
      if (worker_.due()) worker_.send();
    });
  observers_.begin(simulation_.flow());
  largest(0);  // no rank claims to be stepping while another is still reading
  simulation_.repeat(assignment.shown_sizes);
  begun_from_ = simulation_.flow().step;
  status().pause.peers = monotonic_seconds() - paused_at_ - status().pause.standstill();
  start_stepping(monotonic_seconds());
}

void Run::start_stepping(double unsaved_since) {
  meter_.emplace(team_);
  schedule_.emplace(settings_.checkpoint.every_seconds, unsaved_since, monotonic_seconds());
  status().phase = SolverPhase::stepping;
  status().first_step = status().step = simulation_.flow().step;
  worker_.send();
}

void Run::read_beginning(const Manifest& manifest, const std::function<void(ArraySource&)>& use) {
  const double began = monotonic_seconds();
  worker_.await_fetch();
  status().pause.reading += monotonic_seconds() - began;
  BeginningReader reader(manifest, launch_);
  TimedSource arrays(reader, status().pause);
  try {
    use(arrays);
  } catch (...) {
    status().damage = reader.damage();
    throw;
  }
  status().damage = reader.damage();
}

// Steps that were shown may have had no `until_converged`, or a stricter one.
bool Run::has_converged() const {
  return observers_.end_job() && simulation_.flow().step >= launch_.assignment.shown;
}

bool Run::at_end() const {
  return settings_.time.reached_exactly(simulation_.flow().step, passed_time_) || has_converged();
}

bool Run::pass_snapshot_times() {
  const double now = with_rounding(simulation_.flow().time);
  const double before = std::exchange(passed_time_, now);
  return count_snapshot_times_exactly(settings_.output, before, now) > 0;
}

// A save that could not commit yet would hold up any required one behind it.
bool Run::is_on_trial() const {
  return launch_.assignment.on_trial && simulation_.flow().step < launch_.assignment.shown;
}

bool Run::at_periodic_save() const {
  const std::optional<Index>& period = settings_.checkpoint.every_steps;
  return period && !is_on_trial() && simulation_.flow().step.value % *period == 0;
}

// The shard of a save in flight would be left behind on the machine that gives up its rank.
bool Run::is_takeover_due(const Directive& directive) const {
  return directive.takeover && directive.takeover->number > takeover_begun_ &&
         schedule_->settled(directive);
}

// One save at a time is in flight, so that saves commit in order and disks hold two at most. Only
// rank 0 knows whether one is: a required save waits for it, and any other is put off.
Run::Verdict Run::agree(bool required, bool last) {
  Verdict verdict = Verdict::nothing;
  status().awaits_save = required;
  if (required) worker_.send();
  if (leads()) {
    const auto settled = [&](const Directive& directive) { return schedule_->settled(directive); };
    if (required) {
      worker_.rows().release_until(verified_);  // the save in flight cannot commit without them
      worker_.await_directive(settled);
    }
    const Directive directive = worker_.directive();
    if (!last && is_takeover_due(directive)) {
      verdict = Verdict::takeover;
      ordered_ = *directive.takeover;
    } else if (required || settled(directive)) {
      verdict = Verdict::save;
    } else {
      schedule_->on_put_off();
    }
  }
  verdict = static_cast<Verdict>(largest(static_cast<int>(verdict)));
  status().awaits_save = false;
  return verdict;
}

// Over all ranks, and so it waits for them all.
double Run::largest(double value) {
  verdict_.start({&value, 1});
  verdict_.finish({&value, 1});
  return value;
}

void Run::save(SaveNotice notice) {
  const Profile::Phase phase(team_.profile, "saving");
  const Flow flow = simulation_.flow();
  schedule_->on_save(flow.step, monotonic_seconds());
  simulation_.settle();
  SimulationState state = simulation_.state();
  const ObservedState observed = observers_.state(flow);
  state.arrays.insert(state.arrays.end(), observed.arrays.begin(), observed.arrays.end());

  const FieldInfo field{settings_.grid, flow.step, flow.time, settings_.flow.frame_velocity,
                        settings_.flow.expected_bulk_velocity};
  notice.step = flow.step;
  notice.header = {field,
                   {{"simulation", state.scalars},
                    {"observers", observed.scalars},
                    {"convergence", observed.convergence}}};
  if (!observed.records_scalars.empty())
    notice.records = {field, {{"records", observed.records_scalars}}};
  notice.ranks_without_records = observed.ranks_without_records;
  collect_rows();
  // Before a further step, the settled row would run ahead of its turn and leave a gap after it.
  if (notice.last) {
    verify_on_every_rank();
    worker_.rows().release_until(verified_);
  }
  meter_->report(status());
  if (leads()) {
    worker_.pending().notice = notice;
    worker_.send();
  }
  std::vector<WrittenShard> shards;
  if (auto shard = write(DatasetKind::save, state.arrays, notice.required()))
    shards.push_back(std::move(*shard));
  if (!observed.records.empty())
    shards.push_back(*write(DatasetKind::records, observed.records, true));
  verify_everything();
  verified_ = flow.step;
  worker_.pending().shards = std::move(shards);
  worker_.send();
}

// The leader abandons a save whose shard is missing. A required one is tried until it is written.
std::optional<WrittenShard> Run::write(DatasetKind kind, std::span<const NamedArray> arrays,
                                       bool required) {
  const AttemptId& attempt = launch_.assignment.id;
  DatasetId dataset{attempt.job, attempt.attempt, status().step, kind};
  std::optional<std::uint64_t> expected;
  for (const LostShard& lost : launch_.assignment.lost_shards)
    if (lost.dataset.step == dataset.step && lost.dataset.kind == kind)
      std::tie(dataset, expected) = std::tie(lost.dataset, lost.checksum);
  for (;;) {
    try {
      ShardRecord record = write_shard(launch_.storage_folder, {dataset, team_.rank()}, arrays,
                                       expected, team_.threads);
      status().save_error.clear();
      status().save_error_step = {};
      return WrittenShard{dataset, std::move(record)};
    } catch (const WrongBits&) {
      throw;
    } catch (const OtherContents&) {
      verify_everything();  // wrong bits would explain it
      throw;
    } catch (const std::runtime_error& error) {
      status().save_error = error.what();
      status().save_error_step = dataset.step;
    }
    worker_.send();
    if (!required) return std::nullopt;
    worker_.sleep_for(kRetryAfter);
  }
}

}  // namespace millrace::inline solver
