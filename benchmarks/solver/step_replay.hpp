// Plays a recorded step over and over in simulated time, on machines that freeze at random.
#pragma once

#include <queue>
#include <random>

#include "base/error.hpp"
#include "planning/planner.hpp"
#include "step_trace.hpp"

namespace millrace {

struct ReplaySettings {
  double arithmetic_seconds = 0;  // a rank a step
  double byte_scale = 1;          // the recorded grid may be shorter in x than the one modelled
  double freezes_per_second = 0;  // over the job
  std::set<std::string> skipped_waits;
  Index steps = 1000;
};

// A freeze stops a machine's arithmetic and its relaying, but not its kernel's sending.
class Replay {
 public:
  Replay(const std::vector<RankTrace>& traces, ReplaySettings settings)
      : traces_(traces), settings_(std::move(settings)), machines_(traces.size()) {
    for (Index rank = 0; rank < std::ssize(traces); ++rank) {
      machines_[rank].random.seed(rank + 1);
      machines_[rank].freeze_at = draw_gap(machines_[rank]);
      work_on(rank);
    }
  }

  double seconds_per_step() {
    while (!agenda_.empty()) {
      const Appointment next = agenda_.top();
      agenda_.pop();
      now_ = next.time;
      next.happen();
    }
    for (const Machine& machine : machines_)
      if (machine.steps_done < settings_.steps) fail("the recorded step does not repeat");
    return now_ / static_cast<double>(settings_.steps);
  }

 private:
  static constexpr double kFreezeSeconds = 0.2;
  // TCP takes about half of a core when the link is full.
  static constexpr double kCoreShare = 0.5;

  using Stream = std::pair<Rank, Tag>;
  struct Machine {
    std::mt19937_64 random;
    double freeze_at = 0;  // the first freeze that has not ended
    double link_free_at = 0;
    double sending_work = 0;
    std::size_t next_action = 0;
    Index steps_done = 0;
    std::map<Stream, Index> mail;  // negative after a wait is skipped
    std::optional<Stream> awaited;
  };
  struct Appointment {
    double time;
    Index order;
    std::function<void()> happen;
    bool operator<(const Appointment& other) const {
      return std::tie(time, order) > std::tie(other.time, other.order);
    }
  };

  void at(double time, std::function<void()> happen) {
    agenda_.push({time, ++appointments_, std::move(happen)});
  }

  double draw_gap(Machine& machine) const {
    if (settings_.freezes_per_second == 0) return INFINITY;
    const double rate = settings_.freezes_per_second / static_cast<double>(machines_.size());
    return std::exponential_distribution(rate)(machine.random);
  }

  // Runs `then` once the machine has been awake for `seconds` more.
  void after_awake(Index rank, double seconds, std::function<void()> then) {
    Machine& machine = machines_[rank];
    while (machine.freeze_at + kFreezeSeconds <= now_)
      machine.freeze_at += kFreezeSeconds + draw_gap(machine);
    const double awake = std::max(machine.freeze_at - now_, 0.0);
    if (seconds < awake) return at(now_ + seconds, std::move(then));
    at(machine.freeze_at + kFreezeSeconds,
       [this, rank, left = seconds - awake, then = std::move(then)] {
         after_awake(rank, left, then);
       });
  }

  void work_on(Index rank) {
    Machine& machine = machines_[rank];
    const RankTrace& trace = traces_[rank];
    double work = 0;
    if (machine.next_action == trace.actions.size()) {
      if (++machine.steps_done == settings_.steps) return;
      machine.next_action = 0;
      work = trace.last_work;
    }
    const Action& action = trace.actions[machine.next_action++];
    work = (work + action.work) * settings_.arithmetic_seconds;
    after_awake(rank, work + std::exchange(machine.sending_work, 0),
                [this, rank, &action] { act(rank, action); });
  }

  void act(Index rank, const Action& action) {
    Machine& machine = machines_[rank];
    const Stream stream{action.event.peer, action.event.tag};
    if (action.event.kind == MeshEvent::Kind::sent) {
      send(rank, action.event);
    } else if (--machine.mail[stream] < 0 && !settings_.skipped_waits.contains(action.wait)) {
      machine.awaited = stream;
      return;
    }
    work_on(rank);
  }

  void send(Index rank, const MeshEvent& message) {
    Machine& machine = machines_[rank];
    const auto arrive = [this, rank, &message] {
      deliver(message.peer.value, {Rank(rank), message.tag});
    };
    if (message.peer.value == rank) return at(now_, arrive);
    const bool express = lane_of(message.tag) == Lane::express;
    const double bytes = static_cast<double>(message.bytes) * (express ? 1 : settings_.byte_scale);
    const double seconds = figures_.message_seconds + bytes / figures_.network_bytes_per_second;
    machine.sending_work += kCoreShare * seconds;
    machine.link_free_at = std::max(machine.link_free_at, now_) + seconds;
    const double latency = figures_.exchange_seconds - 2 * figures_.message_seconds;
    at((express ? now_ + seconds : machine.link_free_at) + latency, arrive);
  }

  void deliver(Index rank, Stream stream) {
    Machine& machine = machines_[rank];
    if (++machine.mail[stream] >= 0 && machine.awaited == stream) {
      machine.awaited.reset();
      return work_on(rank);
    }
    const auto found = traces_[rank].relays.find(stream.second);
    if (found == traces_[rank].relays.end()) return;
    const Relay& relay = found->second;
    for (const Rank source : relay.sources)
      if (machine.mail[{source, stream.second}] == 0) return;
    for (const Rank source : relay.sources) --machine.mail[{source, stream.second}];
    after_awake(rank, 0, [this, rank, &relay] {
      for (const MeshEvent& output : relay.outputs) send(rank, output);
    });
  }

  const std::vector<RankTrace>& traces_;
  ReplaySettings settings_;
  MachineFigures figures_;
  std::vector<Machine> machines_;
  std::priority_queue<Appointment> agenda_;
  Index appointments_ = 0;
  double now_ = 0;
};

}  // namespace millrace
