#include "cluster/coordinator/store/moves.hpp"

#include <algorithm>

namespace millrace::coordinator {

bool is_stuck(const Greeting& greeting) {
  return greeting.has_moved.has_value() || !greeting.disk.heir.empty();
}

// One that a sole survivor has dropped shares no spell with it, and its log is not to be compared.
bool has_dropped_a_stuck_one(const std::string& name, const Greetings& all,
                             const std::vector<std::string>& voters) {
  const std::set<Index>& spells = all.at(name).disk.spells;
  return std::ranges::any_of(all, [&](const auto& other) {
    return is_stuck(other.second) && std::ranges::count(voters, other.first) == 0 &&
           std::ranges::find_first_of(spells, other.second.disk.spells) != spells.end();
  });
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
                   const std::vector<std::string>& voters, Index majority) {
  const auto leads_to_it = [&](std::string voter) {
    for (std::size_t step = 0; step < all.size() && voter != name && all.contains(voter); ++step)
      voter = all.at(voter).disk.heir;
    return voter == name;
  };
  const Index votes = std::ranges::count_if(all, leads_to_it, &Greetings::value_type::first);
  const Index margin = 2 * std::ranges::count_if(voters, leads_to_it) - std::ssize(voters);
  return margin > 0 || (margin == 0 && votes >= majority);
}

}  // namespace millrace::coordinator
