#include "solver/solver.hpp"

#include "base/wrong_bits.hpp"
#include "saving/dataset_reader.hpp"
#include "saving/keeper.hpp"
#include "solver/part.hpp"

namespace millrace::inline solver {
namespace {

void play_and_report(RankPart& part, Rank rank, WorkerLine& worker, PageReserve& pages) {
  SolverStatus& status = worker.pending().status;
  const auto failed = [&](SolverPhase phase, const std::exception& error) {
    status.phase = phase;
    status.reason = error.what();
  };
  const auto alarmed = [&](const WrongBits& error, Step step, double measure) {
    failed(SolverPhase::wrong_bits, error);
    status.suspect = rank;
    status.alarm = {step, error.evidence == WrongBits::Evidence::exact, measure};
  };
  try {
    part.play(pages);
    status.phase = SolverPhase::done;
  } catch (const TooDivergent& error) {
    alarmed(error, error.step, error.divergence);
  } catch (const WrongBits& error) {
    alarmed(error, status.step, 0);
  } catch (const BlowUp& error) {
    failed(SolverPhase::blown_up, error);
  } catch (const OtherContents& error) {
    failed(SolverPhase::blown_up, error);
  } catch (const Unreadable& error) {
    failed(SolverPhase::unreadable, error);
  } catch (const MeshBroken& error) {
    failed(SolverPhase::broken, error);
    status.suspect = error.suspect;
    status.by_damage = error.by_damage;
  } catch (const std::exception& error) {
    failed(SolverPhase::crashed, error);
  }
  worker.send();
}

}  // namespace

void run_solver(Descriptor worker_socket, Descriptor port) {
  WorkerLine worker(std::move(worker_socket));
  PageReserve pages;
  std::optional<SolverLaunch> launch = worker.await_launch();
  for (; launch && launch->is_rehearsal; launch = worker.await_launch())
    rehearse(*launch, worker, pages);
  if (!launch) return;
  const Assignment& first = launch->assignment;
  // Made before anything slow, so that peers can tell a long restore from a loss.
  PeerLinks links(first.id.job, {launch->mesh, first.rank}, launch->key,
                  MeshTimes::for_ranks(first.layout.ranks()), std::move(port));
  links.watch_pulses([&worker](Index epoch, const QuietPeers& peers) {
    worker.tell_quiet_peers(Attempt(epoch), peers);
  });
  for (; launch; launch = worker.await_launch()) {
    RankPart part(*launch, links, worker);
    play_and_report(part, launch->assignment.rank, worker, pages);
    worker.await_end();
  }
}

}  // namespace millrace::inline solver
