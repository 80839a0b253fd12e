#include "messages/cluster_key.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/error.hpp"
#include "base/json.hpp"
#include "messages/tls.hpp"

namespace millrace::inline messages {
namespace {

constexpr Index kRingFormat = 1;
constexpr mode_t kOwnerOnly = 0600;

std::string secret_for_records(const std::string& secret) {
  return derive_secret(secret, "the settings of a place");
}

}  // namespace

void to_json(Json& json, const KeyRing& value) {
  json = {{"format", kRingFormat},
          {"stage", value.stage},
          {"secrets", value.secrets},
          {"cluster", value.cluster},
          {"retired", value.retired}};
  if (!value.left_out.empty()) json["left_out"] = value.left_out;
  if (value.admitted) json["admitted"] = *value.admitted;
}

void from_json(const Json& json, KeyRing& value) {
  if (json.at("format") != kRingFormat) throw BadInput("node.key was written by a newer millrace");
  value = {json.at("stage"), json.at("secrets"), json.at("cluster"), json.at("retired")};
  read_member(json, "left_out", value.left_out);
  read_member(json, "admitted", value.admitted);
  const Index newest = value.newest_generation();
  if (value.stage < 0 || std::ssize(value.secrets) != newest - value.oldest_generation() + 1)
    throw BadInput("node.key is damaged; copy it from another node");
}

// A parser's own message would quote the secrets.
KeyRing KeyRing::parse(const std::string& text) {
  if (!text.starts_with("{\"")) return {0, {text}, checksum(bytes_of(text))};
  try {
    return Json::parse(text);
  } catch (const Json::exception&) {
    throw BadInput("node.key is damaged; copy it from another node");
  }
}

// A secret's file holds plain ASCII without spaces, and a node's name need not.
std::string KeyRing::text() const {
  std::string plain;
  for (const char letter : Json(*this).dump(-1, ' ', true))
    plain += letter == ' ' ? "\\u0020" : std::string(1, letter);
  return plain;
}

const std::string& KeyRing::secret(Index generation) const {
  const Index oldest = oldest_generation();
  if (generation < oldest || generation >= oldest + std::ssize(secrets)) throw AnotherKey();
  return secrets[generation - oldest];
}

std::vector<std::string> KeyRing::secrets_for_records() const {
  std::vector<std::string> all{secret_for_records(secret(generation()))};
  for (const std::string& other : secrets)
    if (other != secret(generation())) all.push_back(secret_for_records(other));
  all.insert(all.end(), retired.begin(), retired.end());
  return all;
}

std::string KeyRing::lasting_secret(Index generation) const {
  return generation >= 0 && generation < std::ssize(retired)
             ? retired[generation]
             : secret_for_records(secret(generation));
}

bool KeyRing::leaves_out(const std::string& node) const {
  return std::ranges::find(left_out, node) != left_out.end();
}

KeyRing KeyRing::next() const {
  KeyRing later = *this;
  ++later.stage;
  if (later.is_settled()) {
    later.left_out.clear();
    later.admitted.reset();
  }
  if (is_settled()) later.secrets.push_back(to_hex(random_bytes(32)));
  if (later.oldest_generation() > oldest_generation()) {
    later.retired.push_back(secret_for_records(secrets.front()));
    later.secrets.erase(later.secrets.begin());
  }
  return later;
}

struct ClusterKey::State {
  Path file;
  std::mutex advancing;  // held while the file is written, which must not hold up connections
  std::mutex mutex;
  KeyRing ring;
  std::atomic<Index> oldest_generation;
};

ClusterKey::ClusterKey(const std::string& text, Path file) : state_(std::make_shared<State>()) {
  state_->file = std::move(file);
  state_->ring = KeyRing::parse(text);
  state_->oldest_generation = state_->ring.oldest_generation();
}

KeyRing ClusterKey::ring() const {
  const std::lock_guard lock(state_->mutex);
  return state_->ring;
}

bool ClusterKey::has_dropped(Index generation) const {
  return generation < state_->oldest_generation;
}

void ClusterKey::advance_to(const KeyRing& ring) const {
  const std::lock_guard advancing(state_->advancing);
  const KeyRing own = this->ring();
  // A solver has no key until its worker sends one.
  if (ring.cluster != own.cluster && !own.secrets.front().empty())
    fail<Refused>("that node.key is another cluster's");
  if (ring <= own) return;
  if (!state_->file.empty()) {
    // Nodes may share the file, through a link too, and another may have been here first.
    const Path file = std::filesystem::weakly_canonical(state_->file);
    if (!std::filesystem::exists(file) || KeyRing::parse(read_file(file)) < ring)
      write_file_durably(file, bytes_of(ring.text() + "\n"), kOwnerOnly);
  }
  const std::lock_guard lock(state_->mutex);
  state_->ring = ring;
  state_->oldest_generation = ring.oldest_generation();
}

void to_json(Json& json, const ClusterKey& value) { json = value.ring().text(); }
// A key that is not text fails here, and not half-way through writing a message that sends it on.
void from_json(const Json& json, ClusterKey& value) {
  value = {KeyRing::parse(json.get<std::string>()).text()};
}

}  // namespace millrace::inline messages
