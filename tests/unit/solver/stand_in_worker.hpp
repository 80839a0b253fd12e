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
  // Every rank is on the node "here", whose storage is `folder`.
  StandInWorkers(Assignment assignment, const Path& folder) : id_(assignment.id), folder_(folder) {
    std::vector<Descriptor> listeners;
    for (Rank rank; rank.value < assignment.layout.ranks(); ++rank)
      assignment.peers[rank] = {"127.0.0.1",
                                port_of(listeners.emplace_back(listen_on({"127.0.0.1", 0})))};
    statuses.resize(listeners.size());
    for (Descriptor& listener : listeners) {
      std::array<int, 2> ends{};
      ::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
      solvers_.emplace_back(run_solver, Descriptor(ends[0]), std::move(listener));
      assignment.rank = Rank(std::ssize(links_));
      const auto& link = links_.emplace_back(network_.adopt(Descriptor(ends[1])));
      link->start({.on_frame = [this, rank = assignment.rank](const Bytes& frame) {
        inbox_.post([this, rank, update = decode<SolverUpdate>(frame)] { take(rank, update); });
      }});
      link->send(encode(launch_of(assignment)));
    }
  }

  void run_until(const std::function<bool()>& done) {
    while (!done()) inbox_.run(Seconds(1));
  }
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
    return {{id_.job, id_.attempt, notice.step}, notice.header, shards_.at(notice.step)};
  }

  bool commits = true;  // each save, once every rank has written it
  Directive directive;
  std::vector<SolverStatus> statuses;
  std::vector<Row> rows;
  std::vector<SaveNotice> notices;

 private:
  SolverLaunch launch_of(const Assignment& assignment) const {
    SolverLaunch launch{assignment, "here", folder_, "key"};
    launch.mesh = assignment.peers.at(assignment.rank);
    return launch;
  }

  void take(Rank rank, const SolverUpdate& update) {
    statuses[rank.value] = update.status;
    rows.insert(rows.end(), update.rows.begin(), update.rows.end());
    if (!rows.empty()) directive.logged = rows.back().step;
    if (update.notice) notices.push_back(*update.notice);
    for (WrittenShard shard : update.shards) {
      if (shard.dataset.kind != DatasetKind::save) continue;
      const Copy copy = Copy::whole(shard.dataset, shard.record);
      std::filesystem::rename(unsynced_path(folder_, copy), final_path(folder_, copy));
      shard.record.placement.owner = "here";
      std::vector<ShardRecord>& written = shards_[shard.dataset.step];
      written.push_back(shard.record);
      if (commits && written.size() == statuses.size()) directive.saved = shard.dataset.step;
    }
    direct();
  }

  AttemptId id_;
  Path folder_;
  std::map<Step, std::vector<ShardRecord>> shards_;
  Inbox inbox_;
  std::deque<std::jthread> solvers_;  // they return once the network has gone
  Network network_{ClusterKey{}};
  std::vector<std::shared_ptr<Link>> links_;
};

}  // namespace millrace
