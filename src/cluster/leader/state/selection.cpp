#include "cluster/leader/state/selection.hpp"

#include <algorithm>

#include "base/json.hpp"

namespace millrace::leader {
namespace {

char lower_case(char letter) {
  return letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
}

}  // namespace

bool Selection::takes_state(std::string_view state, bool is_slow) const {
  return states.empty() || std::ranges::any_of(states, [&](const std::string& wanted) {
           return wanted == state || (is_slow && wanted == "slow");
         });
}

bool Selection::takes_place(std::string_view in_job, std::string_view in_rack) const {
  return (job.empty() || job == in_job) && (rack.empty() || rack == in_rack);
}

bool Selection::finds_words_in(std::initializer_list<std::string_view> texts) const {
  return std::ranges::all_of(words, [&](const std::string& word) {
    return std::ranges::any_of(texts, [&](std::string_view text) {
      return std::search(text.begin(), text.end(), word.begin(), word.end(), [](char a, char b) {
               return lower_case(a) == lower_case(b);
             }) != text.end();
    });
  });
}

void to_json(Json& json, const WorkerEntry& value) {
  json["role"] = "worker";
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(
      MILLRACE_JSON_WRITE, name, state, rack, job, rank, block, speed, busy_seconds_per_step, pid,
      data_dir, address, build, threads, memory_bytes, disk_bytes, free_disk_bytes, slow, damaged,
      strikes, ephemeral, note))
}

}  // namespace millrace::leader
