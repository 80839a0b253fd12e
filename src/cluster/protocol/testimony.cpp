#include "cluster/protocol/testimony.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {

MILLRACE_JSON(Mark, era, commit, author, next_job, term, date, given_up_to)
MILLRACE_JSON(Testimony, mark, ages, is_lost, revoked)

}  // namespace millrace::inline protocol
