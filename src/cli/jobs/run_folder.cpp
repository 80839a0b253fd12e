#include "cli/jobs/run_folder.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "cli/client_command.hpp"
#include "cli/interrupts.hpp"
#include "cli/jobs/run_record.hpp"
#include "cli/text.hpp"

namespace millrace::inline cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kUsersFile = "run.lock";

File folder_of(const LocalCluster& cluster) {
  const Path& folder = cluster.folder().path;
  if (cluster.shape() && !fs::exists(folder / kUsersFile) &&
      !fs::exists(RunCluster::record_in(folder)))
    fail<BadInput>("{} is a cluster that no run has made; name another --out, or submit to it",
                   folder.string());
  cluster.create_folder();
  return {folder, O_RDONLY | O_DIRECTORY};
}

void set_size(const File& file, Index size) {
  if (::ftruncate(file.descriptor(), size) != 0)
    fail_errno("cannot write {}", file.path().string());
}

void give_up_if_interrupted() {
  if (interrupts() > 0) fail("interrupted; run the same command again to go on");
}

std::string job_of_run(const Path& out) {
  const auto record = RunRecord::read(RunCluster::record_in(RunCluster::folder_in(out)));
  if (!record || record->job.empty())
    fail<BadInput>(
        "{} has no saves in {}; only the folder of a `run` has them, until they are deleted",
        out.string(), RunCluster::folder_in(out).string());
  return record->job;
}

bool names_a_folder(const std::string& job, const Path& cluster) {
  if (job.find_first_not_of("0123456789") != std::string::npos) return fs::is_directory(job);
  if (job.empty() || !cluster.empty() ||
      !fs::exists(RunCluster::record_in(RunCluster::folder_in(job))))
    return false;
  if (!inherited_cluster().empty())
    fail<BadInput>("{0} may be a job's id or the run in that folder; give --cluster, or ./{0}",
                   job);
  return true;
}

}  // namespace

RunCluster::RunCluster(LocalCluster& cluster, Use use)
    : cluster_(cluster),
      folder_(folder_of(cluster)),
      users_(cluster.folder().path / kUsersFile, O_RDWR | O_CREAT),
      doorway_(Doorway::of(folder_, users_)) {
  doorway_->shut();
  is_first_ = doorway_->is_alone();
  if (is_first_)
    set_size(users_, 0);
  else if (use == Use::run)
    fail<BadInput>("another run or an export is using {}; wait for it, or name another --out",
                   cluster.folder().path.parent_path().string());
  doorway_->enter();
  count_interrupts();
  // Solvers and etcd that lose their parents then come to this process, which reaps them.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  cluster.shelter_nodes();
}

RunCluster::~RunCluster() {
  try {
    doorway_->shut();
    if (has_started_) set_size(users_, 1);
    if (doorway_->is_alone() && users_.size() > 0) LocalCluster(place()).stop();
  } catch (const std::exception& error) {
    remark(fmt::format("Warning: {}", error.what()));
  }
}

void RunCluster::start(const std::string& job) {
  has_started_ = true;
  try {
    cluster_.start(job);
  } catch (const Behind& error) {
    // The cluster stops with this command, and `accept-loss` needs it to be up.
    fail(
        "{0}. For that, first run `millrace cluster up --dir {1}`, and add `--cluster {1}`. Then "
        "run this command again",
        error.what(), cluster_.folder().path.string());
  }
  doorway_->open();
}

void RunCluster::start_if_down(const std::string& job) {
  // Another user's nodes cannot be seen from a container, or from another machine.
  is_first_ && !cluster_.is_running() ? start(job) : doorway_->open();
}

bool RunCluster::is_removed() const { return !fs::exists(place() / kUsersFile); }

Path RunCluster::place() const { return place_of(folder_); }

void reach_job(const std::string& job, const Path& cluster,
               const std::function<void(Client&, const std::string&)>& use) {
  const bool is_folder = names_a_folder(job, cluster);
  const std::string id = is_folder ? job_of_run(job) : job;
  Path folder = is_folder ? Path(job) : cluster_folder(cluster).path;
  if (fs::exists(RunCluster::record_in(RunCluster::folder_in(folder))))
    folder = RunCluster::folder_in(folder);

  LocalCluster local(folder, give_up_if_interrupted);
  std::optional<RunCluster> shared;
  if (const auto record = RunRecord::read(RunCluster::record_in(folder)))
    shared.emplace(local, RunCluster::Use::read).start_if_down(record->job);
  Client client({folder}, give_up_if_interrupted);
  client.set_announcer(remark);
  use(client, id);
}

}  // namespace millrace::inline cli
