#include "cli/commands.hpp"

#include <sys/stat.h>

#include "base/error.hpp"
#include "solver/solver.hpp"

namespace millrace::inline cli {
namespace {

Descriptor inherited_socket(int number) {
  struct stat found {};
  if (::fstat(number, &found) != 0 || !S_ISSOCK(found.st_mode))
    fail<BadInput>("only a worker can start a solver; use `millrace run` or `millrace submit`");
  return Descriptor(number);
}

}  // namespace

Command solver_command() {
  return {"solver", "", {}, [] { run_solver(inherited_socket(3), inherited_socket(4)); }};
}

}  // namespace millrace::inline cli
