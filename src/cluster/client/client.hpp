// Requests to a cluster's HTTP API (docs/development/http-api.md), sent to whichever coordinator
// leads.
#pragma once

#include <functional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "cluster/protocol/cluster_settings.hpp"

namespace millrace::inline client {

// No leader answered in time, or it could not reach its workers. A change that was asked for may or
// may not have been made.
struct Unreachable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A coordinator took the request, and said nothing for as long as the request allows.
struct Unanswered : Unreachable {
  using Unreachable::Unreachable;
};

// The leader answers, but has asked for the request again later. The message says why.
struct Postponed : Unreachable {
  using Unreachable::Unreachable;
};

// The leader's records are older than some worker has seen, and it waits for an administrator.
struct Behind : Unreachable {
  using Unreachable::Unreachable;
};

struct NotFound : BadInput {
  using BadInput::BadInput;
};

// The user has as many such requests under way as one may.
struct Busy : Refused {
  using Refused::Refused;
};

// What the request was based on has changed since it was read.
struct Superseded : BadInput {
  using BadInput::BadInput;
};

struct HttpRequest {
  std::string method;
  std::string path;
  std::string body;
  std::string content_type = "application/json";
  double work_seconds = 0;  // how long the leader may rightly take, beyond an ordinary answer
  std::optional<std::uint64_t> body_checksum;
};

// For one thread. A request may be sent several times, with one key by which the leader knows it.
class Client {
 public:
  // Long enough for an election.
  static constexpr double kUsualPatience = 15;

  // `check` is called before each try, and may throw to give up.
  explicit Client(
      ClusterFolder folder, std::function<void()> check = [] {});
  Client(Client&&) noexcept;
  ~Client();

  // A client with connections of its own, which keeps trying for that long, and for at least one
  // round of the coordinators.
  Client another(double patience_seconds = kUsualPatience) const;

  void set_patience(double seconds) { patience_ = seconds; }

  // Tells the user why something takes long. `another` inherits the announcer.
  void set_announcer(std::function<void(std::string_view)> announcer);
  void announce(std::string_view line) const { announcer_(line); }

  // Throws if the command has been told to give up.
  void check() const { check_(); }

  // The answer's body. Throws BadInput or Refused as the leader says, or Unreachable.
  std::string send(const HttpRequest& request);
  Json get(const std::string& path);
  Json post(const std::string& path, const Json& body);
  Json post(const std::string& path);
  // A change that can undo no later one, however late a try of it arrives. If another order comes
  // first, `body` is made and sent anew.
  Json order_with(const std::string& path, const std::function<Json()>& body);
  Json order(const std::string& path, const Json& body);
  Json order(const std::string& path);
  // Whether a change may have taken effect unanswered, since the latest order began.
  bool may_have_repeated() const { return may_have_repeated_; }

  // Whether that coordinator, by its place in the settings, has caught up and knows a leader.
  bool is_ready(std::size_t coordinator);

  const ClusterFolder& folder() const { return folder_; }

 private:
  class Connection;
  Path hint_file() const { return folder_.path / ".last-leader"; }
  void read_folder_again();
  void remember_leader();
  std::size_t next_to_try(const Json& refusal, const std::vector<bool>& tried) const;

  ClusterFolder folder_;
  std::function<void()> check_;
  std::function<void(std::string_view)> announcer_ = [](std::string_view) {};
  double patience_ = kUsualPatience;
  std::vector<Connection> connections_;
  std::size_t current_ = 0;
  std::size_t hinted_ = 0;
  std::optional<double> folder_missed_at_;  // since when it has been gone
  bool ever_heard_ = false;
  bool may_have_repeated_ = false;
};

// These escape the name, so that it stays one part of the path.
std::string job_path(const std::string& job);
std::string brief_status_path(const std::string& job);
std::string node_path(const std::string& node);
std::string user_path(const std::string& user);

}  // namespace millrace::inline client
