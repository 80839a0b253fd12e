#include "cluster/coordinator/api/api.hpp"

#include "case/case_file.hpp"
#include "cluster/coordinator/api/metrics.hpp"
#include "cluster/coordinator/credentials.hpp"
#include "cluster/coordinator/page/page.hpp"
#include "cluster/coordinator/second_opinion.hpp"
#include "cluster/coordinator/store/advice.hpp"
#include "cluster/protocol/local_identity.hpp"
#include "cluster/protocol/percent_coding.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kLargestBody = Index{1} << 20;
// JSON may write a byte of a case file as three.
constexpr Index kLargestBodyWithCase = 3 * kLargestCaseBytes + (Index{64} << 10);
constexpr Index kLargestUnknownBody = Index{64} << 10;
constexpr Index kLargestUncountedAnswer = Index{128} << 10;
constexpr std::string_view kHeaderPath = "/v1/datasets/header";
constexpr std::string_view kReadPath = "/v1/datasets/read";
constexpr std::string_view kAcceptLossPath = "/v1/accept-loss";
constexpr std::chrono::seconds kTransferPatience(30);
constexpr Seconds kTokenPatience(3);
constexpr Seconds kRelayPatience(60);
constexpr Index kLargestPeerFile = Index{1} << 30;

// A shared answer depends on the address alone.
enum class Sharing { own, shared };

struct Route {
  std::string_view method;
  std::string_view path;  // a * stands for one part
  HttpResponse (*answer)(const Call&);
  Sharing sharing = Sharing::own;
};

constexpr Route kRoutes[] = {
    {"POST", "/v1/jobs", submit_job},
    {"GET", "/v1/jobs", show_jobs, Sharing::shared},
    {"GET", "/v1/queue", show_page_of_jobs, Sharing::shared},
    {"GET", "/v1/jobs/*", show_job, Sharing::shared},
    {"GET", "/v1/jobs/*/rows", show_rows},
    {"GET", "/v1/jobs/*/logs", show_logs, Sharing::shared},
    {"GET", "/v1/jobs/*/plots", show_plots, Sharing::shared},
    {"POST", "/v1/jobs/*/*", change_job},
    {"POST", kHeaderPath, show_header},
    {"POST", kReadPath, read_box},
    {"POST", "/v1/uploads", begin_upload},
    {"PUT", "/v1/uploads/*/*", upload_slab},
    {"POST", "/v1/uploads/*/*/place", place_slab},
    {"POST", "/v1/uploads/*/*/sent", accept_slab},
    {"POST", "/v1/uploads/*/fetch", fetch_slabs},
    {"PUT", "/v1/unpack/*", unpack_job},
    {"GET", "/v1/keep", show_keeping, Sharing::shared},
    {"POST", "/v1/keep", change_keeping},
    {"POST", "/v1/keep/trial", try_target},
    {"GET", "/v1/nodes", show_nodes, Sharing::shared},
    {"GET", "/v1/machines", show_page_of_nodes, Sharing::shared},
    // 0.4.0 lacks this path, and would delete saves on the other, whatever the body says.
    {"POST", "/v1/accept-loss/keep-saves", accept_loss},
    {"POST", "/v1/nodes/*/drain", drain_node},
    {"POST", "/v1/nodes/*/remove", remove_node},
    {"POST", kAcceptLossPath, accept_loss},
    {"POST", "/v1/wind-down", wind_down},
    {"POST", "/v1/rekey", rekey},
    {"GET", "/v1/usage", show_usage, Sharing::shared},
    {"POST", "/v1/users", add_user},
    {"GET", "/v1/user", show_user},
    {"GET", "/v1/users", show_users},
    {"POST", "/v1/users/*/remove", remove_user},
    {"GET", "/metrics", show_metrics, Sharing::shared},
};

// The parts of `path` that stand where `pattern` has stars, if the rest is the same.
std::optional<std::vector<std::string>> match(std::string_view pattern, std::string_view path) {
  std::vector<std::string> parts;
  for (const char expected : pattern) {
    if (path.empty() || (expected != '*' && expected != path.front())) return std::nullopt;
    const std::string_view taken = path.substr(0, expected == '*' ? path.find('/') : 1);
    if (expected == '*') parts.push_back(percent_decoded(taken));
    path.remove_prefix(taken.size());
  }
  return path.empty() ? std::optional(parts) : std::nullopt;
}

std::pair<Route, std::vector<std::string>> route_of(const IncomingRequest& request) {
  for (const Route& route : kRoutes)
    if (auto parts = match(route.path, request.path); parts && route.method == request.method)
      return {route, std::move(*parts)};
  throw HttpError(404, fmt::format("the API has no {} {}", request.method, request.path));
}

