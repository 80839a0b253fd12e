#include <bit>

#include "cluster/coordinator/api/call.hpp"
#include "cluster/coordinator/api/wide_reader.hpp"
#include "files/report/plots.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kFewestSampledRows = 1000;
constexpr Index kRowsInARead = 8192;
constexpr std::size_t kMostCachedJobs = 48;

// A job's rows at the multiples of a stride, which doubles as the job goes on.
class RowSample {
 public:
  const std::vector<Row>& up_to(Step last, const RowLog& log, const JobId& job) {
    const auto stride =
        static_cast<Index>(std::bit_floor<std::uint64_t>(last.value / kFewestSampledRows | 1));
    std::erase_if(rows_, [&](const Row& row) { return row.step.value % stride != 0; });
    const Index span = std::max(kRowsInARead, stride);
    for (Step first = (rows_.empty() ? Step() : rows_.back().step) + stride; first <= last;
         first = first + span) {
      const auto read = log.read(job, first, std::min(first + (span - stride), last));
      for (Index index = 0; index < std::ssize(read); index += stride)
        rows_.emplace_back(read[index]).extra.clear();
    }
    return rows_;
  }

 private:
  std::vector<Row> rows_;
};

Json hold(const Call& call, const Json& body) {
  Reply reply = call.ask("hold", call.arguments.at(0), body);
  if (reply.status != 200) throw EarlyAnswer(response_for(reply));
  return std::move(reply.body);
}

// What the figures of a job with this status depend on.
Json basis_of(const Json& status) { return {status.at("last_save"), status.at("end")}; }

}  // namespace

struct PlotCache::Entry {
  void read_latest_save(const Call& call) {
    const Json held = hold(call, Json::object());
    basis = nullptr;
    settings = held.at("settings");
    if (const auto save = held.at("save").get<std::optional<DatasetId>>()) {
      const DatasetAccess access = access_to(call, *save);
      // If this throws, the hold lapses by itself.
      figures = figures_of_save(
          settings, {access.manifest->header, std::make_shared<WideReader>(access, call.key)});
    } else {
      figures = figures_of_start(settings);
    }
    basis = basis_of(held.at("status"));
    call.ask("hold", call.arguments.at(0), {{"hold", held.at("hold")}, {"release", true}});
  }

  std::mutex mutex;
  Json basis;  // null until `settings` and `figures` are valid
  Case settings;
  FlowFigures figures;
  RowSample rows;
};

std::shared_ptr<PlotCache::Entry> PlotCache::entry_for(const std::string& key) {
  const std::lock_guard lock(mutex_);
  const auto found =
      std::ranges::find(entries_, key, [](const auto& entry) { return entry.first; });
  if (found != entries_.end())
    entries_.splice(entries_.begin(), entries_, found);
  else
    entries_.emplace_front(key, std::make_shared<Entry>());
  if (entries_.size() > kMostCachedJobs) entries_.pop_back();
  return entries_.front().second;
}

// The rows go up to the last that is durable, saved or not, as `watch` shows them.
HttpResponse show_plots(const Call& call) {
  const JobId& job = call.arguments.at(0);
  const Json status = brief_status_of(call);
  const auto entry = call.plots.entry_for(
      fmt::format("{} {} {}", call.leadership.term(), job, status.at("submitted").dump()));
  const std::lock_guard lock(entry->mutex);
  if (entry->basis != basis_of(status)) entry->read_latest_save(call);
  const RowLog& log = call.leadership.rows();
  const auto last = status.at("step").get<Step>();
  const auto rows = [&](const std::function<void(const Row&)>& visit) {
    const std::vector<Row>& sample = entry->rows.up_to(last, log, job);
    std::ranges::for_each(sample, visit);
    if (!sample.empty() && sample.back().step < last)
      std::ranges::for_each(log.read(job, last, last), visit);
  };
  return json_response(plots_of(entry->settings, rows, entry->figures));
}

}  // namespace millrace::coordinator
