#include "cluster/protocol/going_on.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {

bool has_gone_on_from(const Json& history, const Json& attempt_date, Step step) {
  bool is_found = false;
  for (const Json& attempt : history) {
    if (is_found && attempt.at("from_step").get<Step>() < step) return false;
    is_found = is_found || attempt.at("date") == attempt_date;
  }
  return is_found;
}

}  // namespace millrace::inline protocol
