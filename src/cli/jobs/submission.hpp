// Handing a case, and its initial field, to a cluster.
#pragma once

#include <set>

#include "cli/jobs/start_files.hpp"
#include "cluster/client/held_job.hpp"
#include "files/part.hpp"

namespace millrace::inline cli {

std::string new_request_id();

// The body that `submit` and `amend` share.
Json case_request(const CaseInput& input);

// Names each snapshot time that an amendment adds too late. It takes the job's status on each side.
void tell_of_passed_snapshots(const Json& before, const Json& after);

// Submits one or more cases, and tells the user of each different warning once.
class Submitter {
 public:
  // Its jobs wait for the job `after`, unless that is empty.
  Submitter(Client& client, StartFiles files, std::string after = "");

  // For an id that the user may give again: a repeat with another start field is then refused.
  void compare_fields() { compares_fields_ = true; }

  // It sends only that part of a start field, and makes the job only if no other part is missing.
  void send_only(Part part) { part_ = part; }

  // Cases that start from the latest save of one job then all get the same one, and those that
  // make the same field of a file share its upload.
  void share_starts() { is_sweep_ = true; }

  // Throws what `submit` would, but uploads nothing and makes no job. False if the request has
  // already made its job. `behind` new jobs will be submitted before it.
  bool try_out(const CaseInput& input, const std::string& request_id, Index behind = 0);
  // Gives the job's id, which is empty if it waits for parts. The same `request_id` gives the same
  // job.
  std::string submit(const CaseInput& input, const std::string& request_id);

 private:
  Json request_for(const CaseInput& input, const std::string& request_id);
  void tell(const StartReport& report);
  std::string send(const Json& request);
  std::string send_with_field(const CaseInput& input, Json request);
  std::string send_with_shared_save(const JobId& parent, Json request, bool is_new);

  struct SharedSave {
    std::optional<HeldJob> hold;
    std::optional<Index> step;
  };

  Client& client_;
  StartFiles files_;
  std::string after_;
  std::optional<Part> part_;
  bool compares_fields_ = false;
  bool is_sweep_ = false;
  std::map<JobId, SharedSave> shared_;  // by parent
  std::set<std::string> warned_;
};

}  // namespace millrace::inline cli
