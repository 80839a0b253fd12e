#include "cluster/client/client.hpp"

#include <fmt/ranges.h>

#include <fstream>
#include <thread>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "cluster/protocol/https_connection.hpp"
#include "cluster/protocol/local_identity.hpp"
#include "cluster/protocol/percent_coding.hpp"

namespace millrace::inline client {
namespace {

constexpr int kUnavailable = 503;
constexpr double kAnswerSeconds = 5;
// A frozen coordinator accepts connections and says nothing. The first round passes it quickly;
// later ones allow for a machine that is merely busy.
constexpr double kFirstHandshakeSeconds = 1;
// A cluster that has never answered is more likely down than electing a leader.
constexpr double kDownSeconds = 4;
constexpr double kLongestPauseSeconds = 0.25;

using Failure = HttpsConnection::Failure;

std::string describe(Failure failure) {
  switch (failure) {
    case Failure::no_connection:
      return "cannot connect";
    case Failure::untrusted:
      return "its certificate does not match this folder's ca.pem";
    case Failure::no_authority:
      return "cannot read this folder's ca.pem";
    default:
      return "no answer";
  }
}

Json object_in(const std::string& body) {
  Json parsed = Json::parse(body, nullptr, false);
  return parsed.is_object() ? parsed : Json::object();
}

[[noreturn]] void throw_for(const HttpsConnection::Answer& response) {
  const Json body = object_in(response.body);
  const std::string message = body.value("error", fmt::format("HTTP status {}", response.status));
  if (body.value("temporary", false)) throw Unreachable(message);
  if (response.status == 404) throw NotFound(message);
  if (response.status == 429) throw Busy(message);
  if (response.status == 412) throw Superseded(message);
  if (response.status == 409) throw Refused(message);
  if (response.status >= 400 && response.status < 500) throw BadInput(message);
  throw std::runtime_error(message);
}

std::string escaped(const std::string& name) {
  if (name.empty()) throw BadInput("the name of a job, node or user cannot be empty");
  return percent_encoded(name);
}

}  // namespace

class Client::Connection {
 public:
  Connection(Address address, const ClusterFolder& folder)
      : address_(std::move(address)), folder_(folder), token_(folder.token()) {}

  const Address& address() const { return address_; }

  // The next request goes there, and reads the authority again.
  void renew(Address address) {
    address_ = std::move(address);
    http_.reset();
  }

  HttpsConnection::Answer send(const HttpRequest& request, double handshake_seconds,
                               std::vector<std::string> headers = {}) {
    if (!http_)
      http_ = std::make_unique<HttpsConnection>(
          address_, HttpsConnection::Credentials{folder_.authority_file()});
    if (const std::string identity = local_identity(folder_); !identity.empty())
      headers.push_back(fmt::format("{}: {}", kFolderHeader, identity));
    if (request.method != "GET") headers.push_back("Content-Type: " + request.content_type);
    return http_->send({request.method, request.path, token_, std::move(headers), request.body,
                        Seconds(handshake_seconds),
                        Seconds(kAnswerSeconds + request.work_seconds)});
  }

