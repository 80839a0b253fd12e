#include "cluster/coordinator/store/entries.hpp"

#include <spdlog/spdlog.h>

#include "base/wrong_bits.hpp"
#include "cluster/coordinator/store/seals.hpp"

namespace millrace::coordinator {
namespace {

// In one transaction of mending.
constexpr std::size_t kMostKeys = 1000;
constexpr std::size_t kMostBytes = 1 << 20;
constexpr Seconds kHeadPatience(3);
constexpr Seconds kRefillPatience(40);
constexpr Seconds kStallPatience(8);

// It is written once every entry has a seal, and says so even if the head's digest is lost.
const std::string kSealedKey = "sealed";

Values entries_of(EtcdClient& etcd) {
  Values entries = etcd.list("");
  entries.erase(kHeadKey);
  return entries;
}

Values without_seals(Values entries) {
  for (auto& [key, stored] : entries)
    stored.resize(stored.size() - std::min(stored.size(), sizeof(std::uint64_t)));
  return entries;
}

Changes with_spares(const Site& site, const Changes& changes) {
  Changes all = changes;
  if (!site.alone()) return all;
  for (const auto& [key, stored] : changes.values) all.values[kSpares + key] = stored;
  for (const std::string& prefix : changes.removed_prefixes)
    all.removed_prefixes.push_back(kSpares + prefix);
  return all;
}

// In as many transactions as it takes.
void write_all(const Site& site, Term& term,
               std::map<std::string, std::optional<std::string>>& entries) {
  while (!entries.empty()) {
    Changes changes;
    for (std::size_t bytes = 0;
         !entries.empty() && changes.values.size() < kMostKeys && bytes < kMostBytes;) {
      auto entry = entries.extract(entries.begin());
      bytes += entry.mapped() ? entry.mapped()->size() : 0;
      changes.values.insert(std::move(entry));
    }
    term.commit(with_spares(site, changes));
  }
}

Values all_of(const Recovered& found) {
  Values entries = found.sound;
  entries.insert(found.lost.begin(), found.lost.end());
  return entries;
}

// At `revision`, or if that is 0, while they change.
bool are_sound(EtcdClient& etcd, Index revision, bool has_seals,
               const std::function<void()>& go_on) {
  bool is_sound = true;
  std::uint64_t digest = 0;
  std::optional<Head> head;
  etcd.scan("", revision, [&](const std::string& key, std::string stored) {
    go_on();
    if (key == kHeadKey) return void(head = head_in(stored));
    if (!has_seals) stored = with_seal(key, std::move(stored));
    if (!unsealed(key, stored)) is_sound = false;
    digest += share_of_digest(key, stored);
  });
  return is_sound && (revision == 0 || !head || head->digest.value_or(digest) == digest);
}

}  // namespace

// A member that has missed this term's claim has stopped taking changes, and is no copy.
std::vector<Values> Entries::copies_of_others() const {
  std::vector<Values> copies;
  for (const CoordinatorSettings& other : site_.others()) {
    try {
      EtcdClient etcd(other.etcd_client, site_.cluster);
      if (read_head(etcd, kHeadPatience).value_or(Head{}).term == term_.number())
        copies.push_back(entries_of(etcd));
    } catch (const Unavailable& error) {
      spdlog::warn("cannot compare the records with those of {}: {}", other.name, error.what());
    }
  }
  return copies;
}

// Only this term can change the entries, so the pages are consistent while it lasts.
LoadedEntries Entries::load() {
  std::vector<Values> copies(1);
  copies[0] = entries_of(etcd_);
  if (site_.alone()) copies.push_back(take_under(kSpares, copies[0]));
  const bool has_seals = claimed_digest_ || std::ranges::any_of(copies, [](const Values& copy) {
                           return copy.contains(kSealedKey);
                         });

  Recovered found;
  if (has_seals) found = recover(copies, claimed_digest_);
  const bool is_flawless = has_seals && found.is_complete && found.sound == copies[0];
  if (!site_.alone() && !is_flawless && (has_seals || !copies[0].empty()))
    std::ranges::move(copies_of_others(), std::back_inserter(copies));
  if (!is_flawless) {
    if (!has_seals)
      for (Values& copy : copies)
        for (auto& [key, stored] : copy) stored = with_seal(key, std::move(stored));
    // Before there were seals, only some entries had spares.
    if (!has_seals && site_.alone()) copies[1].insert(copies[0].begin(), copies[0].end());
    found = recover(copies, claimed_digest_);
  }
  if (site_.alone() && (!found.is_complete || !found.lost.empty()))
    if (auto spared = read_spare_log(site_);
        spared && digest_of(spared->entries) == claimed_digest_) {
      copies.push_back(std::move(spared->entries));
      found = recover(copies, claimed_digest_);
    }
  // Nothing is given up, and no tie is broken, while a better copy may be out of reach.
  if (const bool is_open =
          !found.is_complete || !found.lost.empty() ||
          (!has_seals && !found.sound.empty() && (copies.size() == 1 || copies[0] != copies[1]));
      is_open && copies.size() < site_.settings.coordinators.size())
    throw Unavailable(
        "some records are damaged, or have yet to be compared, and it needs the copies of all the "
        "other coordinators");
  term_.confirm();
  if (spare_log_ && found.is_complete) spare_log_->begin(term_.next_head(), all_of(found));

  for (const Values* entries : {&found.sound, &found.lost})
    for (const auto& [key, stored] : *entries) {
      digest_ += shares_[key] = share_of_digest(key, stored);
      const bool differs =
          std::ranges::any_of(copies, [&, &key = key, &stored = stored](const Values& copy) {
            return !copy.contains(key) || copy.at(key) != stored;
          });
      if (differs || !has_seals) to_mend_[key] = stored;
      if (entries == &found.lost)
        spdlog::error("every copy of the record {} is damaged", key);
      else if (differs && has_seals)
        spdlog::error("the record {} is damaged; it is mended from {}", key,
                      site_.alone() ? "its spare copy" : "another coordinator's copy");
    }
  for (const Values& copy : copies)
    for (const auto& [key, stored] : copy)
      if (!shares_.contains(key)) to_mend_[key] = std::nullopt;
  return {without_seals(std::move(found.sound)), without_seals(std::move(found.lost)),
          found.is_complete};
}

void Entries::renew_spare_log() {
  std::vector<Values> copies{entries_of(etcd_)};
  copies.push_back(take_under(kSpares, copies[0]));
  const Recovered found = recover(copies, digest_);
  if (!found.is_complete) fail<Unavailable>("some records have been damaged during this term");
  term_.require_lasting();
  spare_log_->begin(term_.next_head(), all_of(found));
}

// The digest goes in last, so a term that ends half way leaves the rest to the next.
void Entries::mend() {
  write_all(site_, term_, to_mend_);
  if (term_.next_head().digest != digest_ || !shares_.contains(kSealedKey))
    commit({{{kSealedKey, ""}}});
  if (spare_log_ && spare_log_->is_due()) renew_spare_log();
}

void Entries::commit(const Changes& changes, const EntryCheck& check) {
  Changes sent;
  for (const std::string& prefix : changes.removed_prefixes) {
    for (auto next = shares_.lower_bound(prefix);
         next != shares_.end() && next->first.starts_with(prefix); next = shares_.erase(next))
      digest_ -= next->second;
    sent.removed_prefixes.push_back(prefix);
  }
  for (const auto& [key, value] : changes.values) {
    const auto before = shares_.extract(key);
    if (before) digest_ -= before.mapped();
    if (!value) {
      if (before) sent.values[key] = std::nullopt;
      continue;
    }
    std::string stored = sealed(key, *value);
    digest_ += shares_[key] = share_of_digest(key, stored);
    if (check) {
      const std::optional<std::string_view> within = unsealed(key, stored);
      if (!within) throw WrongBits("an entry of the records");
      check(key, *within);
    }
    sent.values[key] = std::move(stored);
  }
  term_.require_lasting();
  if (spare_log_) spare_log_->add(term_.next_head(), sent);
  term_.commit(with_spares(site_, sent), digest_);
}

void refill(const Site& site, EtcdClient& etcd, const SparedEntries& spared) {
  if (read_head(etcd, kHeadPatience)) fail("the etcd that is to be filled again is not empty");
  Term term(etcd, replace_head(etcd, spared.head), kRefillPatience, false);
  std::map<std::string, std::optional<std::string>> entries(spared.entries.begin(),
                                                            spared.entries.end());
  write_all(site, term, entries);
  term.commit({}, digest_of(spared.entries));
}

// etcd takes zeros in its log for the end of it. If its database is older than that end, it has
// lost changes. If newer, it takes each new change for one that it has applied, and never answers.
bool bring_up_to_spare_log(const Site& site, EtcdClient& etcd) {
  const std::optional<SparedEntries> spared = read_spare_log(site);
  if (!spared) return true;
  const Head head = read_head(etcd, kHeadPatience).value_or(Head{});
  const std::uint64_t digest = digest_of(spared->entries);
  const Index lacked = spared->head.sequence - head.sequence;
  if (lacked <= 0 && head.digest != digest) return true;  // the spare log is the older

  const double began = monotonic_seconds();
  try {
    etcd.get_latest(kHeadKey, kStallPatience);
  } catch (const Unavailable&) {
    if (monotonic_seconds() - began < kStallPatience.count() / 2) throw;
    etcd.require_serving();
    return false;
  }
  if (lacked <= 0) return true;
  // Any crash can fall between the two writes of one change.
  if (lacked > 1 || !spared->last || spared->head.term != head.term) return false;
  Term(etcd, head, kStallPatience, false).commit(with_spares(site, *spared->last), digest);
  return true;
}

bool has_sound_entries(EtcdClient& etcd, const std::function<void()>& go_on) {
  const bool has_seals = read_head(etcd, kHeadPatience).value_or(Head{}).digest.has_value();
  try {
    return are_sound(etcd, etcd.look_up(kHeadKey, kHeadPatience).store_revision, has_seals, go_on);
  } catch (const Unavailable&) {
    // etcd keeps a revision only for some seconds, which is too short for a very large store.
    return are_sound(etcd, 0, has_seals, go_on);
  }
}

}  // namespace millrace::coordinator
