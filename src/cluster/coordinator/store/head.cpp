#include "cluster/coordinator/store/head.hpp"

#include <thread>

#include "base/json.hpp"

namespace millrace::coordinator {
namespace {

constexpr Seconds kCheckPatience(4);
constexpr Seconds kClaimPatience(5);
constexpr Index kFirstFormatWithSums = 3;
constexpr Index kFirstFormatWithPleas = 4;

// As a release of that format wrote it, for it is compared as text.
std::string text_of_head(const Head& head) {
  Json stored{{"format", head.format},
              {"leader", head.leader},
              {"term", head.term},
              {"sequence", head.sequence}};
  if (head.format < kFirstFormatWithSums) return stored.dump();
  stored["digest"] = head.digest;
  if (head.format >= kFirstFormatWithPleas) stored["granted_pleas"] = head.granted_pleas;
  if (head.format >= kFirstFormatWithChanges) stored["changed"] = head.changed;
  const std::uint64_t sum = checksum(bytes_of(stored.dump()));
  stored["sum"] = sum;
  return stored.dump();
}

}  // namespace

Head head_in(const std::string& text) {
  try {
    Json stored = Json::parse(text);
    const Index format = stored.at("format");
    if (format > kStoreFormat) {
      const Json sum = stored.at("sum");
      stored.erase("sum");
      if (sum != checksum(bytes_of(stored.dump()))) throw HeadDamaged();
      fail<BadInput>("this cluster's records were written by a newer millrace");
    }
    Head head{stored.at("leader"), stored.at("term"), stored.at("sequence"), format};
    read_member(stored, "digest", head.digest);
    read_member(stored, "granted_pleas", head.granted_pleas);
    read_member(stored, "changed", head.changed);
    if (text_of_head(head) != text) throw HeadDamaged();
    return head;
  } catch (const Json::exception&) {
    throw HeadDamaged();
  }
}

// Every transaction writes the head. One that is absent or older is what damage to its key leaves.
std::optional<Head> read_head(EtcdClient& etcd, Seconds patience) {
  constexpr Index kEmptyRevision = 1;
  const LookedUp found = etcd.look_up(kHeadKey, patience);
  if (found.store_revision != (found.value ? found.revision : kEmptyRevision)) throw HeadDamaged();
  return found.value ? std::optional(head_in(*found.value)) : std::nullopt;
}

// Neither the terms nor the transactions of one database can outnumber its revisions.
Head replace_head(EtcdClient& etcd, const Head& known) {
  const LookedUp found = etcd.look_up(kHeadKey, kCheckPatience);
  Head fresh{.term = std::max(known.term, found.store_revision),
             .sequence = std::max(known.sequence, found.store_revision)};
  etcd.swap(kHeadKey, found.value, text_of_head(fresh), {}, kClaimPatience);
  return fresh;
}

std::optional<Head> claim_head(EtcdClient& etcd, const std::optional<Head>& seen,
                               const std::string& name, double slowness) {
  const Head last = seen.value_or(Head{});
  Head claimed{name, last.term + 1, last.sequence + 1, kStoreFormat, last.digest, {}, last.changed};
  const std::string text = text_of_head(claimed);
  const auto expected = seen ? std::optional(text_of_head(*seen)) : std::nullopt;
  if (etcd.swap(kHeadKey, expected, text, {}, kClaimPatience * slowness) != text)
    return std::nullopt;
  return claimed;
}

void Term::grant(std::vector<Index> pleas) {
  const std::lock_guard lock(mutex_);
  granted_pleas_ = std::move(pleas);
}

void Term::count_changes_in(std::optional<Index> epoch) {
  const std::lock_guard lock(mutex_);
  changes_in_ = epoch;
}

Head Term::next_head() const {
  const std::lock_guard lock(mutex_);
  Head next = head_;
  ++next.sequence;
  next.granted_pleas = granted_pleas_;
  if (changes_in_) next.changed = {*changes_in_, LastChange::kFromHead, next.term, next.sequence};
  return next;
}

void Term::require_lasting() const {
  if (over_) fail<Unavailable>("this coordinator no longer leads");
}

double Term::stalled_seconds() const {
  const double began = commit_began_;
  return began > 0 ? monotonic_seconds() - began : 0;
}

std::set<std::string> Term::require_voters() {
  std::set<std::string> ids;
  if (least_voters_ == 1) return ids;
  for (const EtcdMemberInfo& member : etcd_.members())
    if (!member.learner) ids.insert(member.id);
  if (std::ssize(ids) >= least_voters_) return ids;
  end();
  fail<Unavailable>("{}", kNoQuorum);
}

void Term::commit(const Changes& changes, std::optional<std::uint64_t> digest) {
  Head advanced = next_head();
  if (digest) advanced.digest = digest;
  const std::string next = text_of_head(advanced);
  commit_began_ = monotonic_seconds();
  const Seconds patience = patience_ * slowness();
  bool is_sent = false;
  for (Seconds wait = patience / 7;; wait = std::min(2 * wait, patience / 2)) {
    require_lasting();
    try {
      const std::set<std::string> voters = require_voters();
      // A proposal sent while etcd changes its own leader is lost without a word, so ask again
      // early; a slow disk needs longer. If the first one did commit, the head already reads
      // `next`.
      const bool is_repeated = std::exchange(is_sent, true);
      if (etcd_.swap(kHeadKey, text_of_head(head_), next, changes, wait, is_repeated) != next)
        end();
      // If they have changed, too few may have it. Whoever stores the repetition has it too.
      if (require_voters() != voters) continue;
      if (!voters.empty()) voters_ = std::ssize(voters);
    } catch (const Unavailable&) {
      if (!over_ && stalled_seconds() < patience.count()) {
        std::this_thread::sleep_for(Seconds(0.05));
        continue;
      }
      end();
      throw;
    }
    require_lasting();
    const std::lock_guard lock(mutex_);
    head_ = std::move(advanced);
    lasted_at_ = commit_began_.exchange(0);
    return;
  }
}

void Term::confirm() {
  const bool has_quorum = check_.get([&] {
    try {
      if (over_) return true;
      const auto read = has_rivals_ ? &EtcdClient::get_latest : &EtcdClient::get;
      if (head_in((etcd_.*read)(kHeadKey, kCheckPatience * slowness()).value_or("")).term !=
          number_)
        end();
      return true;
    } catch (const HeadDamaged&) {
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
