// Records what each rank sends, waits for and computes in one real step.
#pragma once

#include <barrier>
#include <ctime>
#include <map>
#include <set>

#include "stepping/simulation.hpp"

namespace millrace {

struct Action {
  double work = 0;  // the share of the rank's arithmetic that comes before it
  MeshEvent event;
  std::string wait;  // which of the step's waits it belongs to, if it takes a message
};

// A handler sends its outputs each time that it has heard once more from all its sources.
struct Relay {
  std::set<Rank> sources;
  std::vector<MeshEvent> outputs;
};

struct RankTrace {
  std::vector<Action> actions;
  double last_work = 0;
  std::map<Tag, Relay> relays;
};

class StepRecorder {
 public:
  explicit StepRecorder(Team& team) : team_(team) {
    team.mesh.trace([this](const MeshEvent& event) { note(event); });
  }

  // Call it while no rank sends.
  void begin() { recording_ = true; }

  // Other programs disturb the timings, so each piece of work gets the least of its times.
  void record_step(Simulation& simulation) {
    std::vector<Action> earlier = std::exchange(trace_.actions, {});
    take_work();
    simulation.advance();
    const double last_work = take_work();
    trace_.last_work = earlier.empty() ? last_work : std::min(last_work, trace_.last_work);
    if (earlier.size() != trace_.actions.size()) return;
    for (std::size_t n = 0; n < earlier.size(); ++n)
      trace_.actions[n].work = std::min(trace_.actions[n].work, earlier[n].work);
  }

  // Call it once no rank sends any more.
  RankTrace finish() {
    double total = trace_.last_work;
    for (const Action& action : trace_.actions) total += action.work;
    trace_.last_work /= total;
    // A phase's waits count as one until it has been left for this share of the step.
    constexpr double kGap = 0.03;
    std::map<std::string, std::pair<int, double>> latest;
    double done = 0;
    for (Action& action : trace_.actions) {
      done += action.work /= total;
      if (action.event.kind != MeshEvent::Kind::taken) continue;
      auto& [count, when] = latest[action.wait];
      if (count == 0 || done - when > kGap) ++count;
      when = done;
      action.wait = fmt::format("{} {}", action.wait, count);
    }
    return trace_;
  }

 private:
  struct Handling {
    Relay* relay;
    std::vector<MeshEvent> outputs;
  };

  void note(const MeshEvent& event) {
    // Handlers of several ranks nest on the thread of whichever rank sent first.
    static thread_local std::vector<Handling> handling;
    if (!recording_) return;
    const std::lock_guard lock(mutex_);
    if (event.kind == MeshEvent::Kind::handler_began) {
      handling.push_back({&trace_.relays[event.tag]});
      handling.back().relay->sources.insert(event.peer);
    } else if (event.kind == MeshEvent::Kind::handler_ended) {
      if (!handling.back().outputs.empty())
        handling.back().relay->outputs = handling.back().outputs;
      handling.pop_back();
    } else if (event.kind != MeshEvent::Kind::sent && event.kind != MeshEvent::Kind::taken) {
      return;
    } else if (!handling.empty()) {
      handling.back().outputs.push_back(event);
    } else {
      trace_.actions.push_back({take_work(), event, std::string(team_.profile.current())});
    }
  }

  double take_work() {
    timespec used{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    const double now = static_cast<double>(used.tv_sec) + 1e-9 * static_cast<double>(used.tv_nsec);
    return now - std::exchange(worked_until_, now);
  }

  Team& team_;
  std::mutex mutex_;
  std::atomic<bool> recording_{false};
  double worked_until_ = 0;
  RankTrace trace_;
};

inline std::vector<RankTrace> trace_step(const Case& settings, const Layout& layout) {
  constexpr int kSteps = 5;
  std::vector<RankTrace> traces(layout.ranks());
  std::barrier everyone(layout.ranks());
  const auto record = [&](Team& team) {
    StepRecorder recorder(team);
    everyone.arrive_and_wait();
    Simulation simulation(settings, team);
    simulation.start();
    simulation.advance();
    everyone.arrive_and_wait();
    recorder.begin();
    everyone.arrive_and_wait();
    for (int step = 0; step < kSteps; ++step) recorder.record_step(simulation);
    everyone.arrive_and_wait();
    traces[team.rank().value] = recorder.finish();
  };
  run_in_process(layout, 1, record, settings.solver.exchange);
  return traces;
}

}  // namespace millrace
