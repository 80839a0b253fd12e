#include "cluster/coordinator/api/call.hpp"
#include "cluster/coordinator/credentials.hpp"
#include "cluster/coordinator/descriptors.hpp"
#include "cluster/coordinator/store/advice.hpp"

namespace millrace::coordinator {
namespace {

constexpr std::size_t kLongestUserName = 64;

void require_administrator(const Call& call) {
  if (!call.administrator) throw HttpError(403, "only the administrator may add or remove users");
}

bool is_user(const Call& call, const std::string& name) {
  return std::ranges::count(call.leadership.store().users(), name) > 0;
}

// Returns whether the leader knew of that outcome of the request already.
bool note(const Call& call, const std::string& outcome, bool is_made, bool revokes) {
  const Json turn = is_made ? Json() : json_body(call.request).value("turn", Json());
  const Reply reply = call.ask("user_changed", outcome,
                               {{"is_made", is_made}, {"revokes", revokes}, {"turn", turn}});
  if (reply.status / 100 == 4)
    throw HttpError(reply.status, reply.body.at("error").get<std::string>());
  if (reply.status != 200) throw Unavailable(reply.body.at("error").get<std::string>());
  return reply.body.at("is_known");
}

// A worker that does not answer ends them by itself, within kRightsLeaseSeconds.
void await_end_of_old_rights(Leadership& leadership) {
  const Index era = leadership.view(std::mem_fn(&Leader::era));
  while (leadership.view([&](const Leader& leader) { return leader.honours_rights_before(era); })) {
    if (leadership.is_over()) fail<Unavailable>("this coordinator no longer leads");
    std::this_thread::sleep_for(Seconds(0.02));
  }
}

// Another try of the same request changes nothing, whatever has been done to the user since.
void change_user_once(const Call& call, const std::string& change, bool revokes,
                      const std::function<void()>& make) {
  static std::mutex changing;
  if (const std::lock_guard lock(changing); !note(call, change, false, revokes)) {
    make();
    note(call, change, true, revokes);
  }
  if (revokes) await_end_of_old_rights(call.leadership);
}

// An operator may take another down on this word, so one that may be about to give up its vote and
// fetch the records again is not yet up, unless none has better ones.
bool is_up(const Call& call, const Greeting& greeting) {
  // One that was frozen during a restore still says that it is ready, in its old epoch.
  if (!greeting.ready || greeting.disk.epoch != call.peers.own().disk.epoch) return false;
  if (call.site.alone()) return true;
  if (!greeting.is_damaged()) return greeting.has_sound_entries.has_value();
  return call.peers.own().is_damaged() &&
         call.peers.count([](const Greeting& other) { return !other.is_damaged(); }) == 0;
}

std::string note_on(const Greeting& greeting, Index workers) {
  std::string trouble = greeting.trouble();
  if (!trouble.empty() || !greeting.descriptor_limit) return trouble;
  return lack_of_descriptors(*greeting.descriptor_limit, workers).value_or("");
}

Json describe(const Call& call, const CoordinatorSettings& coordinator,
              const std::optional<Greeting>& greeting) {
  return {{"name", coordinator.name},
          {"role", "coordinator"},
          {"state", !greeting                ? "down"
                    : is_up(call, *greeting) ? "up"
                                             : "joining"},
          {"rack", coordinator.rack.empty() ? coordinator.name : coordinator.rack},
          {"job", nullptr},
          {"pid", greeting ? Json(greeting->pid) : Json()},
          {"data_dir", greeting ? Json(greeting->data_dir) : Json()},
          {"address", coordinator.api},
          {"build", greeting && !greeting->build.empty() ? Json(greeting->build) : Json()},
          {"slow", greeting && greeting->has_slow_disk() ? Json("disk") : Json()},
          {"free_disk_bytes", greeting ? Json(greeting->free_disk_bytes) : Json()},
          {"descriptor_limit", greeting ? Json(greeting->descriptor_limit) : Json()},
          {"leader", coordinator.name == call.site.own.name}};
}

}  // namespace

Json coordinators_of(const Call& call, Index workers) {
  Json nodes = Json::array();
  auto greetings = call.peers.answering();
  greetings[call.site.own.name] = call.peers.own();
  auto silent = call.peers.silent();
  for (const auto& coordinator : call.site.settings.coordinators) {
    const auto found = greetings.find(coordinator.name);
    nodes.push_back(describe(
        call, coordinator, found == greetings.end() ? std::nullopt : std::optional(found->second)));
    nodes.back()["note"] =
        found == greetings.end() ? silent[coordinator.name] : note_on(found->second, workers);
  }
  return nodes;
}

HttpResponse drain_node(const Call& call) {
  return response_for(call.ask("drain", call.arguments.at(0), json_body(call.request)));
}

HttpResponse remove_node(const Call& call) {
  return response_for(call.ask("remove", call.arguments.at(0), json_body(call.request)));
}

HttpResponse accept_loss(const Call& call) {
  if (!call.administrator) throw HttpError(403, "only the administrator may accept a loss");
  Json body = json_body(call.request);
  if (call.request.path.ends_with("/keep-saves")) body["delete_saves"] = false;
  if (body.contains("delete_saves") && !body["delete_saves"].is_boolean())
    throw HttpError(400, "delete_saves must be true or false");
  while (call.leadership.view(std::mem_fn(&Leader::is_gathering_marks)) &&
         !call.leadership.is_over())
    std::this_thread::sleep_for(Seconds(0.05));
  if (const auto other = other_records(call.peers.view());
      other && other->are_newer && body.value("delete_saves", false))
    fail<BadInput>("nothing was done, because {}. To give them up, stop it first", other->advice);
  return response_for(call.ask("accept-loss", "", body));
}

HttpResponse wind_down(const Call& call) {
  return response_for(call.ask("wind-down", "", Json::object()));
}

HttpResponse rekey(const Call& call) {
  if (!call.administrator) throw HttpError(403, "only the administrator may replace node.key");
  if (const Json body = json_body(call.request); body.contains("generation"))
    call.rekeyer.ask(body["generation"], body.value("without", std::set<NodeName>()),
                     body.value("admit", false));
  return json_response(call.rekeyer.progress());
}

HttpResponse show_usage(const Call& call) {
  return json_response(call.leadership.view(std::mem_fn(&Leader::usage)));
}

HttpResponse show_user(const Call& call) {
  return json_response(
      {{"name", call.user}, {"turn", call.leadership.view(std::mem_fn(&Leader::turn))}});
}

HttpResponse show_users(const Call& call) { return json_response(call.leadership.store().users()); }

HttpResponse remove_user(const Call& call) {
  require_administrator(call);
  const std::string& name = call.arguments.at(0);
  change_user_once(call, "remove " + name, true, [&] {
    const bool is_unknown = !is_user(call, name);
    // An earlier try may have removed the user, and failed before it ended the rights.
    if (note(call, "miss " + name, is_unknown, true) || is_unknown) {
      await_end_of_old_rights(call.leadership);
      throw HttpError(404, fmt::format("there is no user {}", name));
    }
    call.leadership.set_user(name, std::nullopt);
  });
  return json_response({{"name", name}});
}

HttpResponse add_user(const Call& call) {
  require_administrator(call);
  const std::string name = json_body(call.request).at("name");
  if (!is_plain_name(name) || name.size() > kLongestUserName)
    fail<BadInput>("a user's name has from 1 to {} ASCII letters, digits, '-', '_' and '.'",
                   kLongestUserName);
  if (name == kAdministrator) fail<BadInput>("{} is the administrator; choose another name", name);
  // Every try must give the same token. The administrator's own keeps it secret.
  const IncomingRequest& request = call.request;
  const std::string token =
      request.key.empty() ? new_secret()
                          : digest_of(fmt::format("{} {} {}", request.key, name, request.token));
  change_user_once(call, "add " + name, is_user(call, name),
                   [&] { call.leadership.set_user(name, digest_of(token)); });
  return json_response({{"name", name}, {"token", token}});
}

}  // namespace millrace::coordinator
