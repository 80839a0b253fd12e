#include "cluster/leader/jobs/losses.hpp"

#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {

bool has_lost_case(const Job& job) {
  return job.spec().is_placeholder() && !lacks_parts(job.spec());
}

Progress salvaged_progress(const Cluster& cluster, const JobId& job) {
  // As after a blow-up, it cannot be resumed.
  Progress progress{Life().halted(
      Phase::blown_up,
      "every coordinator has lost the record of its state; a new job can start from its last save",
      cluster.date)};
  for (const auto& [id, dataset] : cluster.datasets) {
    if (id.job != job || id.kind != DatasetKind::save) continue;
    progress.attempt = id.attempt;
    progress.save = id;
    progress.saved_row = {.step = id.step, .time = dataset.next.manifest.header.field.time};
  }
  return progress;
}

std::optional<std::string> loss_of(const Cluster& cluster, const Job& job) {
  if (job.spec().is_placeholder())
    return has_lost_case(job) ? "every coordinator has lost its case"
                              : "its unpacking has not finished";
  if (job.has_lost_attempt && !job.next.attempt)
    return "every coordinator has lost the record of its attempts; its next attempt makes a new "
           "one, and a new job can start from its last save";
  const auto lost = cluster.lost_datasets.lower_bound(DatasetId{job.id});
  if (lost == cluster.lost_datasets.end() || lost->first.job != job.id) return std::nullopt;
  const DatasetId& id = lost->first;
  const bool is_field = id.kind == DatasetKind::save;
  return fmt::format(
      "every coordinator has lost the manifest of its {} step {}, though the workers keep the "
      "data. Restore a coordinator's backup, or give {} up by sending {{\"{}\": {}}} to "
      "/v1/jobs/{}/forget",
      is_field ? "field at" : "planes and probes before", id.step,
      is_field ? "that field" : "all before that step", is_field ? "step" : "records_to", id.step,
      job.id);
}

void require_nothing_lost(const Cluster& cluster, const Job& job) {
  if (const auto loss = loss_of(cluster, job))
    throw Rejection(500, fmt::format("job {} is not whole: {}", job.id, *loss));
}

void require_parent_whole(const Cluster& cluster, const Job& parent, const DatasetId& field) {
  if (parent.spec().is_placeholder() || cluster.lost_datasets.contains(field))
    fail<BadInput>("no job can start from job {}: {}", parent.id, loss_of(cluster, parent).value());
}

void give_up_lost(Cluster& cluster, const JobId& job,
                  const std::function<bool(const DatasetId&)>& is_meant) {
  for (auto& [id, is_given_up] : cluster.lost_datasets) {
    if (id.job != job || !is_meant(id)) continue;
    is_given_up = true;
    cluster.touch(id);
  }
}

bool lacks_parts(const JobSpec& spec) {
  return spec.is_placeholder() && spec.request_id.starts_with(kRequestPrefix);
}

bool is_being_unpacked(const Job& job) {
  return lacks_parts(job.spec()) && !job.life().ended() && !job.deleted;
}

}  // namespace millrace::leader
