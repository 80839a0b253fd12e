// Runs solvers on threads, and plays their workers and leader.
#pragma once

#include <sys/socket.h>

#include <deque>
#include <thread>

#include "base/inbox.hpp"
#include "base/json.hpp"
#include "cluster/protocol/attempt.hpp"
#include "messages/link.hpp"
#include "saving/copy_file.hpp"
#include "solver/solver.hpp"

namespace millrace {

class StandInWorkers {
 public:
  // Takes what `run_solver` does.
  using Starter = std::function<void(Descriptor worker_socket, Descriptor port)>;

  // Every rank is on the node "here", whose storage is `folder`. A `starter` replaces the threads.
  StandInWorkers(Assignment assignment, Path folder, Starter starter = {}, int threads = 1)
      : assignment_(std::move(assignment)),
        folder_(std::move(folder)),
        starter_(std::move(starter)),
        threads_(threads) {
    std::vector<Descriptor> listeners;
    for (Rank rank; rank.value < assignment_.layout.ranks(); ++rank)
      assignment_.peers[rank] = address_of(listeners.emplace_back(listen_on({"127.0.0.1", 0})));
    for (Rank rank; Descriptor & listener : listeners) {
      Assignment own = assignment_;
      own.rank = rank;
      start(own, std::move(listener));
      ++rank;
    }
  }

  // Starts successors for `ranks`, whose statuses follow the others', and waits until they are
  // ready. `spoil` may change what each is told.
  Takeover plan_takeover(const std::vector<Rank>& ranks,
                         const std::function<void(Assignment&)>& spoil = {}) {
    Takeover takeover{++takeovers_};
    for (const Rank rank : ranks) {
      Descriptor listener = listen_on({"127.0.0.1", 0});
      Assignment planned = assignment_;
      planned.rank = rank;
      planned.joined = takeover.number;
      planned.predecessor = assignment_.peers.at(rank);
      takeover.successors[rank] = planned.peers[rank] = address_of(listener);
      if (spoil) spoil(planned);
      start(planned, std::move(listener));
    }
    run_until([&] {
      return std::all_of(statuses.end() - std::ssize(ranks), statuses.end(),
                         std::mem_fn(&SolverStatus::is_ready));
    });
    return takeover;
  }

  // Orders the latest that was planned. Once it is made, it ends the solvers that were replaced,
  // and puts their successors' statuses in their places.
  void make(const Takeover& takeover) {
    directive.takeover = takeover;
    direct();
    const std::size_t ranks = assignment_.peers.size();
    run_until([&] {
      return std::all_of(statuses.begin() + std::ssize(assignment_.peers), statuses.end(),
                         [&](const SolverStatus& status) {
                           return status.first_step &&
                                  std::ranges::count(rows, *status.first_step, &Row::step) > 0;
                         });
    });
    for (std::size_t place = ranks; const auto& [rank, address] : takeover.successors) {
      hang_up(rank);
      links_[rank.value] = links_[place];
      statuses[rank.value] = statuses[place++];
      assignment_.peers[rank] = address;
    }
    call_off();
  }

  // Forgets the successors that are left, and hangs up on any that has no rank.
  void call_off() {
    const auto members = links_.begin() + std::ssize(assignment_.peers);
    for (auto link = members; link != links_.end(); ++link)
      if (std::find(links_.begin(), members, *link) == members) (*link)->close();
    links_.resize(assignment_.peers.size());
    statuses.resize(links_.size());
    direct();
  }

  void run_until(const std::function<bool()>& done) {
    while (!done()) run_for(Seconds(1));
  }
  // Or until there is news.
  void run_for(Seconds time) { inbox_.run(time); }
  void run_to_the_end() {
    run_until([&] {
      return std::ranges::all_of(statuses, [](const SolverStatus& status) {
        return status.phase > SolverPhase::stepping;
      });
    });
  }
  void direct() { links_.front()->send(encode(directive)); }
  void hang_up(Rank rank) { links_[rank.value]->close(); }

  Manifest manifest_of(const SaveNotice& notice) const {
    return {{assignment_.id.job, assignment_.id.attempt, notice.step},
            notice.header,
            shards_.at(notice.step)};
  }

  bool commits = true;  // each save, once every rank has written it
  Directive directive;
  std::vector<SolverStatus> statuses;
  std::vector<Row> rows;
  std::vector<SaveNotice> notices;
  std::map<std::pair<DatasetId, Rank>, std::uint64_t> checksums;  // of every shard

 private:
  static Address address_of(const Descriptor& listener) { return {"127.0.0.1", port_of(listener)}; }

  void start(const Assignment& assignment, Descriptor listener) {
    std::array<int, 2> ends{};
    ::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
    if (starter_)
      starter_(Descriptor(ends[0]), std::move(listener));
    else
      solvers_.emplace_back(run_solver, Descriptor(ends[0]), std::move(listener));
    statuses.emplace_back();
    const auto& link = links_.emplace_back(network_.adopt(Descriptor(ends[1])));
    link->start({.on_frame = [this, from = std::weak_ptr(link)](const Bytes& frame) {
      inbox_.post([this, from, update = decode<SolverUpdate>(frame)] {
        if (const auto found = std::ranges::find(links_, from.lock()); found != links_.end())
          take(found - links_.begin(), update);
      });
    }});
    link->send(encode(SolverLaunch{
        assignment, "here", folder_, {"key"}, threads_, assignment.peers.at(assignment.rank)}));
  }

  void take(Index place, const SolverUpdate& update) {
    if (update.quiet_peers) return;
    statuses[place] = update.status;
    // A new rank 0 may be heard before the old one's last rows.
    for (const Row& row : update.rows)
      rows.insert(std::ranges::upper_bound(rows, row.step, {}, &Row::step), row);
    if (!rows.empty()) directive.logged = rows.back().step;
    if (update.notice) notices.push_back(*update.notice);
    for (WrittenShard shard : update.shards) {
      checksums[{shard.dataset, shard.record.rank}] = shard.record.checksum;
      if (shard.dataset.kind != DatasetKind::save) continue;
      const Copy copy = Copy::whole(shard.dataset, shard.record);
      std::filesystem::rename(unsynced_path(folder_, copy), final_path(folder_, copy));
      shard.record.placement.owner = "here";
      std::vector<ShardRecord>& written = shards_[shard.dataset.step];
      written.push_back(shard.record);
      if (commits && written.size() == assignment_.peers.size())
        directive.saved = shard.dataset.step;
    }
    direct();
  }

  Assignment assignment_;  // with the present peers
  Index takeovers_ = 0;
  Path folder_;
  Starter starter_;
  int threads_;  // of each solver
  std::map<Step, std::vector<ShardRecord>> shards_;
  Inbox inbox_;
  std::deque<std::jthread> solvers_;  // they return once the network has gone
  Network network_{ClusterKey{}};
  std::vector<std::shared_ptr<Link>> links_;
};

}  // namespace millrace
