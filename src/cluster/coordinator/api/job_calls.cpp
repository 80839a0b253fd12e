#include "case/case_file.hpp"
#include "case/expected_dt.hpp"
#include "case/packed_rows.hpp"
#include "cluster/coordinator/api/call.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kMostRows = 10'000;
constexpr Index kMostBinaryRows = 100'000;
constexpr Index kMostValuesInRows = 2'000'000;  // a farm's rows have hundreds of columns
constexpr Index kMostUncountedValues = 2'000;
constexpr double kLongestWaitSeconds = 30;
constexpr double kBinaryPatienceSeconds = 3;  // the commands take 5 s of silence for a failure
constexpr Seconds kStateInterval(0.1);

// The request's body, with the meaning of its `case` added as `settings`.
Json with_settings(Json body) {
  if (!body["case"].is_string()) fail<BadInput>("the body needs `case`, the text of a case file");
  Case settings = parse_case(body["case"].get<std::string>(), body.value("file_name", "case"));
  if (const Json workers = body.value("workers", Json()); !workers.is_null()) {
    if (!workers.is_number_integer()) fail<BadInput>("`workers` must be a whole number");
    override_workers(settings, workers.get<Index>());
  }
  body["settings"] = settings;
  return body;
}

template <class View, class... More>
Json job_view(const Call& call, View view, More... more) {
  const JobId& job = call.arguments.at(0);
  auto status =
      call.leadership.view([&](const Leader& leader) { return (leader.*view)(job, more...); });
  if (!status) throw HttpError(404, fmt::format("there is no job {}", job));
  return std::move(*status);
}

// The job's position once it has row `first`, has ended or has changed state, or at the deadline.
Json await_row(const Call& call, Step first, double deadline) {
  Leadership& leadership = call.leadership;
  Json status = job_view(call, &Leader::position);
  const Json state = status.at("state");
  if (state == "finished" || state == "failed" || state == "cancelled") return status;
  while (status.at("step").get<Step>() < first && status.at("state") == state &&
         monotonic_seconds() < deadline && !leadership.is_over() &&
         !call.request.dismissed.stop_requested()) {
    // The log runs ahead of the status by the commit in flight, so it counts only once that ends.
    leadership.await_commit(kStateInterval, [&, commits = leadership.commits()] {
      return leadership.commits() > commits && leadership.rows().last(call.arguments[0]) >= first;
    });
    status = job_view(call, &Leader::position);
  }
  return status;
}

// Durable rows leave the log only with their job, once the commit that deletes it is under way.
[[noreturn]] void await_deletion(const Call& call) {
  for (int look = 0; look < 20; ++look, std::this_thread::sleep_for(kStateInterval))
    job_view(call, &Leader::position);  // throws 404 once it has gone
  fail<Unavailable>("job {} is being deleted", call.arguments.at(0));
}

// Row by row, since a tree of them all would take several times their text.
HttpResponse with_rows(const Json& position, const std::vector<Row>& rows) {
  std::string text = R"({"rows":[)";
  for (const Row& row : rows)
    text.append(&row == rows.data() ? "" : ",").append(json_response(row).body);
  return {200, std::move(text) + "]," + json_response(position).body.substr(1)};
}

// Unlike the planner's warnings, this depends on how many workers the cluster has.
std::optional<std::string> spares_warning(const Call& call, const JobId& job) {
  const auto status =
      call.leadership.view([&](const Leader& leader) { return leader.status(job, Detail::brief); });
  if (!status) return std::nullopt;
  const Index wanted = status->at("wanted_workers"), stepping = status->at("stepping_workers");
  if (stepping == wanted) return std::nullopt;
  return fmt::format(
      "it will step on {} workers of the {}, so that spares can take over from slow or lost ones; "
      "to "
      "use them all, set min_workers = {} or a layout",
      stepping, wanted, wanted);
}

// It is no refusal, since users often give a distant end and stop the job themselves.
std::optional<std::string> rows_warning(const Call& call, const Case& settings) {
  constexpr double kBytesInARow = sizeof(double) * (1 + kRowColumns.size());
  const double bytes = (call.site.alone() ? 2 : 1) * kBytesInARow * expected_steps(settings);
  const auto room = call.peers.room_of_majority();
  if (!room || bytes < static_cast<double>(room->second)) return std::nullopt;
  return fmt::format(
      "its diagnostics will take {:.3g} GB or more, and {} has {:.3g} GB free; all jobs pause "
      "before that is used up",
      bytes / 1e9, room->first, static_cast<double>(room->second) / 1e9);
}

}  // namespace

