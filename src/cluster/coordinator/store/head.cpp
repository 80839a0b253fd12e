#include "cluster/coordinator/store/head.hpp"

#include <thread>

#include "base/json.hpp"

namespace millrace::coordinator {
namespace {

constexpr const char* kHeadKey = "head";
constexpr Seconds kCheckPatience(4);

std::string text_of_head(const Head& head) {
  return Json{{"format", head.format},
              {"leader", head.leader},
              {"term", head.term},
              {"sequence", head.sequence}}
      .dump();
}

std::optional<Head> head_in(const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  const Json stored = Json::parse(*text);
  if (stored.at("format").get<Index>() > kStoreFormat)
    fail<BadInput>("this cluster's records were written by a newer millrace");
  return Head{stored.at("leader"), stored.at("term"), stored.at("sequence"), stored.at("format")};
}

}  // namespace

std::optional<Head> read_head(EtcdClient& etcd, Seconds patience) {
  return head_in(etcd.get(kHeadKey, patience));
}

std::optional<Head> claim_head(EtcdClient& etcd, const std::optional<Head>& seen,
                               const std::string& name) {
  const Head last = seen.value_or(Head{});
  Head claimed{name, last.term + 1, last.sequence + 1};
  const std::string text = text_of_head(claimed);
  const auto expected = seen ? std::optional(text_of_head(*seen)) : std::nullopt;
  if (etcd.swap(kHeadKey, expected, text, {}, Seconds(5)) != text) return std::nullopt;
  return claimed;
}

void Term::require_lasting() const {
  if (over_) fail<Unavailable>("this coordinator no longer leads");
}

double Term::stalled_seconds() const {
  const double began = commit_began_;
  return began > 0 ? monotonic_seconds() - began : 0;
}

void Term::commit(const Changes& changes) {
  const std::string next = text_of_head(next_head());
  commit_began_ = monotonic_seconds();
  for (Seconds wait = patience_ / 7;; wait = std::min(2 * wait, patience_ / 2)) {
    require_lasting();
    try {
      // A proposal sent while etcd changes its own leader is lost without a word, so ask again
      // early; a slow disk needs longer. If the first one did commit, the head already reads
      // `next`.
      if (etcd_.swap(kHeadKey, text_of_head(head_), next, changes, wait) != next) end();
    } catch (const Unavailable&) {
      if (stalled_seconds() < patience_.count()) {
        std::this_thread::sleep_for(Seconds(0.05));
        continue;
      }
      end();
      throw;
    }
    require_lasting();
    ++head_.sequence;
    commit_began_ = 0;
    return;
  }
}

void Term::confirm() {
  const bool has_quorum = check_.get([&] {
    try {
      const auto read = has_rivals_ ? &EtcdClient::get_latest : &EtcdClient::get;
      if (!over_ &&
          head_in((etcd_.*read)(kHeadKey, kCheckPatience)).value_or(Head{}).term != number_)
        end();
      return true;
    } catch (const Unavailable&) {
      return false;
    }
  });
  if (!has_quorum) fail<Unavailable>("{}", kNoQuorum);
  require_lasting();
}

}  // namespace millrace::coordinator
