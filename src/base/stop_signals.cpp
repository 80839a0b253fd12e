#include "base/stop_signals.hpp"

#include <csignal>
#include <cstdlib>

namespace millrace::inline base {

constexpr const char* kShelterVariable = "MILLRACE_SHELTERED";

std::string shelter_setting() { return std::string(kShelterVariable) + "=1"; }

int orderly_stop_signal() { return SIGRTMIN; }

std::vector<int> choose_stop_signals() {
  if (std::getenv(kShelterVariable) == nullptr) return {orderly_stop_signal(), SIGTERM, SIGINT};
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) std::signal(number, SIG_IGN);
  return {orderly_stop_signal()};
}

}  // namespace millrace::inline base
