#include "cluster/local/node_processes.hpp"

#include <sys/wait.h>

#include <csignal>
#include <set>
#include <sstream>
#include <thread>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "base/process.hpp"

namespace millrace::inline local {
namespace {

constexpr double kGraceSeconds = 5;
constexpr double kLongestDeathSeconds = 60;

struct Process {
  pid_t pid = 0;
  pid_t group = 0;
};

// Empty if the process has gone meanwhile.
std::string read_about(pid_t pid, std::string_view file) {
  try {
    return read_file(fmt::format("/proc/{}/{}", pid, file));
  } catch (const std::system_error&) {
    return {};
  }
}

// A process that has died holds its files and ports until its last thread has gone.
bool is_alive(pid_t pid) {
  const std::string status = read_about(pid, "status");
  return !status.empty() && (status.find("\nState:\tZ") == std::string::npos ||
                             status.find("\nThreads:\t1\n") == std::string::npos);
}

bool is_killed(pid_t pid) {
  constexpr std::string_view kPending = "\nShdPnd:";
  const std::string status = read_about(pid, "status");
  const auto found = status.find(kPending);
  return found == std::string::npos ||
         (std::stoull(status.substr(found + kPending.size()), nullptr, 16) >> (SIGKILL - 1) & 1) !=
             0;
}

std::vector<Process> all_processes() {
  std::vector<Process> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc"))
    if (const pid_t pid = std::atoi(entry.path().filename().c_str()); pid > 0)
      processes.push_back({pid, ::getpgid(pid)});
  return processes;
}

std::set<pid_t> still_living(const std::set<pid_t>& groups) {
  std::set<pid_t> living;
  for (const Process& process : all_processes())
    if (groups.contains(process.group) && is_alive(process.pid)) living.insert(process.group);
  return living;
}

}  // namespace

std::vector<NodeProcess> running_nodes(const Path& nodes_folder) {
  std::vector<NodeProcess> nodes;
  for (const Process& process : all_processes()) {
    if (process.pid != process.group) continue;
    std::istringstream command_line(read_about(process.pid, "cmdline"));
    std::string program, role, option, data;
    for (std::string* word : {&program, &role, &option, &data})
      std::getline(command_line, *word, '\0');
    if ((role != "worker" && role != "coordinator") || option != "--data") continue;
    if ((target_of(fmt::format("/proc/{}/cwd", process.pid)) / data).parent_path() == nodes_folder)
      nodes.push_back({role, Path(data).filename(), process.pid, is_killed(process.pid)});
  }
  return nodes;
}

void end_nodes(const std::vector<NodeProcess>& nodes, int signal) {
  std::set<pid_t> groups;
  for (const NodeProcess& node : nodes) {
    ::kill(signal == SIGKILL ? -node.pid : node.pid, signal);
    ::kill(-node.pid, SIGCONT);
    groups.insert(node.pid);
  }
  const double start = monotonic_seconds();
  while (!(groups = still_living(groups)).empty()) {
    const double waited = monotonic_seconds() - start;
    if (waited > kLongestDeathSeconds) fail("cannot end process group {}", *groups.begin());
    if (waited > kGraceSeconds)
      for (const pid_t group : groups) ::kill(-group, SIGKILL);
    std::this_thread::sleep_for(Seconds(0.005 + waited / 20));
  }
  reap_children();
}

void reap_children() {
  while (::waitpid(-1, nullptr, WNOHANG) > 0) {
  }
}

}  // namespace millrace::inline local
