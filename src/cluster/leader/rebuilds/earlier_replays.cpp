#include "cluster/leader/rebuilds/earlier_replays.hpp"

#include "base/json.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

Json stored_record(const std::map<std::string, Bytes>& entries, std::string_view prefix,
                   const JobId& job) {
  const Bytes* const bytes = find(entries, std::string(prefix) + job);
  return bytes != nullptr ? parse_cbor(*bytes).at("record") : Json::object();
}

bool has(const Json& record, const char* key) {
  return record.contains(key) && !record.at(key).empty();
}

// The steps after the last leg were those of the latest attempt. A recipe that is wrong, as after a
// trial, costs only a rebuild that gives other checksums.
void convert_legs(Job& job, const Json& legs, bool has_gone_back) {
  AttemptRecord attempt = *job.next.attempt;
  Step after =
      legs.empty() ? attempt.lineages.back().first_step - 1 : legs[0].at("after").get<Step>();
  for (const Json& leg : legs)
    attempt.recipes.push_back(
        {std::exchange(after, leg.at("until").get<Step>()), leg.at("author"), leg.at("settings")});
  if (!has_gone_back)
    attempt.recipes.push_back({after,
                               {attempt.layout, attempt.arithmetic},
                               attempt.shown_with.value_or(job.spec().settings)});
  job.next.attempt = std::make_shared<const AttemptRecord>(std::move(attempt));
}

// A job saved in the order of attempt and step, so the way to a save is all that came before it,
// less its detours.
bool leads_to(const DatasetId& id, const Json& point) {
  if (!has(point, "save")) return false;
  const DatasetId save = point.at("save");
  const std::pair when(id.attempt, id.step);
  const Json detours = point.value("detours", Json::array());
  return when <= std::pair(save.attempt, save.step) &&
         std::none_of(detours.begin(), detours.end(), [&](const Json& detour) {
           return when > std::pair(detour.at("attempt").get<Attempt>(),
                                   detour.at("step").get<Step>()) &&
                  id.attempt <= detour.at("last").get<Attempt>();
         });
}

bool is_readable(const Cluster& cluster, const DatasetId& id) {
  const Dataset* const dataset = find(cluster.datasets, id);
  return dataset != nullptr && protection_on(dataset->next, up_nodes(cluster)).workers >= 0;
}

// The steps after `after`, up to its own, of which a dataset has the output.
struct Span {
  DatasetId id;
  Step after;
  bool is_readable = false;
};

std::vector<Span> spans_of(const Cluster& cluster, const Job& job, DatasetKind kind,
                           const Json& points) {
  const std::vector<DatasetId> ids = kept_datasets(cluster, job.id, kind);
  std::map<DatasetId, Step> follows;
  for (const Json& point : points)
    for (Step before; const DatasetId& id : ids)
      if (leads_to(id, point)) follows.try_emplace(id, std::exchange(before, id.step));
  std::vector<Span> spans;
  for (const DatasetId& id : ids) {
    const Step* const before = kind == DatasetKind::records ? find(follows, id) : nullptr;
    spans.push_back({id,
                     cluster.datasets.at(id).next.follows.value_or(before ? *before : id.step - 1),
                     is_readable(cluster, id)});
  }
  return spans;
}

// `others` are in the order of their first steps.
bool is_covered(const Span& span, std::span<const Span> others) {
  Step reached = span.after;
  for (const Span& other : others)
    if (other.id != span.id && other.after <= reached && (other.is_readable || !span.is_readable))
      reached = std::max(reached, other.id.step);
  return reached >= span.id.step;
}

