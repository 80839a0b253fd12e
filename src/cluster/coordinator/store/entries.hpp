// etcd's entries as a term reads and changes them: checked, mended from their other copies, and
// sealed.
#pragma once

#include "cluster/coordinator/store/spare_log.hpp"

namespace millrace::coordinator {

// Without their seals.
struct LoadedEntries {
  Values sound;
  Values lost;              // damaged in every copy, as they lie in one
  bool is_complete = true;  // otherwise something else is lost too, and nothing says what
};

// Is given a key, and its value as that lies under its new seal. It throws to prevent the commit.
using EntryCheck = std::function<void(const std::string&, std::string_view)>;

// For one thread at a time.
class Entries {
 public:
  Entries(const Site& site, EtcdClient& etcd, Term& term)
      : site_(site), etcd_(etcd), term_(term), claimed_digest_(term.next_head().digest) {
    if (site.alone()) spare_log_.emplace(site);
  }

  // Call once, before any change. It changes nothing in etcd, so the term may pulse meanwhile.
  // Throws Unavailable if it cannot tell what is right without a coordinator that does not answer.
  LoadedEntries load();
  // Writes again whatever `load` found damaged, or without a seal. It does so even for entries that
  // are not complete, after which they count as complete. Throws as Term::commit does.
  void mend();
  // One transaction, after `mend`. Throws as Term::commit does.
  void commit(const Changes& changes, const EntryCheck& check = {});

 private:
  std::vector<Values> copies_of_others() const;
  void renew_spare_log();

  const Site& site_;
  EtcdClient& etcd_;
  Term& term_;
  std::optional<std::uint64_t> claimed_digest_;
  std::map<std::string, std::uint64_t> shares_;  // of the digest, by key
  std::uint64_t digest_ = 0;
  std::map<std::string, std::optional<std::string>> to_mend_;
  std::optional<SpareLog> spare_log_;
};

// Puts a lone coordinator's entries into an etcd that has never been written.
void refill(const Site& site, EtcdClient& etcd, const SparedEntries& spared);

// For a lone coordinator's etcd that has just started. Returns false if it lacks too much, or takes
// no change, so that only `refill` helps. Throws Unavailable.
bool bring_up_to_spare_log(const Site& site, EtcdClient& etcd);

// Whether this member's entries show no damage. It may be called during any term, or between them.
// `go_on` is called for each entry, and may wait.
bool has_sound_entries(
    EtcdClient& etcd, const std::function<void()>& go_on = [] {});

}  // namespace millrace::coordinator
