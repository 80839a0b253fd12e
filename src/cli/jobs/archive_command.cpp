#include <thread>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/output_folder.hpp"
#include "cli/jobs/progress.hpp"
#include "cluster/client/row_stream.hpp"
#include "cluster/client/snapshot_drain.hpp"

namespace millrace::inline cli {
namespace {

constexpr Seconds kPollInterval{1};

struct ArchiveOptions {
  std::string job;
  Path out;
  bool keep = false;
};

void archive(Client& client, const ArchiveOptions& options) {
  const std::string path = job_path(options.job);
  const Json first = client.get(path);
  // Job numbers repeat between clusters, and an archive may hold the only copy of a snapshot.
  const Path folder = options.out / fmt::format("job-{}-{:.0f}", first.at("job").get<std::string>(),
                                                first.at("submitted").get<double>());
  const File claim = claim_output_folder(folder, first, Unmarked::adopt);
  SnapshotDrain drain(client, options.job, folder, {});
  ProgressLine progress;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    try {
      const Json status = client.get(path);
      drain.catch_up(status, [&](Step step) {
        if (!options.keep) client.post(path + "/forget", {{"step", step}});
        fmt::print("The snapshot of step {} is in {}\n", step, folder.string());
        std::fflush(stdout);
      });
      if (has_ended(status.at("state").get<std::string>())) return;
    } catch (const Unreachable& error) {
      progress.announce(fmt::format("Waiting: {}", error.what()));
    }
  }
}

}  // namespace

Command archive_command() {
  const auto options = std::make_shared<ArchiveOptions>();
  return client_command("archive", "Follow a job, and move each snapshot into a folder",
                        {job_option(options->job),
                         {"--out", &options->out, "Gets a folder for each job", kRequired},
                         {"--keep", &options->keep, "Leave the snapshots on the cluster too"}},
                        [options](Client& client) { archive(client, *options); });
}

}  // namespace millrace::inline cli
