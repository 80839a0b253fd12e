#include <thread>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/json.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/text.hpp"

namespace millrace::inline cli {
namespace {

constexpr Seconds kPollInterval{0.2};
constexpr double kLongestStandstillSeconds = 60;
constexpr std::size_t kMostNamed = 20;

std::vector<std::string> nodes_that_are_down(Client& client) {
  std::vector<std::string> names;
  for (const Json& node : client.get("/v1/nodes"))
    if (node.at("state") == "down") names.push_back(node.at("name"));
  return names;
}

std::string first_of(const std::vector<std::string>& entries) {
  const auto named = std::span(entries).first(std::min(entries.size(), kMostNamed));
  const std::size_t more = entries.size() - named.size();
  return plain_text(fmt::format("{}{}", fmt::join(named, ", "),
                                more > 0 ? fmt::format(" and {} more", more) : ""));
}

[[noreturn]] void give_up(const Json& awaited) {
  std::vector<std::string> obstacles;
  for (const auto& [name, why] : awaited.items())
    obstacles.push_back(fmt::format("{} ({})", name, why.get<std::string>()));
  fail(
      "the old key may still work, since the cluster waits for {}. Jobs run on meanwhile. Mend "
      "those nodes, or stop them and add --without-absent; then run this again",
      first_of(obstacles));
}

void rekey(Client& client, bool without_absent) {
  std::vector<std::string> absent = nodes_that_are_down(client);
  Json progress = client.post("/v1/rekey", Json::object());
  if (!absent.empty() && !without_absent)
    fail<Refused>(
        "these nodes are down, and would be locked out: {}. Start them, or add --without-absent",
        first_of(absent));
  const std::vector<std::string> left_out = progress.at("left_out");
  if (!left_out.empty() && !without_absent)
    fail<Refused>(
        "an unfinished change leaves out these nodes, which would be locked out: {}. Add "
        "--without-absent, and give them the new node.key afterwards",
        first_of(left_out));

  // The key of an unfinished change may have leaked too, so another change follows that one.
  const Index wanted = progress.at("next");
  for (const std::string& name : left_out)
    if (std::ranges::count(absent, name) == 0) absent.push_back(name);
  double moved_at = monotonic_seconds();
  bool is_first = true;
  while (progress.at("generation") < wanted || !progress.at("settled")) {
    if (monotonic_seconds() - moved_at > kLongestStandstillSeconds &&
        !progress.at("awaited").empty())
      give_up(progress.at("awaited"));
    std::this_thread::sleep_for(kPollInterval);
    const Json before = std::exchange(
        progress, client.post("/v1/rekey", {{"generation", wanted},
                                            {"without", absent},
                                            {"admit", std::exchange(is_first, false)}}));
    if (before.at("answers") != progress.at("answers")) moved_at = monotonic_seconds();
  }
  fmt::print(
      "The nodes have a new node.key, and refuse the old one.\n"
      "Copy it from any of them to wherever new nodes get theirs.\n");
  if (!absent.empty())
    fmt::print("These were left out, and need a copy before they start: {}\n", first_of(absent));
}

}  // namespace

Command rekey_command() {
  const auto without_absent = std::make_shared<bool>();
  return client_command(
      "cluster rekey", "Replace node.key on every node, while jobs run",
      {{"--without-absent", without_absent.get(), "Leave out the nodes that are down"}},
      [without_absent](Client& client) { rekey(client, *without_absent); });
}

}  // namespace millrace::inline cli