// The path and the parameters, but for `relay`.
std::string address_of(const IncomingRequest& request) {
  auto parameters = request.query;
  parameters.erase("relay");
  return with_query(request.path, parameters);
}

// Only an administrator can help, so clients need not try again.
HttpResponse behind(const std::string& why) {
  return json_response({{"error", why}, {"behind", true}, {"in_doubt", false}}, 503);
}

}  // namespace

Api::Api(const Site& site, const Election& election, Peers& peers, Rekeyer& rekeyer,
         FileStore& files)
    : site_(site),
      election_(election),
      peers_(peers),
      rekeyer_(rekeyer),
      files_(files),
      administrator_digest_(site.cluster.administrator_digest()),
      peer_digest_(digest_of(peer_token(site.cluster))),
      folder_(local_identity(site.cluster)),
      restores_(site, peers) {
  for (const auto& other : site.others()) others_.try_emplace(other.name, other.api, site.cluster);
}

// Digests are compared rather than tokens, so the time that it takes tells nothing of use.
void Api::require_peer(const IncomingRequest& request) const {
  if (digest_of(request.token) != peer_digest_)
    throw HttpError(401, "only this cluster's coordinators may ask that");
}

std::string Api::user_of(const IncomingRequest& request, Leadership& leadership) const {
  const std::string digest = digest_of(request.token);
  if (digest == administrator_digest_) return kAdministrator;
  if (auto user = leadership.store().user_with(digest)) return std::move(*user);
  leadership.confirm();
  throw HttpError(401, "the token is missing or not valid; `millrace user add` makes one");
}

// Only a leader knows the users. The coordinators' name is none that a user can have.
Caller Api::identify(const IncomingRequest& request) const {
  const std::string digest = digest_of(request.token);
  if (digest == peer_digest_) return {"the coordinators"};
  if (digest == administrator_digest_) return {kAdministrator};
  const auto leadership = election_.leadership();
  const auto user = leadership ? leadership->store().user_with(digest) : std::nullopt;
  if (!user) return {};
  return {*user, [this, digest] {
            const auto present = election_.leadership();
            return present && !present->store().user_with(digest);
          }};
}

// Only a known user may make a coordinator hold more than a small body.
std::shared_ptr<void> Api::admit(const IncomingRequest& request, std::uint64_t length) const {
  const auto require_at_most = [&](std::uint64_t limit) {
    if (length > limit)
      throw HttpError(413,
                      fmt::format("the body has {} bytes, and the limit is {}", length, limit));
  };
  if (request.path.starts_with(kPeerPrefix)) {
    require_peer(request);
    require_at_most(kLargestPeerFile);
    return nullptr;
  }
  const bool is_upload = request.method == "PUT";
  const bool has_case = request.path == "/v1/jobs" || match("/v1/jobs/*/amend", request.path);
  require_at_most(is_upload ? kLargestTransfer : has_case ? kLargestBodyWithCase : kLargestBody);
  if (!is_upload && request.path != kReadPath && length <= kLargestUnknownBody) return nullptr;

  const auto leadership = election_.leadership();
  if (!leadership) throw EarlyAnswer(unavailable(election_.excuse(), false));
  return transfers_.take(user_of(request, *leadership), 1, request.dismissed);
}

HttpResponse Api::answer(const IncomingRequest& request) const {
  if (!request.folder.empty() && !folder_.empty() && request.folder != folder_)
    throw HttpError(kMisdirected, "it runs in another copy of this cluster's folder");
  if (request.path == kReachPath) return answer_reach(request, site_.key);
  if (request.path == kRingPath) return rekeyer_.answer_peer(request);
  if (request.path.starts_with(kPeerPrefix))
    return request.path.ends_with("/hello") ? json_response(peers_.own()) : files_.answer(request);
  if (request.path == "/v1/health") return health();
  if (auto file = page_file(request.path)) return std::move(*file);
  if (request.method == "OPTIONS")
    return {200, "{}"};  // a browser asks this before it sends a token

  if (request.path == kRestorePath && request.method == "POST") return restore(request);

  const auto leadership = election_.leadership();
  if (!leadership && request.path == "/metrics") return metrics_of_follower(request);
  if (!peers_.own().awaits_restore_from.empty()) {
    if (!request.path.starts_with(kAcceptLossPath)) return behind(peers_.own().advice);
    if (is_administrator(request)) restores_.follow_advice();
  }
  if (const auto leader = leadership ? std::nullopt : election_.other_leader();
      leader && request.method == "GET" && request.query.contains("relay"))
    return relay(request, *leader);
  if (!leadership || !peers_.own().ready) return unavailable(election_.excuse(), false);
  try {
    if (const auto reason = leadership->await_workers();
        reason && !request.path.starts_with(kAcceptLossPath)) {
      user_of(request, *leadership);  // the reason names machines
      if (request.path == "/metrics") return follower_metrics(false);
      if (leadership->view(std::mem_fn(&Leader::waits_in_vain))) return behind(*reason);
      return unavailable(*reason, false);
    }
    if (const auto complaint = leadership->complaint();
        complaint && !request.path.starts_with(kAcceptLossPath)) {
      leadership->confirm();          // a deposed leader is behind too
      user_of(request, *leadership);  // the complaint names machines
      if (request.path == "/metrics") return follower_metrics(false);
      const auto other = other_records(peers_.view());
      if (!other) return behind(*complaint);
      return behind(other->are_newer
                        ? "nothing is shown, started or deleted, because " + other->advice
                        : fmt::format("{}. {}", *complaint, other->advice));
    }
    HttpResponse response = answer_user(request, *leadership);
    // Whatever it says, even "no such job", is shown only if no later term had begun.
    leadership->confirm();
    const std::string user = user_of(request, *leadership);  // it may have been removed meanwhile
    return counted(std::move(response), request, user);
  } catch (const Unavailable& error) {
    return unavailable(error.what(), true);
  }
}

