// Runs the leader's logic on one job, in simulated time, on machines of unequal and wandering
// speed. It prints the leader's decisions, the steps gained by them, and its longest calls.
//
//   balance_benchmark CASE WORKERS SPARES SECONDS SEED [TRACE]
//
// TRACE is what busy_trace.py recorded of a pinned job. Each machine then plays back the busy times
// of one that was recorded. Without it, speeds are drawn at random.
#include <fstream>
#include <random>

#include "base/clock.hpp"
#include "base/quantile.hpp"
#include "case/case_file.hpp"
#include "cluster/leader/leader.hpp"
#include "planning/uneven_cuts.hpp"

namespace millrace {
namespace {

constexpr double kSampleSeconds = 3;
constexpr double kSaveSeconds = 4.5;
constexpr double kStartSeconds = 5;
constexpr double kStepOverBusiest = 1.05;

using Series = std::vector<double>;  // a machine's cost in each sample, relative to the median's

std::vector<Series> read_trace(const Path& file) {
  std::map<std::string, Series> by_name;
  std::vector<double> all;
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    const Json sample = Json::parse(line);
    for (const Json& worker : sample.at("workers"))
      if (const Json& busy = worker.at("busy_seconds_per_step"); !busy.is_null())
        all.push_back(by_name[worker.at("name")].emplace_back(busy));
  }
  if (all.empty()) fail("{} has no busy times", file.string());
  const double usual = median(all);
  std::vector<Series> recorded;
  for (auto& [name, series] : by_name) {
    for (double& cost : series) cost /= usual;
    recorded.push_back(series);
  }
  return recorded;
}

// As shared machines were seen to be: a lasting speed, of which one in twenty-five is far below
// the usual; a quick wander; and a slow one.
Series draw_series(std::mt19937_64& random, Index samples) {
  std::normal_distribution<double> normal;
  const double lasting = std::exp(0.11 * normal(random)) * (random() % 25 == 0 ? 1.7 : 1);
  double quick = 0.13 * normal(random), slow = 0.05 * normal(random);
  Series series;
  while (std::ssize(series) < samples) {
    quick = 0.55 * quick + 0.11 * normal(random);
    slow = 0.98 * slow + 0.01 * normal(random);
    series.push_back(lasting * std::exp(quick + slow));
  }
  return series;
}

struct Machine {
  Heartbeat beat;
  Duty duty;
  Series costs;

  // A short series is played forwards and backwards in turn.
  double cost_at(double now) const {
    const Index size = std::ssize(costs), place = std::lround(now / kSampleSeconds) % (2 * size);
    return costs[place < size ? place : 2 * size - 1 - place];
  }
};

class Trial {
 public:
  Trial(Case settings, const std::vector<Series>& costs, bool reports_busy)
      : settings_(std::move(settings)), reports_busy_(reports_busy) {
    for (const Series& series : costs) {
      const std::string name = fmt::format("worker-{}", machines_.size());
      const WorkerInfo info{.name = name,
                            .rack = name,
                            .boot_id = name,
                            .storage = {name, 1},
                            .memory_bytes = Index{4} << 30,
                            .disk_bytes = Index{8} << 30};
      machines_[name] = {{.info = info, .term = 1, .free_disk_bytes = info.disk_bytes}, {}, series};
    }
  }

  // Returns the steps taken.
  double run(double seconds) {
    for (; now_ < seconds; ++now_) {
      advance();
      for (const auto& [name, machine] : machines_) leader_.on_heartbeat(now_, machine.beat);
      if (now_ == kStartSeconds)
        timed("submit", [&] {
          leader_.on_request(now_, 1, {"ada", false, "submit", "", {{"settings", settings_}}});
        });
      timed("tick", [&] { leader_.on_tick(now_); });
      while (take_output()) {
      }
    }
    for (const auto& [call, longest] : longest_) fmt::print("{} {:.0f} ms; ", call, 1e3 * longest);
    fmt::print("{:.0f} steps\n", steps_);
    return steps_;
  }

 private:
  void timed(const char* name, const auto& call) {
    const double began = monotonic_seconds();
    call();
    longest_[name] = std::max(longest_[name], monotonic_seconds() - began);
  }

