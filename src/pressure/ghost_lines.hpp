// Fills the ghost lines below and behind a block with its neighbours' last lines.
#pragma once

#include "messages/team.hpp"
#include "pressure/spectrum.hpp"

namespace millrace::inline pressure {

class GhostLines {
 public:
  enum class Side { below, behind };

  // Every rank constructs it at the same point.
  GhostLines(Team& team, Side side);

  // The lines may hold spectra or values.
  void send(const Spectrum& lines);
  void receive(const Spectrum& lines);

 private:
  // Calls copy(bundle, place) for the block's last lines, or its ghosts, with their places in a
  // message.
  template <class Copy>
  void for_each_bundle(const Spectrum& lines, bool ghosts, const Copy& copy);
  Index doubles_in(const Spectrum& lines) const;

  Team& team_;
  Side side_;
  Tag tag_;
  std::optional<Rank> to_, from_;
};

}  // namespace millrace::inline pressure