Json brief_status_of(const Call& call) { return job_view(call, &Leader::status, Detail::brief); }

HttpResponse submit_job(const Call& call) {
  const Json body = with_settings(json_body(call.request));
  Reply reply = call.ask("submit", "", body);
  if (reply.status != 200) return response_for(reply);
  // Here rather than in the leader, which would hear no heartbeats while layouts are compared.
  const Case settings = body.at("settings");
  Json& warnings = reply.body["warnings"] = case_warnings(settings);
  if (const auto warning = worker_count_warning(settings, call.site.settings.machine))
    warnings.push_back(*warning);
  else if (const auto spares = spares_warning(call, reply.body.value("job", "")))
    warnings.push_back(*spares);
  if (const auto warning = rows_warning(call, settings)) warnings.push_back(*warning);
  return response_for(reply);
}

HttpResponse change_job(const Call& call) {
  const std::string& action = call.arguments.at(1);
  const auto known = {"pause",  "resume", "cancel", "delete", "extend",
                      "resize", "amend",  "hold",   "forget"};
  if (std::ranges::find(known, action) == known.end())
    throw HttpError(404, fmt::format("a job has no action {}", action));
  Json body = json_body(call.request);
  if (action == "amend") body = with_settings(std::move(body));
  return response_for(call.ask(action, call.arguments[0], std::move(body)));
}

HttpResponse show_job(const Call& call) {
  return json_response(job_view(
      call, &Leader::status, call.request.query.contains("brief") ? Detail::brief : Detail::whole));
}

// An event may not be durable yet, and one that has been shown must outlast this leader.
HttpResponse show_logs(const Call& call) {
  const Json logs = job_view(call, &Leader::logs);
  const Reply reply = call.ask("store_events", call.arguments.at(0), Json::object());
  return reply.status == 200 ? json_response(logs) : response_for(reply);
}

HttpResponse show_rows(const Call& call) {
  const auto format = call.request.query.find("format");
  const bool binary = format != call.request.query.end() && format->second == "binary";
  if (format != call.request.query.end() && !binary && format->second != "json")
    throw HttpError(400, "format must be json or binary");
  const Step first(std::max<Index>(parameter<Index>(call, "from", 1, 0, Index{1} << 60), 1));
  const Index limit = std::min(parameter<Index>(call, "limit", kMostRows, 0, Index{1} << 60),
                               binary ? kMostBinaryRows : kMostRows);
  const double wait = parameter<double>(call, "wait", 0, 0, kLongestWaitSeconds);

  Json answer = await_row(call, first, monotonic_seconds() + wait);
  Step last = std::min(answer.at("step").get<Step>(), first + (limit - 1));
  Index values = 0;
  for (const Row& row :
       call.leadership.rows().read(call.arguments[0], first, std::min(first, last))) {
    last = std::min(last, first + (kMostValuesInRows / row.columns() - 1));
    values = (last - first + 1) * row.columns();
  }
  std::shared_ptr<void> share;
  if (values > kMostUncountedValues)
    share = call.row_values.take(call.user, values, call.request.dismissed,
                                 Seconds(binary ? kBinaryPatienceSeconds : kLongestWaitSeconds));
  const std::vector<Row> rows = call.leadership.rows().read(call.arguments[0], first, last);

  if (std::ssize(rows) < last - first + 1) await_deletion(call);
  if (binary) {
    const bool has_all = call.request.query.contains("columns");
    if (has_all && call.request.query.find("columns")->second != "all")
      throw HttpError(400, "columns can only be all");
    const auto pack = call.request.query.contains("seals") ? pack_sealed_rows : pack_rows;
    answer["rows"] = Json::binary(has_all ? pack(rows) : pack_plain_rows(rows));
  }
  HttpResponse response = binary ? cbor_response(answer) : with_rows(answer, rows);
  response.share = std::move(share);
  return response;
}

}  // namespace millrace::coordinator
