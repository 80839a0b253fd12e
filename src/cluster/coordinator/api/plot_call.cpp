#include "cluster/coordinator/api/call.hpp"
#include "files/report/plots.hpp"
#include "saving/dataset_reader.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kSampledRows = 1000;
constexpr Index kRowsInARead = 8192;

// A job as its hold describes it, with only a sample of its rows.
class SampledJob : public JobResults {
 public:
  SampledJob(const Call& call, const Json& held)
      : call_(call), held_(held), settings_(held.at("settings")) {}

  const Case& settings() const override { return settings_; }
  const Json& status() const override { return held_.at("status"); }
  std::optional<DatasetId> save() const override {
    return held_.at("save").get<std::optional<DatasetId>>();
  }
  std::vector<DatasetId> snapshots() const override { return held_.at("snapshots"); }
  std::vector<DatasetId> records() const override { return held_.at("records"); }

  // Up to the last durable row, saved or not, as `watch` shows them.
  void for_each_row(const std::function<void(const Row&)>& visit) override {
    const auto last = status().at("step").get<Step>();
    const Index stride = std::max<Index>(last.value / kSampledRows, 1);
    const Index span = std::max<Index>(kRowsInARead / stride, 1) * stride;
    for (Step first(wrap(last.value - 1, stride) + 1); first <= last; first = first + span) {
      const auto rows = call_.leadership.rows().read(call_.arguments.at(0), first,
                                                     std::min(first + (span - stride), last));
      for (Index index = 0; index < std::ssize(rows); index += stride) visit(rows[index]);
    }
  }

  StoredDataset open(const DatasetId& id) override {
    const DatasetAccess access = access_to(call_, id);
    return {access.manifest->header,
            std::make_shared<DatasetReader>(*access.manifest, access.directory, call_.key)};
  }

 private:
  const Call& call_;
  const Json& held_;
  Case settings_;
};

}  // namespace

HttpResponse show_plots(const Call& call) {
  const JobId& id = call.arguments.at(0);
  const Reply held = call.ask("hold", id, Json::object());
  if (held.status != 200) return response_for(held);
  SampledJob job(call, held.body);
  const Json plots = plots_of(job);  // if this throws, the hold lapses by itself
  call.ask("hold", id, {{"hold", held.body.at("hold")}, {"release", true}});
  return json_response(plots);
}

}  // namespace millrace::coordinator
