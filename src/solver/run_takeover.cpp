// The members of Run that give ranks to other processes while the job steps on.
//
// 1. The ranks come to rest, and each predecessor sends its state off. From then on, its peers send
//    its successor a copy of every message.
// 2. The job steps on. A successor reads the state, and *shadows* its predecessor: it takes the
//    same steps, but what it sends is dropped. It waits for no slow machine, so it catches up.
// 3. The ranks come to rest again. A successor that has its predecessor's bits takes its place.
//
// Until then nothing depends on a successor, so the loss of one only calls the takeover off.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/json.hpp"
#include "grid/view_sums.hpp"
#include "solver/run.hpp"
#include "solver/usage.hpp"

namespace millrace::inline solver {
namespace {

using Stage = SuccessorNews::Stage;

constexpr Seconds kLookAgainAfter{0.002};
// A successor that is no further behind has caught up within another step.
constexpr Index kNearSteps = 2;
// One that gains nothing in so many steps is no quicker than the job, which has to wait for it.
constexpr Index kStepsWithoutGain = 3;
// Saves by the clock are put off meanwhile, and a machine that has had notice is about to go.
constexpr double kLongestShadowingSeconds = 20;
constexpr double kLongestChaseSeconds = 4;  // of those, once the state has been read

// A poll has the largest of the ranks' answers to each of these.
enum Question : std::size_t {
  kIsBehind,
  kMustHurry,
  kObstacle,  // 0, kWithdrawn, or kFirstLost plus the rank of a successor that has failed
};
constexpr double kWithdrawn = 1;
constexpr double kFirstLost = 2;

// For the state and the copied messages that are on their way. It follows the memory that is free,
// so the ranks of one machine share it.
class Room {
 public:
  Index left() {
    if (monotonic_seconds() - measured_at_ > kStaleSeconds) {
      free_ = free_memory();
      measured_at_ = monotonic_seconds();
    }
    return std::max<Index>(free_ - kept_free_, 0);
  }

 private:
  static constexpr Index kPartOfFreeMemory = 4;
  static constexpr double kStaleSeconds = 0.01;

  Index free_ = free_memory();
  Index kept_free_ = free_ - free_ / kPartOfFreeMemory;
  double measured_at_ = monotonic_seconds();
};

// Judges a successor, once before each step.
class Chase {
 public:
  bool is_behind(Step step, const SuccessorNews& news) {
    if (news.stage == Stage::reading) return true;
    const double now = monotonic_seconds();
    began_ = std::min(began_, now);
    const Index lag = step - news.step;
    steps_without_gain_ = lag < least_lag_ ? 0 : steps_without_gain_ + 1;
    least_lag_ = std::min(least_lag_, lag);
    return lag > kNearSteps && steps_without_gain_ < kStepsWithoutGain &&
           now - began_ < kLongestChaseSeconds;
  }

 private:
  double began_ = INFINITY;
  Index least_lag_ = std::numeric_limits<Index>::max();
  Index steps_without_gain_ = 0;
};

}  // namespace

// One process's part in a takeover.
struct Run::Shadowing {
  // Whatever a predecessor decides by itself, its successor takes from it.
  void share(std::span<double> values) {
    if (successor) successor->tell(values);
    if (predecessor != nullptr) predecessor->hear(values);
  }

