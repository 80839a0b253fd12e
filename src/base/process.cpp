#include "base/process.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/error.hpp"

namespace millrace::inline base {
namespace {

constexpr int kFirstPassed = 3;

// Runs between fork and exec, so it makes only async-signal-safe calls. `descriptors` become 0, 1,
// 2, 3, ...; the last of them is the pipe that takes errno if the program cannot be run.
[[noreturn]] void become(const Launch& launch, char* const* arguments, char* const* environment,
                         std::span<int> descriptors, pid_t parent) {
  if (launch.detached) {
    ::setsid();
  } else if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) {
    ::_exit(127);
  }
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);

  const int count = static_cast<int>(descriptors.size());
  for (int& descriptor : descriptors) descriptor = ::fcntl(descriptor, F_DUPFD, count);
  for (int target = 0; target < count; ++target) ::dup2(descriptors[target], target);
  ::closefrom(count);
  const int report = count - 1;
  ::fcntl(report, F_SETFD, FD_CLOEXEC);
  if (launch.folder.empty() || ::chdir(launch.folder.c_str()) == 0)
    ::execve(launch.program.c_str(), arguments, environment);
  const int code = errno;
  ::_exit(::write(report, &code, sizeof code) > 0 ? 127 : 126);
}

char* c_string(const std::string& text) { return const_cast<char*>(text.c_str()); }

}  // namespace

pid_t launch(const Launch& launch) {
  std::vector<char*> arguments{
      c_string(launch.name.empty() ? launch.program.native() : launch.name)};
  for (const auto& argument : launch.arguments) arguments.push_back(c_string(argument));
  arguments.push_back(nullptr);

  std::vector<char*> environment;
  for (const auto& setting : launch.environment) environment.push_back(c_string(setting));
  for (char** inherited = environ; launch.inherits_environment && *inherited != nullptr;
       ++inherited) {
    const std::string_view setting = *inherited;
    const std::string_view name = setting.substr(0, setting.find('=') + 1);
    const auto replaces = [&](const std::string& ours) { return ours.starts_with(name); };
    if (std::ranges::none_of(launch.environment, replaces)) environment.push_back(*inherited);
  }
  environment.push_back(nullptr);

  const File nothing("/dev/null", O_RDONLY);
  std::optional<File> log;
  if (!launch.log.empty()) log.emplace(launch.log, O_WRONLY | O_CREAT | O_APPEND);
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("cannot make a pipe");
  const Descriptor reader(ends[0]);
  Descriptor writer(ends[1]);
  std::vector<int> descriptors{nothing.descriptor(), log ? log->descriptor() : STDOUT_FILENO,
                               log ? log->descriptor() : STDERR_FILENO};
  descriptors.insert(descriptors.begin() + kFirstPassed, launch.descriptors.begin(),
                     launch.descriptors.end());
  descriptors.push_back(writer.get());

  const pid_t parent = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) fail_errno("cannot start {}", launch.program.string());
  if (pid == 0) become(launch, arguments.data(), environment.data(), descriptors, parent);

  writer = Descriptor();
  int code = 0;
  if (TEMP_FAILURE_RETRY(::read(reader.get(), &code, sizeof code)) > 0) {
    ::waitpid(pid, nullptr, 0);
    errno = code;
    fail_errno("cannot run {}", launch.program.string());
  }
  return pid;
}

Child::~Child() { end(); }

int Child::end() {
  signal(SIGKILL);
  reap(0);
  return status_.value_or(128 + SIGKILL);
}

void Child::signal(int number) {
  if (!status_) ::kill(pid_, number);
}

std::optional<int> Child::status() {
  reap(WNOHANG);
  return status_;
}

void Child::reap(int options) {
  int raw = 0;
  if (status_ || TEMP_FAILURE_RETRY(::waitpid(pid_, &raw, options)) != pid_) return;
  status_ = WIFEXITED(raw) ? WEXITSTATUS(raw) : 128 + WTERMSIG(raw);
}

Path target_of(const Path& proc_link) {
  constexpr std::string_view kDeleted = " (deleted)";
  std::error_code ignored;
  std::string target = std::filesystem::read_symlink(proc_link, ignored);
  if (target.ends_with(kDeleted) && !std::filesystem::exists(target, ignored))
    target.resize(target.size() - kDeleted.size());
  return target;
}

Path own_program() {
  static const Path path = std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

}  // namespace millrace::inline base
