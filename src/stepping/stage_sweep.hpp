// One sweep over a block: some stages, and the divergence of the last.
#pragma once

#include "stepping/band_joints.hpp"
#include "stepping/diagnostics.hpp"
#include "stepping/projector.hpp"
#include "stepping/stage_weights.hpp"

namespace millrace::inline stepping {

struct Sweep {
  std::span<const StageTask> stages;  // one, or all
  // The first stage reads one and writes the other, and each later stage does the reverse of the
  // last.
  std::array<Velocity, 2> velocities;
  ConstView p, p_before;
  const Projection& projection;        // that follows
  Diagnostics* diagnostics = nullptr;  // to measure the first velocity while it is in cache
};

class StageSweep {
 public:
  StageSweep(const Block& block, const Band& band, const FlowSettings& flow, double longest_step,
             Projector& projector);

  // Leaves the projector ready to finish `sweep.projection`.
  void run(const Sweep& sweep, const PlaneMeans& means);

 private:
  struct Workspace {
    Lines handed;  // in the band, from one plane to the next
    std::vector<const double*> upcoming;
    Index fetched = 0;

    Upcoming take_upcoming(Index shares);
  };
  // One plane of a wave's level, or one system of the band.
  struct Move {
    int level;
    Index turn;
    Range planes;
  };

  void exchange(const Sweep& sweep, int level, Moment moment);
  void advance_turn(const Sweep& sweep, const Wave& wave, Index turn, Workspace& work);
  void advance_planes(const Sweep& sweep, const Wave& wave, Move move, Workspace& work);
  void list_upcoming(const Sweep& sweep, const Wave& wave, Strip strip, Workspace& work) const;
  void advance_strip(const Sweep& sweep, int level, Strip strip, Upcoming upcoming,
                     const Workspace& work);
  void begin_elimination(const Sweep& sweep, int level, Strip strip, const Workspace& work) const;

  const Block& block_;
  const Band& band_;
  const double wall_u_;
  Projector& projector_;
  const Schedule for_one_stage_, for_all_stages_;
  const Segments segments_;
  BandJoints joints_;
  const Halo flux_halo_, stencil_halo_;
  std::vector<StageWeights> weights_;  // for each stage
  std::vector<Workspace> workspaces_;  // for each thread
};

}  // namespace millrace::inline stepping
