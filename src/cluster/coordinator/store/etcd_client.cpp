#include "cluster/coordinator/store/etcd_client.hpp"

#include "base/json.hpp"
#include "base/lanes.hpp"

#include "base/base64.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kPageKeys = 500;
constexpr Index kLanes = 4;
constexpr Index kMostWrites = 4;  // of one transaction
constexpr Seconds kPagePatience(10);
constexpr Seconds kMemberPatience(3);
constexpr Seconds kProbePatience(1.5);

// The keys that begin with `prefix`, whose last byte is ASCII.
Json key_range(const std::string& prefix) {
  const std::string open(1, '\0');  // at either end
  if (prefix.empty()) return {{"key", to_base64(open)}, {"range_end", to_base64(open)}};
  std::string end = prefix;
  ++end.back();
  return {{"key", to_base64(prefix)}, {"range_end", to_base64(end)}};
}

// The gateway leaves out whatever is empty, zero or false.
std::string value_of(const Json& pair) { return from_base64(pair.value("value", "")); }

std::optional<std::string> only_value(const Json& range) {
  if (!range.contains("kvs")) return std::nullopt;
  return value_of(range.at("kvs").at(0));
}

Json put(const std::string& key, const std::string& value) {
  return {{"request_put", {{"key", to_base64(key)}, {"value", to_base64(value)}}}};
}

Json read(const std::string& key) { return {{"request_range", {{"key", to_base64(key)}}}}; }

// It ends by reading each of the keys in `changes.values`.
Json transaction(const std::string& key, const std::optional<std::string>& expected,
                 const std::string& next, const Changes& changes) {
  Json condition = expected ? Json{{"target", "VALUE"}, {"value", to_base64(*expected)}}
                            : Json{{"target", "VERSION"}, {"version", 0}};
  condition["key"] = to_base64(key);
  Json request;
  request["compare"].push_back(condition);
  request["failure"].push_back(read(key));
  Json& operations = request["success"];
  operations.push_back(put(key, next));
  for (const auto& prefix : changes.removed_prefixes)
    operations.push_back(Json{{"request_delete_range", key_range(prefix)}});
  for (const auto& [changed, value] : changes.values)
    operations.push_back(value ? put(changed, *value)
                               : Json{{"request_delete_range", {{"key", to_base64(changed)}}}});
  for (const auto& [changed, value] : changes.values) operations.push_back(read(changed));
  return request;
}

bool reads_back(const Json& responses, const Changes& changes) {
  std::size_t place = responses.size() - changes.values.size();
  return std::ranges::all_of(changes.values, [&](const auto& change) {
    return only_value(responses.at(place++).at("response_range")) == change.second;
  });
}

}  // namespace

Values take_under(const std::string& prefix, Values& values) {
  Values taken;
  for (auto next = values.lower_bound(prefix);
       next != values.end() && next->first.starts_with(prefix);) {
    auto entry = values.extract(next++);
    entry.key().erase(0, prefix.size());
    taken.insert(taken.end(), std::move(entry));
  }
  return taken;
}

Json EtcdClient::call(const std::string& method, const Json& request, Seconds patience) {
  const auto post = [&] { return https_.post("/v3/" + method, request.dump(), patience); };
  HttpResponse response = post();
  // etcd fails the reads that are under way as its leadership passes on.
  if (response.status != 200 && method == "kv/range" &&
      response.body.find("leader changed") != std::string::npos)
    response = post();
  Json answer = Json::parse(response.body, nullptr, false);
  if (response.status == 200 && answer.is_object()) return answer;
  if (method == "kv/txn" && response.body.find("database space exceeded") != std::string::npos)
    disarm_quota_alarms();
  fail<Unavailable>("etcd answered {} with {}", method,
                    answer.is_object() ? answer.value("message", response.body) : response.body);
}