bool Api::is_administrator(const IncomingRequest& request) const {
  return digest_of(request.token) == administrator_digest_;
}

HttpResponse Api::restore(const IncomingRequest& request) const {
  if (!is_administrator(request)) throw HttpError(403, "only the administrator may restore");
  const Restores::Outcome outcome = restores_.ask(request);
  if (outcome == Restores::Outcome::done) return json_response(Json::object());
  if (outcome == Restores::Outcome::declined) return behind(peers_.own().advice);
  return unavailable(election_.excuse(), true);
}

// One that waited for its share would hold the memory all the same, so it is refused at once.
HttpResponse Api::counted(HttpResponse response, const IncomingRequest& request,
                          const std::string& user) const {
  const Index bytes = std::ssize(response.body);
  const bool can_be_repeated = request.method == "GET" || request.path == kHeaderPath;
  if (bytes > kLargestUncountedAnswer && !response.share && can_be_repeated)
    response.share = other_bytes_.take(user, bytes, request.dismissed, Seconds(0));
  return response;
}

HttpResponse Api::answer_user(const IncomingRequest& request, Leadership& leadership) const {
  const std::string user = user_of(request, leadership);
  try {
    const auto [route, arguments] = route_of(request);
    const Call call{request,    arguments, user,       user == kAdministrator,
                    leadership, site_,     peers_,     rekeyer_,
                    site_.key,  plots_,    row_values_};
    if (route.sharing == Sharing::own) return route.answer(call);
    return shared_.get(fmt::format("{} {}", leadership.term(), address_of(request)),
                       std::bind_front(route.answer, call));
  } catch (const Unavailable&) {
    throw;
  } catch (...) {
    return error_response();
  }
}

// The path goes into another request's head, so it must be one of the API's, in plain characters.
HttpResponse Api::relay(const IncomingRequest& request, const CoordinatorSettings& leader) const {
  const auto [route, arguments] = route_of(request);
  if (!request.path.starts_with("/v1/") || !std::ranges::all_of(arguments, is_plain_name))
    throw HttpError(404, "there is nothing at that path to relay");
  return counted(others_.at(leader.name).get(address_of(request), request.token, kRelayPatience),
                 request, digest_of(request.token));
}

// Only the leader knows for sure which users' tokens work.
HttpResponse Api::metrics_of_follower(const IncomingRequest& request) const {
  if (digest_of(request.token) != administrator_digest_) {
    const auto leader = election_.other_leader();
    if (!leader) return unavailable(election_.excuse(), false);
    HttpResponse user = others_.at(leader->name).get("/v1/user", request.token, kTokenPatience);
    if (user.status != 200) return user;
  }
  return follower_metrics(peers_.own().ready);
}

HttpResponse Api::health() const {
  const bool has_quorum = peers_.own().ready;
  const bool leads = has_quorum && election_.leadership() != nullptr;
  return json_response({{"name", site_.own.name},
                        {"leader", leads},
                        {"ready", leads || (has_quorum && election_.other_leader().has_value())}});
}

HttpResponse Api::unavailable(const std::string& why, bool in_doubt) const {
  const auto leader = election_.other_leader();
  return json_response(
      {{"error", why}, {"leader", leader ? Json(leader->api) : Json()}, {"in_doubt", in_doubt}},
      503);
}

}  // namespace millrace::coordinator
