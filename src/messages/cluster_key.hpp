// The secret by which nodes know each other, and how it is replaced while they run.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file.hpp"
#include "base/json_fwd.hpp"

namespace millrace::inline messages {

// What node.key holds. A cluster's keys are numbered by *generation*, from 0. Key g gives way to
// key g + 1 in stages, and nodes that are at most one stage apart can always call each other.
//
//   stage 4 g      It has key g alone, as every node is known to.
//   stage 4 g + 1  It calls with key g, and accepts both.
//   stage 4 g + 2  It calls with key g + 1, and accepts both.
//   stage 4 g + 3  It has key g + 1 alone.
struct KeyRing {
  Index stage = 0;
  std::vector<std::string> secrets{""};  // those that it accepts, the older first
  // Names the cluster on its workers' disks. It is the checksum of key 0.
  std::uint64_t cluster = 0;
  std::vector<std::string> retired;  // the secrets for records of the keys that it has dropped
  // The nodes that must not get the new key, until the ring is settled. Names are only ever
  // appended, so that a ring with more of them is the later.
  std::vector<std::string> left_out;
  // Likewise, digests of the workers that the administrator meant to get it. 0.4.0 kept none.
  std::optional<std::vector<std::uint64_t>> admitted;

  // From the text of a node.key, which is key 0 alone until that is first replaced.
  static KeyRing parse(const std::string& text);
  std::string text() const;

  Index generation() const { return (stage + 2) / 4; }  // of the key that it calls with
  Index oldest_generation() const { return (stage + 1) / 4; }
  Index newest_generation() const { return (stage + 3) / 4; }
  bool leaves_out(const std::string& node) const;
  bool is_settled() const { return stage % 4 == 0; }
  // Throws AnotherKey unless it accepts that one.
  const std::string& secret(Index generation) const;
  // Derived from each key, to encrypt what is stored. The first is the one to encrypt with.
  std::vector<std::string> secrets_for_records() const;
  // The one of that generation, even if its key has been dropped. Throws AnotherKey if it has none.
  std::string lasting_secret(Index generation) const;

  // At the next stage. If this one is settled, that has a new key.
  KeyRing next() const;

  // By stage first. Of two that leaders have begun at once, every node takes the same for the
  // later.
  auto operator<=>(const KeyRing&) const = default;
};

MILLRACE_HAS_JSON(KeyRing);

// A process's ring. Every connection between nodes opens with each side proving that it holds one
// of its keys. Copies of this object share the ring, and any thread may use them.
class ClusterKey {
 public:
  // `text` is that of a node.key. A later ring is stored in `file`, if there is one.
  ClusterKey(const std::string& text = "", Path file = {});  // NOLINT(google-explicit-constructor)

  KeyRing ring() const;
  // A connection that was opened with such a key must end.
  bool has_dropped(Index generation) const;
  // Does nothing unless `ring` is later than its own. Throws, and keeps its own, if the file cannot
  // be written, or if `ring` is another cluster's.
  void advance_to(const KeyRing& ring) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

MILLRACE_HAS_JSON(ClusterKey);  // as its present ring

}  // namespace millrace::inline messages
