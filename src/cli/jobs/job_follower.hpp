// Following a job through failures of coordinators, with its progress on show.
#pragma once

#include "cli/jobs/progress.hpp"
#include "cluster/client/row_stream.hpp"

namespace millrace::inline cli {

class JobFollower {
 public:
  JobFollower(const Client& client, const std::string& job, Step first);

  // The next rows. It returns within moments, with none if the job is not stepping or the cluster
  // cannot be reached, and says which.
  std::span<const Row> poll();

  // Whether every row has been given, and the job is in that state.
  bool has_ended() const { return rows_.caught_up() && millrace::has_ended(rows_.state()); }
  bool has_finished() const { return rows_.caught_up() && rows_.state() == "finished"; }
  bool is_paused() const { return rows_.caught_up() && rows_.state() == "paused"; }
  bool caught_up() const { return rows_.caught_up(); }

  ProgressLine& progress() { return progress_; }

 private:
  Client client_;
  std::string job_;
  RowStream rows_;
  ProgressLine progress_;
  std::optional<Row> latest_;
  double polled_at_ = 0;
};

// Throws, with the reason, if the job has failed or was cancelled.
void require_success(const Json& status);

}  // namespace millrace::inline cli
