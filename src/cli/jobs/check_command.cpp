#include "base/error.hpp"
#include "cli/commands.hpp"
#include "files/export/field_check.hpp"

namespace millrace::inline cli {
namespace {

void check(const Path& path) {
  const FieldCheck found = check_field(path);
  fmt::print("cells {}\nvolume {:.17g}\nbulk_velocity {:.17g}\nmax_divergence {:.3g}\n",
             found.cells, found.volume, found.cells > 0 ? found.u_integral / found.volume : 0,
             found.max_divergence);
  if (!found.is_sound())
    fail("{} is damaged: {}", path.string(),
         found.is_finite ? "its divergence is not at round-off" : "some values are not finite");
}

}  // namespace

Command check_command() {
  const auto path = std::make_shared<Path>();
  return {"check",
          "Read an exported field, or one part of it, and check that it is free of divergence",
          {{"FILE", path.get(), "Such as final.h5, or final.parts/03-of-16.h5", kRequired}},
          [path] { check(*path); }};
}

}  // namespace millrace::inline cli
