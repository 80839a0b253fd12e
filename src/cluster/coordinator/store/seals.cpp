#include "cluster/coordinator/store/seals.hpp"

#include <set>

#include "cluster/leader/state/records.hpp"

namespace millrace::coordinator {
namespace {

constexpr std::size_t kSealBytes = sizeof(std::uint64_t);

std::string seal_for(std::string_view key, std::string_view value) {
  const std::uint64_t sum = checksum(bytes_of(value), checksum(bytes_of(key)));
  return std::string(text_of(bytes_of(std::span(&sum, 1))));
}

std::string_view seal_on(std::string_view stored) {
  return stored.substr(stored.size() - std::min(stored.size(), kSealBytes));
}

std::vector<std::string_view> versions_of(const std::string& key,
                                          const std::vector<Values>& copies) {
  std::vector<std::string_view> versions;
  for (const Values& copy : copies)
    if (const auto found = copy.find(key); found != copy.end())
      versions.emplace_back(found->second);
  return versions;
}

// `guide` has the right keys and seals, though its values may be damaged.
Recovered follow(const Values& guide, const std::vector<Values>& copies) {
  Recovered found;
  for (const auto& [key, guiding] : guide) {
    const auto versions = versions_of(key, copies);
    const auto right = std::ranges::find_if(
        versions, [&, &key = key, seal = seal_on(guiding)](std::string_view version) {
          return seal_on(version) == seal && unsealed(key, version);
        });
    if (right == versions.end())
      found.lost.emplace(key, guiding);
    else
      found.sound.emplace(key, *right);
  }
  return found;
}

// A key that too few copies have is another's, damaged. With no digest to say so, that goes even
// for one whose value looks sound, since it may have had no seal.
Recovered vote(const std::vector<Values>& copies, bool has_digest) {
  std::set<std::string> keys;
  for (const Values& copy : copies)
    for (const auto& [key, stored] : copy) keys.insert(key);
  Recovered found;
  for (const std::string& key : keys) {
    const auto versions = versions_of(key, copies);
    if (!has_digest && 2 * versions.size() < copies.size()) continue;
    const auto votes = [&](std::string_view version) {
      return unsealed(key, version) ? std::ranges::count(versions, version) : 0;
    };
    if (const std::string_view best = std::ranges::max(versions, {}, votes); votes(best) > 0)
      found.sound.emplace(key, best);
    else if (2 * versions.size() > copies.size())
      found.lost.emplace(key, best);
  }
  return found;
}

}  // namespace

std::string sealed(std::string_view key, std::string_view value) {
  return std::string(value) + seal_for(key, value);
}

std::optional<std::string_view> unsealed(std::string_view key, std::string_view stored) {
  const std::string_view seal = seal_on(stored);
  stored.remove_suffix(seal.size());
  return seal == seal_for(key, stored) ? std::optional(stored) : std::nullopt;
}

std::uint64_t share_of_digest(std::string_view key, std::string_view stored) {
  return checksum(bytes_of(key), checksum(bytes_of(seal_on(stored))));
}

std::uint64_t digest_of(const Values& entries) {
  std::uint64_t digest = 0;
  for (const auto& [key, stored] : entries) digest += share_of_digest(key, stored);
  return digest;
}

std::string with_seal(const std::string& key, std::string stored) {
  if (unsealed(key, stored)) return stored;
  const bool is_damaged = (key.starts_with(kRecords) || key.starts_with(kInlineFiles)) &&
                          !leader::is_sound(bytes_of(stored));
  return stored.append(is_damaged ? std::string(kSealBytes, '\0') : seal_for(key, stored));
}

Recovered recover(const std::vector<Values>& copies, std::optional<std::uint64_t> digest) {
  if (!digest) return vote(copies, false);
  for (const Values& copy : copies)
    if (digest_of(copy) == digest) return follow(copy, copies);
  Recovered found = vote(copies, true);
  found.is_complete = digest_of(found.sound) + digest_of(found.lost) == digest;
  return found;
}

}  // namespace millrace::coordinator
