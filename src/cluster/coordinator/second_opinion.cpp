#include "cluster/coordinator/second_opinion.hpp"

#include <spdlog/spdlog.h>

#include <future>

#include "base/json.hpp"
#include "cluster/coordinator/store/peers.hpp"
#include "messages/link.hpp"

namespace millrace::coordinator {
namespace {

constexpr std::size_t kMostAtOnce = 64;
constexpr Seconds kConnectPatience(1);
constexpr Seconds kAnswerPatience(2);
constexpr Seconds kRest(60);

using Addresses = std::vector<Address>;

bool listens(const Address& address, const ClusterKey& key) {
  try {
    BlockingLink::connect(address, key, kConnectPatience);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

// One that does not answer is no witness.
Addresses reached_by(HttpsClient& peer, const Addresses& addresses) {
  try {
    const HttpResponse response =
        peer.post(std::string(kReachPath), Json{{"addresses", addresses}}.dump(), kAnswerPatience);
    return response.status == 200 ? Json::parse(response.body).get<Addresses>() : Addresses();
  } catch (const std::exception& error) {
    spdlog::warn("no second opinion on workers that seem to have stopped: {}", error.what());
    return {};
  }
}

}  // namespace

HttpResponse answer_reach(const IncomingRequest& request, const ClusterKey& key) {
  const auto addresses = json_body(request).at("addresses").get<Addresses>();
  if (addresses.size() > kMostAtOnce) throw HttpError(413, "those are too many addresses");
  std::vector<std::future<bool>> tries;
  tries.reserve(addresses.size());
  for (const Address& address : addresses)
    tries.push_back(std::async(std::launch::async, listens, address, key));
  Addresses reached;
  for (std::size_t i = 0; i < addresses.size(); ++i)
    if (tries[i].get()) reached.push_back(addresses[i]);
  return json_response(reached);
}

SecondOpinion::SecondOpinion(const Site& site, const Peers& peers)
    : peers_(peers), asker_("asking about stopped workers", [this] { return ask_peers(); }) {
  for (const auto& other : site.others())
    others_.try_emplace(other.name, other.api, site.cluster, peer_token(site.cluster));
}

void SecondOpinion::ask(Address address, std::function<void()> if_closed) {
  const std::lock_guard lock(mutex_);
  questions_.push_back({std::move(address), std::move(if_closed)});
  asker_.wake();
}

Seconds SecondOpinion::ask_peers() {
  std::vector<Question> open;
  Addresses addresses;
  for (const std::lock_guard lock(mutex_); !questions_.empty() && open.size() < kMostAtOnce;
       questions_.pop_front()) {
    addresses.push_back(questions_.front().address);
    open.push_back(std::move(questions_.front()));
  }
  if (open.empty()) return kRest;

  std::vector<std::future<Addresses>> answers;
  for (const auto& [name, greeting] : peers_.answering())
    answers.push_back(
        std::async(std::launch::async, reached_by, std::ref(others_.at(name)), addresses));
  for (std::future<Addresses>& answer : answers)
    for (const Address& reached : answer.get())
      if (std::erase_if(open, [&](const Question& each) { return each.address == reached; }) > 0)
        spdlog::warn("the worker at {} refuses this coordinator, but not others", reached.text());
  for (const Question& question : open) question.if_closed();
  return Seconds(0);
}

}  // namespace millrace::coordinator
