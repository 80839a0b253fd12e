// A coordinator's etcd member as a child process.
#pragma once

#include <array>

#include "base/process.hpp"
#include "cluster/coordinator/site.hpp"

namespace millrace::coordinator {

std::string url_of(const Address& address);

// The one beside the millrace binary or in ../libexec, else the first on PATH. Throws if none.
Path find_etcd();

using EtcdVersion = std::array<int, 3>;

// The one that follows `label`. Throws, and names `source`, if there is none.
EtcdVersion version_in(const std::string& text, const std::string& label, std::string_view source);

// Throws if `program` is a version of etcd that can lose a write that it has acknowledged.
EtcdVersion require_safe_etcd(const Path& program);

// Nothing if a member of version `own` may start beside a running one of version `other`.
std::optional<std::string> reason_not_to_mix(const EtcdVersion& own, const EtcdVersion& other);
// Nothing if it may start among members whose stored data has the version `shared`.
std::optional<std::string> reason_not_to_go_back(const EtcdVersion& own, const EtcdVersion& shared);

// etcd takes options from ETCD_* variables, which are meant for some other etcd. Call this before
// starting any thread.
void forget_etcd_variables();

// Why etcd must not run under this process's limit on its address space, if it must not.
std::optional<std::string> lack_of_address_space(const Site& site);

Path etcd_folder(const Site& site);
Path etcd_log(const Site& site);

enum class EtcdStart {
  resume_or_found,  // from its data; with none, as a founder of the cluster
  join,             // without data, having been added to the cluster
  without_others,   // from its data, as the only member; see etcd_wal.hpp
};

// It is killed if the thread that started it ends.
class EtcdProcess {
 public:
  // `members` matter only if it has no data. An election may take `slowness` times the usual.
  // It talks to other members with the certificates of its `epoch`.
  EtcdProcess(const Site& site, const std::vector<CoordinatorSettings>& members, EtcdStart start,
              const ClusterFolder& epoch, double slowness = 1);

  // Nothing while it runs.
  std::optional<int> exit_status() { return child_.status(); }
  // Keeps the log short. etcd can repeat a complaint without end.
  void trim_log() const;

 private:
  Path log_;
  // Always ended with SIGKILL: all that etcd has acknowledged is on disk, and its own shutdown
  // waits for members that may be stopping too.
  Child child_;
};

}  // namespace millrace::coordinator