// Such an alarm is stored, and outlasts its cause. The member that raised it stops by itself.
void EtcdClient::disarm_quota_alarms() {
  Json raised = call("maintenance/alarm", {{"action", "GET"}}, kMemberPatience);
  for (Json& alarm : raised["alarms"]) {
    if (alarm.value("alarm", "") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    call("maintenance/alarm", alarm, kMemberPatience);
  }
}

LookedUp EtcdClient::look_up(const std::string& key, Seconds patience) {
  const Json range = call("kv/range", {{"key", to_base64(key)}}, patience);
  const auto number = [&](const char* path) {
    return std::stoll(range.value(Json::json_pointer(path), "0"));
  };
  return {only_value(range), number("/kvs/0/mod_revision"), number("/header/revision")};
}

// The put is in a branch that is never taken. It only keeps etcd from treating this as a read.
std::optional<std::string> EtcdClient::get_latest(const std::string& key, Seconds patience) {
  Json request;
  request["success"].push_back(read(key));
  request["failure"].push_back(put("never", ""));
  return only_value(call("kv/txn", request, patience).at("responses").at(0).at("response_range"));
}

// Most of the time goes into JSON, on both sides, so several pages are read at once.
Values EtcdClient::list(const std::string& prefix) {
  Json keys = key_range(prefix);
  keys["keys_only"] = true;
  std::vector<Json> pages{key_range(prefix)};
  Index count = 0;
  read_pages(keys, 20 * kPageKeys, [&](const std::string& key, const std::string&) {
    if (++count % kPageKeys != 0) return;
    pages.emplace_back(Json(pages.back()))["key"] = to_base64(key);
    pages[pages.size() - 2]["range_end"] = to_base64(key);
  });
  std::vector<Values> parts(pages.size());
  for_each_in_lanes(0, std::ssize(pages), kLanes, [&](Index page) {
    read_pages(pages[page], kPageKeys, [&](const std::string& key, std::string value) {
      parts[page].emplace(key.substr(prefix.size()), std::move(value));
    });
  });
  Values found;
  for (Values& part : parts) found.merge(part);
  return found;
}

void EtcdClient::scan(const std::string& prefix, Index revision, const Visit& visit) {
  Json request = key_range(prefix);
  request["revision"] = revision;
  read_pages(request, kPageKeys, [&](const std::string& key, std::string value) {
    visit(key.substr(prefix.size()), std::move(value));
  });
}

void EtcdClient::read_pages(Json request, Index page_keys, const Visit& visit) {
  request["limit"] = page_keys;
  for (std::string key;; request["key"] = to_base64(key + '\0')) {
    Json page = call("kv/range", request, kPagePatience);
    for (const Json& pair : page["kvs"])
      visit(key = from_base64(pair.at("key").get<std::string>()), value_of(pair));
    if (!page.value("more", false)) return;
  }
}

// A bit can flip between an entry's seal and etcd's log, and every member then stores it so. Hence
// the transaction reads back what it has written, and is made again until that is right.
std::optional<std::string> EtcdClient::swap(const std::string& key,
                                            std::optional<std::string> expected,
                                            const std::string& next, const Changes& changes,
                                            Seconds patience, bool is_repeated) {
  for (Index tries = 0; tries < kMostWrites; ++tries) {
    const Json answer = call("kv/txn", transaction(key, expected, next, changes), patience);
    const Json& responses = answer.at("responses");
    if (!answer.value("succeeded", false)) {
      std::optional<std::string> held = only_value(responses.at(0).at("response_range"));
      if (held != next || !is_repeated) return held;
    } else if (reads_back(responses, changes)) {
      return next;
    }
    expected = next;
  }
  fail<Unavailable>("etcd does not store what it is sent");
}

void EtcdClient::require_serving() {
  call("kv/range", {{"key", to_base64("any")}, {"serializable", true}}, kProbePatience);
}

void EtcdClient::require_quorum(double slowness) { get_latest("any", kMemberPatience * slowness); }

std::vector<EtcdMemberInfo> EtcdClient::members() {
  const Json answer = call("cluster/member/list", Json::object(), kMemberPatience);
  std::vector<EtcdMemberInfo> found;
  for (const Json& member : answer.at("members"))
    found.push_back({member.at("ID"), member.at("peerURLs").at(0), member.value("isLearner", false),
                     member.value("name", "")});
  return found;
}

Index EtcdClient::count_voters() {
  return std::ranges::count(members(), false, &EtcdMemberInfo::learner);
}

void EtcdClient::remove_member(const std::string& id) {
  call("cluster/member/remove", {{"ID", id}}, kMemberPatience);
}

void EtcdClient::add_learner(const std::string& peer_url) {
  call("cluster/member/add", {{"peerURLs", Json::array({peer_url})}, {"isLearner", true}},
       kMemberPatience);
}

void EtcdClient::rewrite(const EtcdMemberInfo& voter) {
  call("cluster/member/update", {{"ID", voter.id}, {"peerURLs", Json::array({voter.peer_url})}},
       kMemberPatience);
}

bool EtcdClient::leads() {
  const Json status = call("maintenance/status", Json::object(), kMemberPatience);
  return status.value("leader", "") == status.at("header").value("member_id", "unknown");
}

std::string EtcdClient::versions() {
  const HttpResponse response = https_.get("/version", "", kProbePatience);
  if (response.status != 200) fail<Unavailable>("etcd gave no version: {}", response.body);
  return response.body;
}

void EtcdClient::hand_over(const std::string& id) {
  call("maintenance/transfer-leadership", {{"targetID", id}}, kMemberPatience);
}

void EtcdClient::promote(const std::string& id) {
  call("cluster/member/promote", {{"ID", id}}, kMemberPatience);
}

std::vector<EtcdMemberInfo> members_known_to(const Address& peer, const ClusterFolder& cluster) {
  const HttpResponse response = HttpsClient(peer, cluster).get("/members", "", kMemberPatience);
  if (response.status != 200) fail<Unavailable>("etcd answered members with {}", response.body);
  std::vector<EtcdMemberInfo> found;
  for (const Json& member : Json::parse(response.body))
    found.push_back({"", member.at("peerURLs").at(0), member.value("isLearner", false),
                     member.value("name", "")});
  return found;
}

}  // namespace millrace::coordinator
