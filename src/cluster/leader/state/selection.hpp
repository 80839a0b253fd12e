// Which jobs or workers a client asks to see, and the answer.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/heartbeat.hpp"

namespace millrace::leader {

// A brief status names only the first few of a job's machines.
enum class Detail { whole, brief };

// A stretch of a list in which the most notable entries come first.
struct Paging {
  Index offset = 0;
  Index limit = 0;
  std::string first_user;  // whose jobs lead
};

// A filter that is empty takes everything.
struct Selection {
  std::vector<std::string> states;
  std::string user;
  JobId job;
  std::string rack;
  std::vector<std::string> words;
  std::optional<Index> most_well;  // of the workers in no trouble, only so many with the least room
  std::optional<Paging> page;      // without one, all that pass the filters, by id or name

  // The state "slow" stands for slow machines in any state.
  bool takes_state(std::string_view state, bool is_slow = false) const;
  bool takes_place(std::string_view in_job, std::string_view in_rack) const;
  // Whether each of `words` is in one of `texts`, whatever the case of its ASCII letters.
  bool finds_words_in(std::initializer_list<std::string_view> texts) const;
};

template <class Entry>
struct Selected {
  Index total = 0;
  std::map<std::string, Index, std::less<>> counts;  // of all, by state
  Index matching = 0;                                // how many pass the filters
  std::vector<Entry> entries;
};

// Plain data, since thousands of JSON objects would take too long to make under the leader's lock.
struct WorkerEntry {
  NodeName name;
  std::string_view state;
  std::string rack;
  std::optional<JobId> job;
  std::optional<Rank> rank;
  std::optional<std::array<Index, 3>> block;
  std::optional<double> speed;
  std::optional<double> busy_seconds_per_step;
  Index pid = 0;
  std::string data_dir;
  Address address;
  std::string build;
  Index threads = 0;
  Index memory_bytes = 0;
  Index disk_bytes = 0;
  std::optional<Index> free_disk_bytes;
  std::optional<std::string> slow;
  Index damaged = 0;
  Index strikes = 0;
  bool ephemeral = false;
  std::string note;
  std::string disk_id;  // which no client is shown
};

// It sets every member, so one object can serve many entries.
void to_json(Json& json, const WorkerEntry& value);

}  // namespace millrace::leader
