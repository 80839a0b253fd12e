#include "cluster/protocol/cluster_settings.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {
namespace {

constexpr Index kSettingsFormat = 1;
constexpr Index kMostBranches = 100'000;

std::string read_required(const Path& file) {
  try {
    return read_file(file);
  } catch (const std::system_error& error) {
    fail<BadInput>("{}. Give a folder made by `millrace cluster init`, `cluster up` or `user add`.",
                   error.what());
  }
}

std::string read_secret(const Path& file) {
  std::string secret = read_required(file);
  secret.erase(secret.find_last_not_of(" \t\r\n") + 1);
  const auto is_visible = [](char letter) { return letter > ' ' && letter <= '~'; };
  if (secret.empty() || !std::ranges::all_of(secret, is_visible))
    fail<BadInput>("{} must hold its secret alone, on one line of plain ASCII", file.string());
  return secret;
}

}  // namespace

MILLRACE_JSON(CoordinatorSettings, name, rack, api, nodes, etcd_client, etcd_peer)

void to_json(Json& json, const ClusterSettings& value) {
  json = {{"format", kSettingsFormat},
          {"coordinators", value.coordinators},
          {"machine", value.machine}};
  if (value.branches != kUsualBranches) json["branches"] = value.branches;
}

void from_json(const Json& json, ClusterSettings& value) {
  if (const Index format = json.value("format", kSettingsFormat); format > kSettingsFormat)
    fail("it has format {}, which needs a newer millrace", format);
  read_member(json, "coordinators", value.coordinators);
  read_member(json, "machine", value.machine);
  read_member(json, "branches", value.branches);
  if (value.branches < 2 || value.branches > kMostBranches)
    fail("its branches must be from 2 to {}", kMostBranches);
  if (value.coordinators.empty()) fail("it names no coordinator");
}

ClusterSettings ClusterFolder::settings() const {
  const std::string text = read_required(settings_file());
  try {
    return Json::parse(text).get<ClusterSettings>();
  } catch (const std::exception& error) {
    fail<BadInput>("cannot use {}: {}", settings_file().string(), error.what());
  }
}

void ClusterFolder::write_settings(const ClusterSettings& settings) const {
  write_file_durably(settings_file(), bytes_of(Json(settings).dump(2) + "\n"));
}

std::string ClusterFolder::token() const { return read_secret(token_file()); }

ClusterKey ClusterFolder::key() const { return {read_secret(key_file()), key_file()}; }

std::string ClusterFolder::administrator_digest() const {
  return read_secret(administrator_file());
}

}  // namespace millrace::inline protocol