  // Returns whether there may be more.
  bool take_output() {
    Leader::Output output;
    timed("output", [&] { output = leader_.take_output(now_); });
    for (const std::string& note : output.notes) fmt::print("{:5.0f} s  {}\n", now_, note);
    for (const auto& [id, reply] : output.replies)
      if (reply.status != 200) fail("{}", reply.body.dump());
    for (auto& [name, orders] : output.orders) obey(machines_.at(name), std::move(orders));
    if (output.batch) timed("commit", [&] { leader_.on_committed(now_); });
    return output.batch || !output.orders.empty();
  }

  void obey(Machine& machine, Orders orders) {
    if (!orders.duty) return machine.beat.attempt.reset();
    machine.duty = std::move(*orders.duty);
    if (!machine.duty.assignment) return;
    const Assignment& assignment = *machine.duty.assignment;
    machine.beat.attempt = AttemptReport{assignment.id, assignment.rank};
    if (assignment.rank != Rank(0)) return;
    first_ = &machine;
    layout_ = assignment.layout;
    work_ = BusyModel(settings_, layout_, {}, false).of(layout_);
    steps_from_ = now_ + kStartSeconds;
    saved_at_.reset();
  }

  void advance() {
    if (first_ == nullptr || !first_->beat.attempt || now_ < steps_from_) return;
    double step = 0;
    for (auto& [name, machine] : machines_)
      if (auto& report = machine.beat.attempt) {
        report->status.phase = SolverPhase::stepping;
        const double busy = machine.cost_at(now_) * work_[report->rank.value];
        report->status.busy_seconds_per_step = reports_busy_ ? busy : 0;
        step = std::max(step, kStepOverBusiest * busy);
      }
    AttemptReport& report = *first_->beat.attempt;
    report.status.seconds_per_step = step;
    if (first_->duty.directive.save_and_stop && !saved_at_) saved_at_ = now_ + kSaveSeconds;
    if (!saved_at_) steps_ += 1 / step;
    const Step last(static_cast<Index>(steps_));
    report.rows.clear();
    for (Step next = first_->duty.directive.logged + 1; next <= last; ++next)
      report.rows.push_back(
          {.step = next, .time = 1e-6 * static_cast<double>(next.value), .dt = 1e-6});
    if (saved_at_ && now_ >= *saved_at_) save(last);
  }

  void save(Step step) {
    first_->beat.attempt->notices = {
        {.step = step, .header = {{settings_.grid, step}}, .last = true}};
    for (auto& [name, machine] : machines_)
      if (auto& report = machine.beat.attempt) {
        const Box block = layout_.block(report->rank, settings_.grid.nx);
        report->shards = {
            {{report->id.job, report->id.attempt, step},
             {report->rank, {{"u", block}}, 40 * block.size(), 1, machine.duty.placement}}};
      }
  }

  Case settings_;
  bool reports_busy_;  // if not, the leader never has cause to move the job
  Leader leader_{1, {}, {}, 0, 0};
  std::map<NodeName, Machine> machines_;
  double now_ = 0;
  Machine* first_ = nullptr;
  Layout layout_;
  std::vector<double> work_;
  double steps_from_ = 0;
  std::optional<double> saved_at_;
  double steps_ = 0;
  std::map<std::string, double> longest_;
};

void compare(const std::vector<std::string>& words) {
  if (words.size() < 6) fail("usage: balance_benchmark CASE WORKERS SPARES SECONDS SEED [TRACE]");
  Case settings = parse_case(read_file(words[1]), words[1]);
  const Index workers = std::stol(words[2]), spares = std::stol(words[3]);
  const double seconds = std::stod(words[4]);
  settings.resources = {.workers = workers};

  std::mt19937_64 random(std::stoul(words[5]));
  std::vector<Series> recorded = words.size() > 6 ? read_trace(words[6]) : std::vector<Series>();
  std::ranges::shuffle(recorded, random);
  std::vector<Series> costs;
  for (Index machine = 0; machine < workers + spares; ++machine) {
    if (recorded.empty()) {
      costs.push_back(draw_series(random, std::lround(seconds / kSampleSeconds)));
      continue;
    }
    Series& series = costs.emplace_back(recorded[machine % std::ssize(recorded)]);
    // Machines that play back one series must not do so in step.
    std::rotate(series.begin(), series.begin() + static_cast<Index>(random() % series.size()),
                series.end());
  }
  const double moved = Trial(settings, costs, true).run(seconds);
  fmt::print("{:.2f} times the steps of a job that never moves\n",
             moved / Trial(settings, costs, false).run(seconds));
}

}  // namespace
}  // namespace millrace

int main(int count, char** words) {
  try {
    millrace::compare({words, words + count});
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
