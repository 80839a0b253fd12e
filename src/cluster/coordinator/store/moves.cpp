#include "cluster/coordinator/store/moves.hpp"

#include <algorithm>

namespace millrace::coordinator {

bool is_stuck(const Greeting& greeting) {
  return greeting.has_moved.has_value() || !greeting.disk.heir.empty();
}

bool are_stranded(const Greetings& all, Index majority) {
  Index stuck = 0, in_place = 0;
  for (const auto& [name, each] : all) {
    if (each.has_quorum()) return false;
    if (is_stuck(each)) ++stuck;
    if (each.has_moved == false) ++in_place;
  }
  return stuck >= majority && in_place < majority;
}

std::optional<std::string> choose_heir(const Greetings& all, Index majority) {
  Index stopped = 0;
  std::optional<std::string> latest;
  for (const auto& [name, each] : all) {
    if (each.log_end || !each.disk.heir.empty()) ++stopped;
    if (each.log_end && (!latest || each.log_end > all.at(*latest).log_end)) latest = name;
  }
  return stopped >= majority ? latest : std::nullopt;
}

bool has_inherited(const std::string& name, const Greetings& all,
                   const std::vector<std::string>& voters) {
  const auto leads_to_it = [&](std::string voter) {
    for (std::size_t step = 0; step < all.size() && voter != name && all.contains(voter); ++step)
      voter = all.at(voter).disk.heir;
    return voter == name;
  };
  return 2 * std::ranges::count_if(voters, leads_to_it) > std::ssize(voters);
}

}  // namespace millrace::coordinator
