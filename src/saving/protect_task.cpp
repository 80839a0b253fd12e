#include "base/json.hpp"
#include "saving/keeper.hpp"

namespace millrace {

MILLRACE_JSON(ProtectTask, dataset, record, source, directory)
MILLRACE_JSON(ProtectResult, dataset, record, error, culprit, slowest, seconds, damage)

}  // namespace millrace
