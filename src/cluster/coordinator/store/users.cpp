#include "cluster/coordinator/store/users.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace millrace::coordinator {
namespace {

const std::string kUsers = "user/";
const std::string kRevoked = "revoked/";

Index first_bits_of(const std::string& digest) {
  return std::strtoll(digest.substr(0, 8).c_str(), nullptr, 16);
}

// Its key keeps the order, and has the bits too, for two may be given the same place.
void note_revoked(Changes& changes, std::size_t place, Index bits) {
  changes.values[fmt::format("{}{:09}-{:08x}", kRevoked, place, bits)] =
      fmt::format("{:08x}", bits);
}

}  // namespace

void Users::load(Values& entries) {
  const std::lock_guard lock(mutex_);
  digests_ = take_under(kUsers, entries);
  for (const auto& [place, bits] : take_under(kRevoked, entries))
    revoked_.push_back(first_bits_of(bits));
}

std::vector<std::string> Users::names() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [name, digest] : digests_) names.push_back(name);
  return names;
}

std::optional<std::string> Users::user_with(const std::string& token_digest) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, digest] : digests_)
    if (digest == token_digest) return name;
  return std::nullopt;
}

RevokedTokens Users::latest_revoked() const {
  const std::lock_guard lock(mutex_);
  const auto latest = std::span(revoked_).last(std::min(revoked_.size(), kRevokedTokensNoted));
  return {latest.begin(), latest.end()};
}

void Users::hear(const RevokedTokens& noted, bool refuted) {
  const std::lock_guard lock(mutex_);
  const auto is_news = [&](Index bits) { return std::ranges::count(revoked_, bits) == 0; };
  RevokedTokens ended;
  if (refuted && noted.size() >= kRevokedTokensNoted && is_news(noted.front()))
    for (const auto& [name, digest] : digests_) ended.push_back(first_bits_of(digest));
  ended.insert(ended.end(), noted.begin(), noted.end());
  for (const Index bits : ended) {
    if (!is_news(bits)) continue;
    note_revoked(unstored_, revoked_.size(), bits);
    revoked_.push_back(bits);
    std::erase_if(digests_, [&](const auto& user) {
      if (first_bits_of(user.second) != bits) return false;
      spdlog::warn("the token of {} has ended, since newer records {} revoked it", user.first,
                   std::ranges::count(noted, bits) > 0 ? "have" : "may have");
      unstored_.values[kUsers + user.first] = std::nullopt;
      return true;
    });
  }
}

void Users::take_changes(Changes& changes) {
  const std::lock_guard lock(mutex_);
  changes.values.merge(std::exchange(unstored_.values, {}));
}

void Users::set(const std::string& name, const std::optional<std::string>& token_digest,
                const std::function<void(const Changes&)>& commit) {
  Changes changes{{{kUsers + name, token_digest}}};
  take_changes(changes);
  std::unique_lock lock(mutex_);
  std::optional<Index> ended;
  if (const auto old = digests_.find(name); old != digests_.end() && old->second != token_digest)
    note_revoked(changes, revoked_.size(), ended.emplace(first_bits_of(old->second)));
  lock.unlock();
  commit(changes);
  lock.lock();
  if (ended) revoked_.push_back(*ended);
  unstored_.values.erase(kUsers + name);
  digests_.erase(name);
  if (token_digest) digests_.emplace(name, *token_digest);
}

}  // namespace millrace::coordinator
