#include "cli/interrupts.hpp"

#include <atomic>
#include <csignal>

#include "base/clock.hpp"

namespace millrace::inline cli {
namespace {

// One key press can arrive twice: from the terminal, and passed on by a parent such as timeout.
constexpr double kEchoSeconds = 0.3;

std::atomic<int> count{0};
std::atomic<double> last_seen{0};

void note(int number) {
  const double now = monotonic_seconds();
  if (count == 0 || (number == SIGINT && now - last_seen > kEchoSeconds)) ++count;
  last_seen = now;
}

}  // namespace

void count_interrupts() {
  std::signal(SIGINT, note);
  std::signal(SIGTERM, note);
  // Under nohup it stays ignored.
  if (std::signal(SIGHUP, note) == SIG_IGN) std::signal(SIGHUP, SIG_IGN);
}

int interrupts() { return count; }

}  // namespace millrace::inline cli
