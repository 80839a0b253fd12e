// The leader's durable state during one term: where its records, files, rows and users lie in etcd.
#pragma once

#include "cluster/coordinator/store/row_log.hpp"
#include "cluster/coordinator/store/users.hpp"

namespace millrace::coordinator {

using leader::Batch, leader::StoredState;

class RecordStore {
 public:
  RecordStore(const Site& site, EtcdClient& etcd, FileStore& files, Term& term)
      : entries_(site, etcd, term), files_(files), term_(term), rows_(files) {}

  // Call once, before any change.
  StoredState load();
  // One transaction. If it throws, the batch may have committed or not, and the term must end.
  void commit(const Batch& batch);
  // Mends what `load` found damaged, and moves one job's rows from etcd to a file, if that is due.
  // Throws as `commit` does.
  void tidy();

  // Replaces the user's token, or with none removes the user. Throws as `commit` does.
  void set_user(const std::string& name, const std::optional<std::string>& token_digest);

  // Any thread may call these.
  const RowLog& rows() const { return rows_; }
  std::optional<std::string> user_with(const std::string& token_digest) const {
    return users_.user_with(token_digest);
  }
  std::vector<std::string> users() const { return users_.names(); }
  RevokedTokens latest_revoked() const { return users_.latest_revoked(); }
  // As Users::hear. The next batch stores it.
  void hear_revoked(const RevokedTokens& noted, bool refuted) { users_.hear(noted, refuted); }

 private:
  Entries entries_;
  bool is_mendable_ = false;
  FileStore& files_;
  Term& term_;
  RowLog rows_;
  Users users_;
};

}  // namespace millrace::coordinator
