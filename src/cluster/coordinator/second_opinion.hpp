// A port that refuses the leader shows only that the leader cannot reach it: the refusal may come
// from a firewall on the way. So the other coordinators try it too.
#pragma once

#include <deque>
#include <map>

#include "cluster/coordinator/background.hpp"
#include "cluster/coordinator/http/https_client.hpp"
#include "cluster/coordinator/site.hpp"

namespace millrace::coordinator {

class Peers;

inline constexpr std::string_view kReachPath = "/peer/reach";

// Answers a peer's list of addresses with those at which a node of this cluster listens.
HttpResponse answer_reach(const IncomingRequest& request, const ClusterKey& key);

// Thread-safe.
class SecondOpinion {
 public:
  SecondOpinion(const Site& site, const Peers& peers);

  // Calls `if_closed`, on a thread of its own, unless another coordinator finds a node there.
  void ask(Address address, std::function<void()> if_closed);

 private:
  struct Question {
    Address address;
    std::function<void()> if_closed;
  };

  Seconds ask_peers();

  const Peers& peers_;
  std::map<std::string, HttpsClient> others_;
  std::mutex mutex_;
  std::deque<Question> questions_;
  Background asker_;
};

}  // namespace millrace::coordinator
