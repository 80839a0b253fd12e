#include "cluster/leader/runs/departures.hpp"

#include <algorithm>

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/jobs/attempts.hpp"

namespace millrace::leader {
namespace {

void make_break(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  const Row& last = job.log.last();
  progress.breaks.push_back({progress.saved(), progress.saved_row.time, last.step, last.time});
  progress.departed.reset();
  progress.may_break = false;
  progress.cause = fmt::format("it goes on as a new realisation after step {}", last.step);
  cluster.touch(job.id);
  cluster.reschedule = true;
}

}  // namespace

void watch_trial(Cluster& cluster, Job& job) {
  const Step reached = computed(job.next, job.log.end());
  if (!is_in_doubt(job) || reached >= job.log.end()) return;
  std::map<Step, PendingSave>& saves = job.run->saves;
  const auto required = std::ranges::find_if(saves, [](const auto& entry) {
    return entry.second.notice && entry.second.notice->required();
  });
  if (required == saves.end() || required->first >= job.log.end()) return;
  job.progress().abandoned = required->first;
  saves.erase(saves.begin(), std::next(required));
  cluster.touch(job.id);
}

void depart_from_log(Cluster& cluster, Job& job, Step step) {
  Progress& progress = job.progress();
  progress.departed = step;
  if (is_on_trial(job)) {
    end_attempt(cluster, job,
                fmt::format("step {} came out differently with another layout or build", step));
  } else if (progress.may_break) {
    end_attempt(cluster, job, fmt::format("step {} came out differently", step));
  } else {
    halt(cluster, job, Phase::halted,
         fmt::format("step {} came out differently when it was computed again with the same "
                     "layout and build, so a machine's memory or processor may be faulty; resume "
                     "to try again from step {}, or resume with --new-realisation to give up the "
                     "steps since",
                     step, progress.saved()));
  }
  if (progress.may_break) make_break(cluster, job);
}

void allow_new_realisation(Cluster& cluster, Job& job) {
  // An attempt that has gone beyond the steps that it began by repeating has none in doubt.
  if (!has_unsaved_steps(job) || (job.run && job.log.end() > job.next.attempt->replay_to)) return;
  job.progress().may_break = true;
  cluster.touch(job.id);
  cluster.reschedule = true;
  if (!job.progress().departed) return;
  make_break(cluster, job);
  become(cluster, job, job.life().explained(Trouble::interrupted, job.progress().cause));
}

}  // namespace millrace::leader
