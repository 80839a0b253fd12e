// Keeps an archive in S3 to one flow, since a job that is restored may go another way.
//
// Before it sends output, a writer leaves a note of that output's history, and then reads all the
// notes. So of two writers with different flows, at least one sees the other. Each note has a name
// of its own, and is removed only once a later one covers it.
#pragma once

#include "cli/jobs/s3_output.hpp"

namespace millrace::inline cli {

class ArchivedFlow {
 public:
  // `latest_status` asks the cluster.
  ArchivedFlow(const S3Output& s3, std::function<Json()> latest_status);

  // Throws BadInput if the job has been put back to before a step that the archive has.
  void require_same(const Json& status) const;
  // Call it before sending any output up to that step, with the status under which that was read.
  void note(Step step, const Json& status);

 private:
  void read_notes();

  std::string address_;
  std::unique_ptr<Place> place_;
  std::function<Json()> latest_status_;
  std::map<std::string, Json> notes_;  // by name
  std::optional<Step> noted_;          // by this command
  bool may_remove_ = true;
};

}  // namespace millrace::inline cli
