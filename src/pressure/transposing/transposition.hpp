// Moves an array between two ways of sharing it among the ranks along x or z.
#pragma once

#include <vector>

#include "base/buffer.hpp"
#include "grid/view.hpp"
#include "messages/all_to_all.hpp"
#include "pressure/transposing/running_sum.hpp"

namespace millrace::inline pressure {

class Transposition {
 public:
  // The member at each place of `group` holds a box of `before`, and is to hold one of `after`.
  // Boxes may be empty. This rank's new lines have room for `line_room` values, or just their own.
  // Every rank constructs it at the same point.
  Transposition(Team& team, std::vector<Rank> group, std::vector<Box> before,
                std::vector<Box> after, Index line_room = 0);

  // Returns this rank's new box, which stays valid.
  View forward(const View& from, RunningSum& sum);
  // Sends that box's values back to where they came from.
  void back(const View& to, RunningSum& sum);

 private:
  View moved() {
    const Box& box = after_[exchange_.place()];
    return {storage_.data(), box, box.z.size() * line_room_, line_room_};
  }
  void move(const View& from, const std::vector<Box>& senders, const View& to,
            const std::vector<Box>& receivers, RunningSum& sum);
  void copy(const View& from, const View& to);

  Team& team_;
  std::vector<Box> before_, after_;
  AllToAll exchange_;
  Index line_room_;
  Buffer storage_;
};

}  // namespace millrace::inline pressure
