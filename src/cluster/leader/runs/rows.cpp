#include "cluster/leader/runs/rows.hpp"

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/save_interval.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/runs/inquiry.hpp"

namespace millrace::leader {

void take_rows(Cluster& cluster, Job& job, std::span<const Row> rows) {
  if (!std::ranges::all_of(rows, &Row::is_sound))
    return end_attempt(cluster, job, "a row of diagnostics got wrong bits on its way to the log");
  const Step before = computed(job.next, job.log.end());
  Step reached = before;
  for (const Row& row : rows) {
    if (row.step != reached + 1) continue;
    if (job.is_rebuild()) {
      job.progress().verified = row.step;  // its checksums will tell whether that was right
    } else if (row.step <= job.log.end()) {
      if (is_finite(row)) job.log.restore(row);
      if (!agrees_with_log(job, row)) return take_departure(cluster, job, row);
      job.progress().verified = row.step;
      if (row.step == job.log.end() && is_in_doubt(job) && job.progress().abandoned > Step())
        return end_attempt(cluster, job, "its trial has passed, and is repeated with its saves");
    } else if (job.spec().revision != job.next.attempt->revision &&
               job.spec().settings.time.reached(reached, job.log.last().time)) {
      // The solver was ahead of the log when the end was moved.
      return end_attempt(cluster, job, "it went past its new end, and goes back to stop there");
    } else if (is_finite(row)) {
      job.log.append(row);
      ++job.run->uncounted_steps;
      job.fruitless = 0;
      job.progress().may_break = false;  // the steps that it was about have all come out again
    } else {
      return take_blow_up(cluster, job, row);
    }
    reached = row.step;
  }
  if (reached == before) return;
  if (job.run->first_row_at && !job.is_rebuild())
    job.pace.add(cluster.now - job.run->last_row_at, reached - before, job.spec().settings.time,
                 job.log.last());
  job.run->advanced_at = job.run->last_row_at = cluster.now;
  if (!job.run->first_row_at) {
    job.run->first_row_at = cluster.now;
    count_from_first_row(cluster, job);
  }
  if (const auto since = std::exchange(job.unpaid_since, std::nullopt))
    charge_pause(cluster, job, cluster.now - *since);
  cluster.touch(job.id);
  become(cluster, job, job.life().stepping());
}

}  // namespace millrace::leader