// One goes only if others that stay have all its steps, and can be read if it can. So two records
// may be left that overlap in part. Those that stay are written first, with their spans.
void keep_output_once(Cluster& cluster, const Job& job, DatasetKind kind, const Json& points) {
  std::vector<Span> left = spans_of(cluster, job, kind, points), candidates = left;
  std::ranges::sort(left, {}, &Span::after);
  std::ranges::sort(candidates, {}, [](const Span& span) {
    return std::pair(span.is_readable, -span.id.attempt.value);
  });
  std::erase_if(candidates, [&](const Span& span) {
    return !is_covered(span, left) ||
           std::erase_if(left, [&](const Span& each) { return each.id == span.id; }) == 0;
  });
  for (const Span& span : left) {
    if (kind == DatasetKind::records) cluster.datasets.at(span.id).next.follows = span.after;
    if (kind == DatasetKind::records) cluster.touch(span.id);
  }
  for (const Span& span : candidates) {
    stop_keeping(cluster, span.id);
    Dataset& dataset = cluster.datasets.at(span.id);
    dataset.durable = std::make_shared<const DatasetRecord>(dataset.next);  // so nobody is given it
  }
}

void go_forward(const Cluster& cluster, Progress& progress, const Json& points) {
  const auto merit = [&](const Json& point) {
    return std::pair(point.at("row").get<Row>().step,
                     has(point, "save") && is_readable(cluster, point.at("save")));
  };
  const Json& latest = *std::max_element(points.begin(), points.end(),
                                         [&](auto& a, auto& b) { return merit(a) < merit(b); });
  const SavePoint point = latest;
  progress.fallbacks = progress.save_points();
  std::erase(progress.fallbacks, point);
  std::ranges::stable_sort(progress.fallbacks, {}, [](auto& each) { return each.row.step; });
  progress.save = point.save;
  progress.saved_row = point.row;
  progress.saved_protection = point.protection;
  progress.met_error = latest.value("met_error", std::optional<double>());
}

}  // namespace

bool convert_earlier_replay(Cluster& cluster, const StoredState& stored, Job& job) {
  if (!job.next.attempt || !job.next.spec) return false;
  const bool lacks_recipes = job.next.attempt->recipes.empty() &&
                             (job.life().is_live() || !job.progress().fallbacks.empty());
  Json record = stored_record(stored.records, kProgressPrefix, job.id);
  const bool has_gone_back = has(record, "lost");
  if (lacks_recipes)
    convert_legs(job,
                 stored_record(stored.files, kAttemptPrefix, job.id).value("legs", Json::array()),
                 has_gone_back);
  if (!has_gone_back && !has(record, "detours")) return false;

  Json points = record.value("fallbacks", Json::array());
  record["row"] = record.at("saved_row");
  record["protection"] = record.value("saved_protection", Json());
  points.insert(points.begin(), record);
  for (const DatasetKind kind : {DatasetKind::save, DatasetKind::records})
    keep_output_once(cluster, job, kind, points);
  go_forward(cluster, job.progress(), points);
  return true;
}

void end_earlier_replay(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  const std::string cause = "an upgrade has ended its replay of lost steps";
  // Its attempt then has the layout and build that showed its latest steps, whatever was on trial.
  AttemptRecord attempt = *job.next.attempt;
  if (std::exchange(attempt.until, std::nullopt) && !attempt.recipes.empty()) {
    if (std::exchange(attempt.shown_by, std::nullopt) && attempt.lineages.size() > 1 &&
        attempt.lineages.back().first_step > job.log.end())
      attempt.lineages.pop_back();
    attempt.layout = attempt.recipes.back().author.layout;
    attempt.arithmetic = attempt.recipes.back().author.arithmetic;
  }
  progress.departed.reset();
  progress.may_break = false;
  progress.cause = cause;
  if (progress.life.is_live()) end_attempt(cluster, job, cause);
  job.next.attempt = std::make_shared<const AttemptRecord>(std::move(attempt));
  if (is_complete(cluster, job) && !progress.life.is_final())
    halt(cluster, job, Phase::finished, reason_for_finish(job));
  cluster.touch(job.id);
}

}  // namespace millrace::leader