 private:
  Address address_;
  ClusterFolder folder_;
  std::string token_;
  std::unique_ptr<HttpsConnection> http_;
};

Client::Client(ClusterFolder folder, std::function<void()> check)
    : folder_(std::move(folder)), check_(std::move(check)) {
  for (const CoordinatorSettings& coordinator : folder_.settings().coordinators)
    connections_.emplace_back(coordinator.api, folder_);
  std::ifstream(hint_file()) >> hinted_;
  current_ = hinted_ % connections_.size();
}

Client::Client(Client&&) noexcept = default;
Client::~Client() = default;

Client Client::another(double patience_seconds) const {
  Client other(folder_, check_);
  other.patience_ = patience_seconds;
  other.ever_heard_ = ever_heard_;
  other.announcer_ = announcer_;
  return other;
}

void Client::set_announcer(std::function<void(std::string_view)> announcer) {
  announcer_ = std::move(announcer);
}

std::string Client::send(const HttpRequest& request) {
  const double start = monotonic_seconds();
  const std::size_t count = connections_.size();
  std::vector<std::string> failures(count);
  std::vector<bool> tried(count);
  bool heard = false;
  bool timed_out = false;
  std::string postponement;
  // A try that is given up may still arrive, even after later requests.
  std::vector<std::string> headers{"Idempotency-Key: " + to_hex(random_bytes(16))};
  if (request.body_checksum)
    headers.push_back(fmt::format("Body-XXH3: {:016x}", *request.body_checksum));
  for (std::size_t tries = 1;; ++tries) {
    check_();
    Connection& connection = connections_[current_];
    const double sent = monotonic_seconds();
    auto answer =
        connection.send(request, tries <= count ? kFirstHandshakeSeconds : kAnswerSeconds, headers);
    const bool is_own = answer && answer.status != kMisdirected;
    ever_heard_ = ever_heard_ || is_own;
    if (is_own && answer.status != kUnavailable) {
      remember_leader();
      if (answer.status / 100 != 2) throw_for(answer);
      return std::move(answer.body);
    }
    heard = heard || is_own;
    const bool connected = answer.failure == Failure::no_answer;
    timed_out = timed_out || (connected && monotonic_seconds() - sent >= kAnswerSeconds);
    const Json refusal = answer ? object_in(answer.body) : Json::object();
    if (refusal.value("behind", false)) throw Behind(refusal.value("error", ""));
    if (refusal.value("postponed", false)) postponement = refusal.value("error", "");
    if (request.method != "GET" && (connected || refusal.value("in_doubt", false)))
      may_have_repeated_ = true;
    failures[current_] = fmt::format("{}: {}", connection.address().text(),
                                     refusal.value("error", describe(answer.failure)));
    tried[current_] = true;
    const bool ends_round = tries % count == 0;
    if (ends_round) {
      tried.assign(count, false);
      read_folder_again();
    }
    current_ = next_to_try(refusal, tried);

    const double waited = monotonic_seconds() - start;
    if (tries >= count && waited >= (ever_heard_ ? patience_ : std::min(patience_, kDownSeconds))) {
      if (!postponement.empty()) throw Postponed(postponement);
      const std::string why =
          fmt::format("{} ({})",
                      heard ? "the cluster has no leader, which needs a quorum of coordinators"
                            : "no coordinator answers, so there is no quorum; is the cluster up?",
                      fmt::join(failures, "; "));
      if (timed_out) throw Unanswered(why);
      throw Unreachable(why);
    }
    if (ends_round)
      std::this_thread::sleep_for(Seconds(std::clamp(waited / 8, 0.02, kLongestPauseSeconds)));
  }
}

// A command that lasts for days may outlive the certificates, or a coordinator's address.
void Client::read_folder_again() {
  std::error_code error;
  if (std::filesystem::exists(folder_.path, error) || error)
    folder_missed_at_.reset();
  else if (!folder_missed_at_)
    folder_missed_at_ = monotonic_seconds();
  else if (monotonic_seconds() - *folder_missed_at_ > kUsualPatience)
    fail<BadInput>("the cluster does not answer, and its folder {} has been moved or removed",
                   folder_.path.string());
  try {
    const auto coordinators = folder_.settings().coordinators;
    for (std::size_t index = 0; index < std::min(coordinators.size(), connections_.size()); ++index)
      connections_[index].renew(coordinators[index].api);
  } catch (const BadInput&) {
    // The folder is being replaced, and the next round will find it whole.
  }
}

// It spares the next command a wait for a coordinator that is down. It is only a hint, so the
// folder may be read-only.
void Client::remember_leader() {
  if (std::exchange(hinted_, current_) != current_) std::ofstream(hint_file()) << current_;
}

// The one named as leader, or else the next, among those that have not failed in this round.
std::size_t Client::next_to_try(const Json& refusal, const std::vector<bool>& tried) const {
  std::size_t next = current_;
  for (std::size_t ahead = connections_.size() - 1; ahead > 0; --ahead) {
    const std::size_t candidate = (current_ + ahead) % connections_.size();
    if (tried[candidate]) continue;
    next = candidate;
    if (refusal.value("leader", Json()) == connections_[next].address().text()) break;
  }
  return next;
}

Json Client::get(const std::string& path) { return Json::parse(send({"GET", path})); }

Json Client::post(const std::string& path, const Json& body) {
  const std::string answer =
      send({"POST", path, body.dump(-1, ' ', false, Json::error_handler_t::replace)});
  return answer.empty() ? Json() : Json::parse(answer);
}

Json Client::post(const std::string& path) { return post(path, Json::object()); }

Json Client::order_with(const std::string& path, const std::function<Json()>& body) {
  may_have_repeated_ = false;
  while (true) {
    Json turn = get("/v1/user").value("turn", Json());
    Json request = body();
    request["turn"] = std::move(turn);
    try {
      return post(path, request);
    } catch (const Superseded&) {
      // No try of that request can change anything from now on.
    }
  }
}

Json Client::order(const std::string& path, const Json& body) {
  return order_with(path, [&] { return body; });
}

Json Client::order(const std::string& path) { return order(path, Json::object()); }

bool Client::is_ready(std::size_t coordinator) {
  const auto answer = connections_.at(coordinator).send({"GET", "/v1/health"}, kAnswerSeconds);
  return answer && object_in(answer.body).value("ready", false);
}

std::string job_path(const std::string& job) { return "/v1/jobs/" + escaped(job); }

std::string brief_status_path(const std::string& job) { return job_path(job) + "?brief"; }
std::string node_path(const std::string& node) { return "/v1/nodes/" + escaped(node); }

std::string user_path(const std::string& user) { return "/v1/users/" + escaped(user); }

}  // namespace millrace::inline client
