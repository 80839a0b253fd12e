#include "solver/solver.hpp"

#include "messages/tcp_mesh.hpp"
#include "saving/dataset_reader.hpp"
#include "solver/run.hpp"

namespace millrace::inline solver {
namespace {

constexpr int kFirstPassage = 5;

void run_and_report(const SolverLaunch& launch, Mesh& mesh, WorkerLine& worker) {
  SolverStatus& status = worker.pending().status;
  const auto failed = [&](SolverPhase phase, const std::exception& error) {
    status.phase = phase;
    status.reason = error.what();
  };
  try {
    ThreadPool threads(launch.threads);
    Profile profile;
    const Assignment& assignment = launch.assignment;
    Team team{assignment.layout, mesh, threads, profile, assignment.settings.solver.exchange};
    Run(launch, team, worker).to_the_end();
    status.phase = SolverPhase::done;
  } catch (const BlowUp& error) {
    failed(SolverPhase::blown_up, error);
  } catch (const Unreadable& error) {
    failed(SolverPhase::unreadable, error);
  } catch (const MeshBroken& error) {
    failed(SolverPhase::broken, error);
    status.suspect = error.suspect;
  } catch (const std::exception& error) {
    failed(SolverPhase::crashed, error);
  }
  worker.send();
}

}  // namespace

void run_solver(Descriptor worker_socket, Descriptor mesh_listener) {
  WorkerLine worker(std::move(worker_socket));
  const SolverLaunch launch = worker.await_launch();
  const Assignment& assignment = launch.assignment;
  MeshPort port{std::move(mesh_listener), launch.is_guest};
  for (int number = kFirstPassage; const Rank guest : launch.guests)
    port.guests[guest] = Descriptor(number++);
  // Made before anything slow, so that peers can tell a long restore from a loss.
  const std::unique_ptr<Mesh> mesh =
      make_tcp_mesh({assignment.id.job,
                     assignment.id.attempt,
                     assignment.rank,
                     assignment.peers,
                     {launch.key},
                     MeshTimes::for_ranks(assignment.layout.ranks())},
                    std::move(port));
  const std::stop_callback on_hang_up(worker.hung_up(),
                                      [&] { mesh->abort("the worker has gone"); });
  run_and_report(launch, *mesh, worker);
  worker.await_hang_up();
}

}  // namespace millrace::inline solver
