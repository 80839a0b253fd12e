#include <pthread.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "base/error.hpp"
#include "base/lean_memory.hpp"
#include "base/machine.hpp"
#include "base/printable.hpp"
#include "base/vector_width.hpp"
#include "cli/commands.hpp"

namespace millrace {
namespace {

enum ExitStatus { kDone = 0, kFailed = 1, kBadInput = 2, kRefused = 3 };

// A coordinator holds a connection to every worker.
void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// A thread's stack is as large as `ulimit -s`, which may be gigabytes. With no limit it has only
// 2 MiB, too little to read the deepest case file. Child processes, such as etcd, take the limit.
void set_thread_stacks() {
  constexpr std::size_t kBytes = 8 << 20;
  if (rlimit limit{}; ::getrlimit(RLIMIT_STACK, &limit) == 0 && limit.rlim_cur > kBytes) {
    limit.rlim_cur = kBytes;
    ::setrlimit(RLIMIT_STACK, &limit);
  }
  pthread_attr_t usual;
  if (::pthread_getattr_default_np(&usual) != 0) return;
  ::pthread_attr_setstacksize(&usual, kBytes);
  ::pthread_setattr_default_np(&usual);
  ::pthread_attr_destroy(&usual);
}

void apply_vector_width() {
  const char* setting = std::getenv("MILLRACE_VECTOR_BITS");
  if (setting == nullptr || *setting == '\0') return;
  for (const int bits : {64, 128, 256, 512})
    if (std::to_string(bits) == setting) return limit_vector_width(bits);
  fail<BadInput>("MILLRACE_VECTOR_BITS must be 64, 128, 256 or 512, but is {}", setting);
}

ExitStatus report(const std::exception& error, ExitStatus status) {
  std::fprintf(stderr, "millrace: %s\n", printable(error.what(), "\n\t").c_str());
  return status;
}

ExitStatus run(int count, const char* const* arguments) {
  try {
    std::signal(SIGPIPE, SIG_IGN);
    std::signal(SIGXFSZ, SIG_IGN);  // a write past `ulimit -f` then fails, and says why
    std::signal(SIGCHLD, SIG_DFL);  // a launcher may have ignored it, and no child could be awaited
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
    raise_descriptor_limit();
    set_thread_stacks();
    if (address_space_limit()) reserve_little_address_space();
    apply_vector_width();
    run_command_line(all_commands(), count, arguments);
    if (std::fflush(stdout) != 0) fail_errno("cannot write the output");
    if (std::ferror(stdout) != 0) fail("some of the output could not be written");
    return kDone;
  } catch (const BadInput& error) {
    return report(error, kBadInput);
  } catch (const Refused& error) {
    return report(error, kRefused);
  } catch (const std::system_error& error) {
    // A reader such as `head` has had all that it wants.
    if (std::ferror(stdout) != 0 && error.code().value() == EPIPE) return kFailed;
    return report(error, kFailed);
  } catch (const std::exception& error) {
    return report(error, kFailed);
  }
}

}  // namespace
}  // namespace millrace

int main(int count, char** arguments) { return millrace::run(count, arguments); }