  PeerLinks& links;
  Takeover takeover;
  std::optional<Successor> successor;  // if it is leaving
  Predecessor* predecessor = nullptr;  // if it is coming
  PauseTimes pause;
  Room room;
};

void Run::make_takeover(PeerLinks& links, std::optional<SaveNotice>& save) {
  const double began = monotonic_seconds();
  simulation_.await_ghosts();
  const ObservedState observed = observers_.carry();
  Shadowing shadowing{links, decode<Takeover>(broadcast_(encode(ordered_)))};
  takeover_begun_ = shadowing.takeover.number;
  add_shadows(shadowing);
  shadowing.pause.settling = monotonic_seconds() - began;

  const auto own = shadowing.takeover.successors.find(team_.rank());
  if (own != shadowing.takeover.successors.end()) {
    const Rank counterpart = counterpart_in(team_.layout);
    const Seat seat{own->second, team_.rank()};
    Successor& successor =
        shadowing.successor.emplace(team_.mesh, counterpart, handover_tags_, [&] {
          worker_.sleep_for(kLookAgainAfter);
          return !links.lost_shadow();
        });
    links.add_shadow(counterpart, seat);
    if (!links.is_called_by(seat)) successor.count_as_failed();
    const SimulationState image = simulation_.state(Extent::image);
    std::vector<NamedArray> arrays = observed.arrays;
    arrays.insert(arrays.end(), image.arrays.begin(), image.arrays.end());
    successor.give({shadowing.takeover, image.scalars, observed.scalars, observed.records_scalars,
                    team_.mesh.tags_given(), began - schedule_->began(), save},
                   arrays, team_.threads, shadowing.room.left());
    shadowing.pause.copying = monotonic_seconds() - began - shadowing.pause.settling;
  }
  if (!step_in_shadow(shadowing, save) || !change_places(shadowing)) return;
  if (!shadowing.successor) return go_on_after(shadowing.takeover, save);
  worker_.await_end();
  throw MeshBroken("it has handed its rank over", std::nullopt);
}

void Run::succeed(PeerLinks& links) {
  const Rank counterpart = counterpart_in(team_.layout);
  Shadowing shadowing{links};
  Predecessor predecessor(team_.mesh, counterpart, handover_tags_,
                          [&] { return shadowing.room.left(); });
  shadowing.predecessor = &predecessor;
  links.mute_all_but(counterpart);
  while (!links.is_connected()) worker_.sleep_for(kLookAgainAfter);
  status().is_ready = true;
  worker_.send();

  std::optional<SaveNotice> due;
  double unsaved_since = 0;
  try {
    const HandoverNote note = predecessor.await_note();
    const double began = monotonic_seconds();
    shadowing.room = {};  // others may have taken memory while it waited
    shadowing.takeover = note.takeover;
    due = note.save;
    takeover_begun_ = note.takeover.number;
    add_shadows(shadowing);
    team_.mesh.skip_tags(note.tags);
    observers_.take_over(note.observers, note.records, predecessor);
    simulation_.restore(note.simulation, predecessor, Extent::image);
    simulation_.repeat(launch_.assignment.shown_sizes);
    passed_time_ = with_rounding(simulation_.flow().time);
    observers_.begin(simulation_.flow());
    unsaved_since = began - note.unsaved;
    meter_.emplace(team_);
    spdlog::info("rank {} is shadowing from step {}, with {} MB read in {:.2f} s", team_.rank(),
                 simulation_.flow().step, predecessor.news.bytes_read / 1'000'000,
                 monotonic_seconds() - began);
    if (!step_in_shadow(shadowing, due) || !change_places(shadowing))
      throw MeshBroken("the job has gone on without it", std::nullopt);
  } catch (...) {
    predecessor.news.stage = Stage::failed;
    predecessor.send_news();
    throw;
  }
  links.dismiss(counterpart);
  status().takeover = shadowing.takeover.number;
  worker_.rows() = {};  // its predecessor has sent those so far
  go_on_after(shadowing.takeover, due);
  start_stepping(unsaved_since);
  if (due) save(*due);
}

void Run::add_shadows(Shadowing& shadowing) {
  for (const auto& [peer, address] : shadowing.takeover.successors)
    if (peer != team_.rank() && launch_.assignment.peers.contains(peer))
      shadowing.links.add_shadow(peer, {address, peer});
}

// No save is made meanwhile, since its shard would be left behind on a machine that leaves.
bool Run::step_in_shadow(Shadowing& shadowing, std::optional<SaveNotice>& save) {
  const double began = monotonic_seconds(), usual_step = status().seconds_per_step;
  Chase chase;
  Index steps = 0;
  Poll poll{};
  for (bool is_behind = true; is_behind && !save; ++steps) {
    const Step now = simulation_.flow().step;
    poll = {};
    poll[kObstacle] = obstacle_to(shadowing);
    bool must_hurry = shadowing.room.left() == 0;
    if (shadowing.successor) {
      const SuccessorNews& news = shadowing.successor->news();
      poll[kIsBehind] = chase.is_behind(now, news) ? 1 : 0;
      must_hurry |= news.room == 0 || monotonic_seconds() - began > kLongestShadowingSeconds;
    }
    poll[kMustHurry] = must_hurry ? 1 : 0;
    if (Predecessor* const predecessor = shadowing.predecessor) {
      predecessor->news.stage = Stage::stepping;
      predecessor->news.step = now;
      predecessor->send_news();
    }
    double sent = leads() && !shadowing.predecessor ? static_cast<int>(choose_signal(false)) : 0;
    shadowing.share({&sent, 1});
    shadowing.share(poll);

    poll_.start(poll);
    const Signal signal = step(static_cast<Signal>(sent));
    shadowing.predecessor != nullptr ? collect_rows() : report_progress();
    save = save_due(signal);
    poll_.finish(poll);
    is_behind = poll[kIsBehind] > 0 && poll[kMustHurry] == 0 && poll[kObstacle] == 0;
  }
  PauseTimes& pause = shadowing.pause;
  pause.shadowed = monotonic_seconds() - began;
  pause.slowed = std::max(pause.shadowed - static_cast<double>(steps) * usual_step, 0.0);
  return !is_called_off(shadowing, save && save->last ? kWithdrawn : poll[kObstacle]);
}

// The ranks that stay keep their mesh and all that is built on it, so nothing may be in flight.
bool Run::change_places(Shadowing& shadowing) {
  const double began = monotonic_seconds();
  const bool moves = shadowing.successor || shadowing.predecessor != nullptr;
  // The old rank 0 must send all its rows, and rows are sent only once every rank has been checked.
  const bool ends_rows = shadowing.takeover.successors.contains(Rank(0));
  simulation_.await_ghosts();
  if (ends_rows) simulation_.settle();
  collect_rows();
  const ObservedState observed = observers_.carry();
  std::uint64_t sum = 0;
  if (moves) {
    const SimulationState image = simulation_.state(Extent::image);
    sum = bit_sum(image.arrays) + bit_sum(observed.arrays);
    for (const Bytes* scalars : {&image.scalars, &observed.scalars, &observed.records_scalars})
      sum = checksum(*scalars, sum);
  }
  if (moves || ends_rows) verify_everything();
  const double rested = monotonic_seconds();

  if (Predecessor* const predecessor = shadowing.predecessor) {
    predecessor->news = {.stage = Stage::at_rest, .sum = sum};
    predecessor->send_news();
  }
  // Either machine may be at fault, so neither is accused.
  if (std::optional<Successor>& successor = shadowing.successor;
      successor &&
      successor->await([](const SuccessorNews& news) { return news.stage == Stage::at_rest; }) &&
      successor->news().sum != sum)
    throw MeshBroken(fmt::format("rank {} and its successor have other bits", team_.rank()), {});
  Poll poll{};
  poll[kObstacle] = obstacle_to(shadowing);
  shadowing.share(poll);
  poll_.start(poll);
  poll_.finish(poll);
  if (is_called_off(shadowing, poll[kObstacle])) return false;

  PauseTimes& pause = shadowing.pause;
  pause.settling += rested - began;
  pause.peers = monotonic_seconds() - rested;
  std::array times{pause.settling, pause.copying, pause.peers, pause.shadowed, pause.slowed};
  shadowing.share(times);
  std::tie(pause.settling, pause.copying, pause.peers, pause.shadowed, pause.slowed) =
      std::tuple_cat(times);
  if (ends_rows) verified_ = status().step;
  if (shadowing.predecessor != nullptr) {
    status().pause = pause;
  } else if (shadowing.successor || leads()) {  // news from every rank would swamp the leader
    status().takeover = shadowing.takeover.number;
    worker_.rows().release_until(verified_);
    worker_.send();
  }
  if (!shadowing.successor) shadowing.links.promote_shadows();
  return true;
}

void Run::go_on_after(const Takeover& takeover, std::optional<SaveNotice>& save) {
  if (takeover.then_saves && !save && !is_on_trial()) save.emplace();
  team_.mesh.take_seconds_sending();  // some of its lines are new
  largest(0);  // a predecessor is ended once successors say that they step, so none may need it
}

double Run::obstacle_to(Shadowing& shadowing) {
  if (shadowing.predecessor != nullptr) return 0;
  std::optional<Rank> lost = shadowing.links.lost_shadow();
  if (lost == counterpart_in(team_.layout) ||
      (!lost && shadowing.successor && shadowing.successor->news().stage == Stage::failed))
    lost = team_.rank();
  if (lost) return kFirstLost + static_cast<double>(lost->value);
  if (!leads()) return 0;
  const std::optional<Takeover> wanted = worker_.directive().takeover;
  return wanted && wanted->number == shadowing.takeover.number ? 0 : kWithdrawn;
}

bool Run::is_called_off(Shadowing& shadowing, double obstacle) {
  if (obstacle == 0) return false;
  shadowing.links.drop_shadows();
  if (!leads()) return true;
  status().called_off = {shadowing.takeover.number};
  if (obstacle >= kFirstLost) status().called_off.lost = Rank(std::llround(obstacle - kFirstLost));
  worker_.send();
  return true;
}

}  // namespace millrace::inline solver
