// One writer's turn in a place that several machines can reach, and that has no locks.
//
// Turns are numbered files, and each is had by whoever made it. The holder changes its file while
// it lives. So, as with a PathLock, one that is frozen for long may lose its turn.
#pragma once

#include <optional>
#include <thread>

#include "places/place.hpp"

namespace millrace::inline cli {

class PlaceLock {
 public:
  // Null if another has it. The caller knows that any earlier holder with the same `seat` is dead.
  static std::unique_ptr<PlaceLock> try_take(const Place& place, const std::string& name,
                                             const std::string& seat);
  PlaceLock(const PlaceLock&) = delete;
  PlaceLock& operator=(const PlaceLock&) = delete;
  ~PlaceLock();

  bool is_held() const;
  const std::string& file() const { return file_; }
  // Whether the holder of the turn with that file is known to send nothing more.
  static bool has_ended(const Place& place, const std::string& file);

 private:
  PlaceLock(const Place& place, std::string file, std::string next_file, std::string head);
  void write_if_held(std::string_view text) const;

  const Place& place_;
  std::string file_, next_file_;
  std::string head_;  // all of the file but its count
  std::jthread beater_;
};

// Nothing if the place has no such file.
std::optional<std::string> text_in(const Place& place, const std::string& name);

}  // namespace millrace::inline cli
