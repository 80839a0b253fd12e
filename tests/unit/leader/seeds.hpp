// Which seeded schedules a test plays.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <functional>

#include "leader/world.hpp"

namespace millrace::model {

inline constexpr Index kShards = 10;

inline Index from_environment(const char* name, Index otherwise) {
  const char* const text = std::getenv(name);
  return text == nullptr ? otherwise : std::stoll(text);
}

// Returns whether it passed.
template <class Schedule>
bool play_one(Index seed, const std::function<void(Schedule&)>& use) {
  Schedule schedule(seed);
  try {
    use(schedule);
    return true;
  } catch (const std::exception& error) {
    ADD_FAILURE() << "seed " << seed << ": " << error.what() << "\n" << schedule.story();
    return false;
  }
}

// Plays a shard's part of one in `rarity` of the schedules, and returns how many that is.
template <class Schedule>
Index play(Index shard, Index rarity, const std::function<void(Schedule&)>& use) {
  const Index count = from_environment("MILLRACE_SCHEDULES", 10'000) / rarity;
  const Index first = from_environment("MILLRACE_FIRST_SEED", 0);
  for (Index seed = first + shard; seed < first + count; seed += kShards)
    if (!play_one(seed, use)) break;
  return count / kShards;
}

}  // namespace millrace::model
