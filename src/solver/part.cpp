#include "solver/part.hpp"

#include <spdlog/spdlog.h>

namespace millrace::inline solver {
namespace {

constexpr Index kEpochsPerAttempt = Index{1} << 24;
constexpr Seconds kLookAgainAfter{0.02};

}  // namespace

RankPart::RankPart(const SolverLaunch& launch, PeerLinks& links, WorkerLine& worker)
    : launch_(launch), links_(links), worker_(worker) {}

void RankPart::play() {
  const Layout& layout = assignment_.layout;
  const Rank rank = assignment_.rank, counterpart = counterpart_in(layout);
  ThreadPool threads(launch_.threads);
  Profile profile;
  std::map<Rank, Seat> peers = seats_of(assignment_.peers);
  if (assignment_.predecessor) peers[counterpart] = {*assignment_.predecessor, rank};

  for (std::optional<Interval> interval;;) {
    const Index takeovers = interval ? interval->takeover.number : assignment_.joined;
    const Tag tag = join(takeovers, peers);
    std::unique_ptr<Mesh> earlier_mesh;  // the run refers to it
    Team team{layout, *mesh_, threads, profile, assignment_.settings.solver.exchange};
    Run run(launch_, takeovers, team, worker_);
    if (interval)
      run.resume(*interval);
    else if (assignment_.predecessor)
      succeed(run, tag);
    else
      run.begin();
    peers.erase(counterpart);

    const std::optional<Takeover> takeover = run.step_on();
    if (!takeover) return;
    const RankState state = run.pause();
    if (const auto own = takeover->successors.find(rank); own != takeover->successors.end()) {
      on_end_.reset();
      earlier_mesh = std::move(mesh_);
      const Tag handover = join(takeover->number, {{counterpart, {own->second, rank}}});
      hand_over(state, *mesh_, counterpart, handover);
    }
    interval = run.set_aside(*takeover, state);
    for (const auto& [peer, address] : takeover->successors)
      if (peers.contains(peer)) peers[peer].address = address;
  }
}

Tag RankPart::join(Index takeover, const std::map<Rank, Seat>& peers) {
  on_end_.reset();
  mesh_ = links_.join(assignment_.id.attempt.value * kEpochsPerAttempt + takeover, peers);
  on_end_.emplace(worker_.ended(), [this] { mesh_->abort("its worker has ended it"); });
  return mesh_->new_tag();
}

void RankPart::succeed(Run& run, Tag tag) {
  const Rank counterpart = counterpart_in(assignment_.layout);
  HandedState handed(*mesh_, counterpart, tag);
  while (!links_.is_connected()) worker_.sleep_for(kLookAgainAfter);
  worker_.pending().status.is_ready = true;
  worker_.send();

  const SaveNotice& notice = handed.await_notice();
  const double began = monotonic_seconds();
  const RankState state = run.restore_handed(notice, handed);
  spdlog::info("took over the state of step {} in {:.2f} s", notice.step,
               monotonic_seconds() - began);
  links_.dismiss(counterpart);
  run.succeed(state);
}

}  // namespace millrace::inline solver
