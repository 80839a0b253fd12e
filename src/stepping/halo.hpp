// Ghost cells: copies of the neighbouring blocks' edges, and the mirror images beyond the walls.
#pragma once

#include "stepping/transfer.hpp"

namespace millrace::inline stepping {

// The ghost layers of one field that are wanted.
struct Ghosts {
  bool below = false;   // at j - 1
  bool above = false;   // at j + 1
  bool behind = false;  // at k - 1
  bool ahead = false;   // at k + 1
  bool below_ahead = false;
  bool above_behind = false;
  // The velocity has no divergence, so this component's ghosts along its own axis need not travel.
  bool by_continuity = false;
};

// What a stage reads, the same of a projected velocity, what the divergence reads, and what a
// gradient reads.
inline const std::vector<Ghosts> kStencilGhosts{{true, true, true, true},
                                                {true, true, true, true, false, true},
                                                {true, true, true, true, true, false}};
inline const std::vector<Ghosts> kProjectedGhosts{{true, true, true, true},
                                                  {true, true, true, true, false, true, true},
                                                  {true, true, true, true, true, false, true}};
inline const std::vector<Ghosts> kFluxGhosts{{}, {.above = true}, {.ahead = true}};
inline const std::vector<Ghosts> kGradientGhosts{{.below = true, .behind = true}};

// Where the viscous band crosses into the next block, it fills the ghost plane itself, and goes on
// changing the planes near it until then.
struct Crossings {
  Index planes_below = 0;  // that change; 0 if the band does not cross there
  Index planes_above = 0;
};

// Call `send_sides`, `send_ends`, `pass_on` and `finish` in turn, with any work in between. Ghosts
// on the block's edges come from the diagonal neighbours, so nothing waits for a second hop. Only
// where the band crosses do they come by way of the neighbour in z.
class Halo {
 public:
  Halo(const Block& block, const std::vector<Ghosts>& wanted, Crossings crossings = {});

  // Once the first and last lines in z are ready.
  void send_sides(Cargo cargo) const;
  // Once the first and last planes in y are ready.
  void send_ends(Cargo cargo) const;
  // Once all is ready. Fills the ghosts in y, and sends what had to wait for them or for the band.
  void pass_on(Cargo cargo) const;
  void finish(Cargo cargo) const;

  void exchange(Cargo cargo) const;

 private:
  // One way along an axis: to the neighbour on one hand, from the neighbour on the other.
  struct Shift {
    Transfer out, in;
  };

  Shift shift_in_y(const std::vector<Ghosts>& wanted, Crossings crossings, bool upwards) const;
  Shift shift_across(Crossings crossings, bool upwards) const;
  Shift shift_in_z(const std::vector<Patch>& planes, bool onwards) const;
  void apply_continuity(Cargo velocity) const;
  void wrap_in_z(std::span<const View> fields) const;

  const Block& block_;
  std::vector<Ghosts> wanted_;
  std::array<Shift, 2> ends_, edges_, sides_, late_sides_;
  std::vector<Transfer> late_ends_;  // that a crossing at the other end changes
};

// Beyond a wall, u and w mirror about the wall's velocity, and v is zero.
void mirror_at_walls(const Block& block, const Velocity& velocity, double wall_u, Range z);
// The images of `cells` alone, on the calling thread, and without ghost cells in x.
void mirror_cells(const Block& block, const Velocity& velocity, double wall_u, const Box& cells);

}  // namespace millrace::inline stepping
