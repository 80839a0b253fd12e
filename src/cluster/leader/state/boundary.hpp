// What passes between the leader and the coordinator that runs it.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/json.hpp"
#include "cluster/protocol/heartbeat.hpp"
#include "planning/planner.hpp"

namespace millrace::leader {

// What a new leader starts from: the effect of every batch that was ever committed.
struct StoredState {
  std::map<std::string, Bytes> records;
  std::map<std::string, Bytes> files;
  std::map<JobId, std::vector<Row>> unsaved_rows;  // those after the job's last `LogChange::saved`
  std::set<std::string> lost;  // the keys of records and files of which every copy is damaged
  bool is_complete = true;     // otherwise something else is lost too, and nothing says what
};

struct LogChange {
  JobId job;
  std::vector<Row> append;    // continuing the job's log
  std::optional<Step> saved;  // a new leader no longer needs the rows up to here
  bool erase = false;
};

// Commits as a whole or not at all, and only while this leader's term lasts.
struct Batch {
  // Small, and kept in etcd; nothing deletes the key. With `logs`, at most 40 entries and 1 MB.
  std::map<std::string, std::optional<Bytes>> records;
  // Of any size, such as manifests, and kept on a majority of coordinators. Each counts as one of
  // those entries.
  std::map<std::string, std::optional<Bytes>> files;
  std::vector<LogChange> logs;
};

// A client's change, already authenticated. docs/development/http-api.md gives the actions and
// their bodies.
struct Request {
  std::string user;
  bool administrator = false;
  std::string action;  // "submit", "pause", "drain", ...
  std::string target;  // the job or node
  Json body;
  std::string key;  // the same in each try of one request; may be empty
};

struct Reply {
  int status = 200;  // as in HTTP
  Json body;
};

// A committed dataset and how to reach it.
struct DatasetAccess {
  std::shared_ptr<const Manifest> manifest;
  Directory directory;
};

// For the administrator's hook.
struct Announcement {
  JobId job;
  Index number = 0;  // the body of the request "announced", which ends it
  std::string state;
  std::string reason;
  std::string user;
  std::string name;
};

// A worker whose name another one has asked for.
struct Namesake {
  Address storage;
  // Nothing if this leader has yet to hear from it, or its clock stands still.
  std::optional<double> silent_seconds;
};

// What is known of the stored state before any worker has called.
enum class Records {
  current,    // a coordinator has been running since workers last vouched for them
  agreed,     // all have started since, but they are old only if several disks are
  maybe_old,  // the same, and they rest on one disk, which may be a snapshot
  copied,     // all have started since, and their folders are known to be copies
};

}  // namespace millrace::leader
