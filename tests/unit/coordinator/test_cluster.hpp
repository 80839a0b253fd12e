// Coordinators' stores in one process, each with a real etcd member, and no leader's logic.
#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>

#include "cluster/coordinator/credentials.hpp"
#include "cluster/coordinator/http/https_server.hpp"
#include "cluster/coordinator/store/member.hpp"
#include "cluster/coordinator/store/store.hpp"

namespace millrace::coordinator {

inline bool eventually(const std::function<bool()>& holds, double seconds = 60) {
  for (const double deadline = monotonic_seconds() + seconds; monotonic_seconds() < deadline;
       std::this_thread::sleep_for(Seconds(0.02))) {
    try {
      if (holds()) return true;
    } catch (const Unavailable&) {
    }
  }
  return false;
}

struct TestNode {
  explicit TestNode(Site where) : site(std::move(where)) {
    peers.hear_worker("one that remembers no age of this disk", {{"another", 1}});
  }

  HttpResponse answer(const IncomingRequest& request) {
    return request.path.ends_with("/hello") ? json_response(peers.own()) : files.answer(request);
  }
  // As Election does.
  Seconds watch_quorum() {
    bool is_ready = false, is_damaged = false;
    try {
      is_ready = member.obstacle().empty() && (read_head(etcd, Seconds(1)), true);
    } catch (const HeadDamaged&) {
      is_damaged = true;
      if (site.alone()) replace_head(etcd, read_spare_log(site).value_or(SparedEntries{}).head);
    } catch (const Unavailable&) {
    }
    peers.set(&Greeting::ready, is_ready);
    peers.set(&Greeting::has_damaged_head, is_damaged);
    return Seconds(0.05);
  }

  Site site;
  EtcdClient etcd{site.own.etcd_client, site.cluster};
  Peers peers{site};
  FileStore files{site};
  EtcdMember member{site, etcd, peers, files};
  HttpsServer server{listen_on(site.own.api),
                     site.cluster,
                     {[](const IncomingRequest&) { return Caller{}; },
                      [](const IncomingRequest&, std::uint64_t) { return nullptr; },
                      std::bind_front(&TestNode::answer, this)}};
  Background watcher{"watching", [this] { return watch_quorum(); }};
};

// A term claimed on one node, with its store loaded.
struct TestLeader {
  explicit TestLeader(TestNode& node)
      : term(node.etcd, claim(node), Seconds(20)),
        store(node.site, node.etcd, node.files, term),
        loaded(store.load()) {
    node.peers.set(&Greeting::leading, true);
    if (node.site.alone()) node.peers.set(&Greeting::unvouched, false);
  }

  static Head claim(TestNode& node) {
    std::optional<Head> claimed;
    EXPECT_TRUE(eventually([&] {
      claimed = claim_head(node.etcd, read_head(node.etcd, Seconds(1)), node.site.own.name);
      return claimed.has_value();
    }));
    return claimed.value();
  }

  Term term;
  RecordStore store;
  StoredState loaded;
};

class TestCluster {
 public:
  explicit TestCluster(int count) : nodes_(count) {
    std::signal(SIGPIPE, SIG_IGN);
    // A loopback address of this process's own, so that tests in parallel share no port.
    const std::string host = fmt::format("127.{}.{}.{}", 64 + (::getpid() >> 16),
                                         (::getpid() >> 8) & 255, ::getpid() & 255);
    std::vector<Descriptor> held;
    const auto free_address = [&] {
      return Address{host, port_of(held.emplace_back(listen_on({host, 0})))};
    };
    for (int index = 0; index < count; ++index)
      settings_.coordinators.push_back({fmt::format("c{}", index), "", free_address(),
                                        free_address(), free_address(), free_address()});
    init_cluster(folder(), settings_);
  }

  ClusterFolder folder() const { return {root_.path() / "cluster"}; }
  Path data_folder(int index) const { return root_.path() / settings_.coordinators[index].name; }
  const CoordinatorSettings& settings(int index) const { return settings_.coordinators[index]; }
  TestNode& operator[](int index) { return *nodes_[index]; }

  void start(int index) {
    create_folders(data_folder(index));
    nodes_[index] =
        std::make_unique<TestNode>(Site{folder(), settings_, settings(index), data_folder(index)});
  }
  void stop(int index) { nodes_[index].reset(); }
  bool is_ready(int index) { return nodes_[index]->peers.own().ready; }

  // Starts those that are down, and waits for all to take part.
  void start_all() {
    for (int index = 0; index < std::ssize(nodes_); ++index)
      if (!nodes_[index]) start(index);
    for (int index = 0; index < std::ssize(nodes_); ++index)
      if (!eventually([&] { return is_ready(index); }))
        fail("c{} is not ready: {}", index, nodes_[index]->member.obstacle());
  }

 private:
  TemporaryFolder root_;
  ClusterSettings settings_;
  std::vector<std::unique_ptr<TestNode>> nodes_;
};

}  // namespace millrace::coordinator
