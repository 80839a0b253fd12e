// A record of when a rank's messages leave, arrive and are waited for. From all the ranks' records,
// benchmarks/solver/critical_path.py finds what sets the pace of a step.
#pragma once

#include "base/file.hpp"
#include "messages/team.hpp"

namespace millrace::inline solver {

// For the stepping thread. It must be made before the team's first message.
class MessageTrace {
 public:
  explicit MessageTrace(Team& team);

  void note_step();
  // Writes `folder`/rank-N.csv, as docs/operations/measuring.md describes it.
  void write(const Path& folder) const;

 private:
  struct Log;
  Rank rank_;
  std::shared_ptr<Log> log_;  // the mesh keeps it too
};

}  // namespace millrace::inline solver
