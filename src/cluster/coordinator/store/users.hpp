// The users' tokens during one term.
//
// Records that have gone back in time would bring back the tokens that were revoked since. So the
// workers note the latest of those, and tell each new leader.
#pragma once

#include <mutex>

#include "cluster/coordinator/store/etcd_client.hpp"
#include "cluster/protocol/testimony.hpp"

namespace millrace::coordinator {

// Thread-safe.
class Users {
 public:
  // Takes its own out of the store's entries.
  void load(Values& entries);

  std::vector<std::string> names() const;
  std::optional<std::string> user_with(const std::string& token_digest) const;
  // For the workers to note.
  RevokedTokens latest_revoked() const;

  // Ends the tokens that a worker has noted. If the records are `refuted`, and its note does not
  // reach back to them, any token may have been revoked, and so all end.
  void hear(const RevokedTokens& noted, bool refuted);
  // Adds what must be stored of that.
  void take_changes(Changes& changes);

  // Replaces the user's token, or with none removes the user, once `commit` has stored that. For
  // the thread that takes changes.
  void set(const std::string& name, const std::optional<std::string>& token_digest,
           const std::function<void(const Changes&)>& commit);

 private:
  mutable std::mutex mutex_;
  Values digests_;         // by name
  RevokedTokens revoked_;  // all that ever were
  Changes unstored_;
};

}  // namespace millrace::coordinator
