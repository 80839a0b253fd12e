#include "analysis/observed_run.hpp"
#include "base/bit_sum.hpp"
#include "base/json.hpp"
#include "base/wrong_bits.hpp"
#include "case/averages.hpp"
#include "files/export/export.hpp"
#include "files/hdf5.hpp"

namespace millrace {
namespace {

// Whatever is named in `struck` comes wrong when its count of `reads` is 0, after every checksum on
// the way has passed.
class StruckOnce : public JobResults, ArraySource {
 public:
  StruckOnce() {
    settings_.own.edit<LocalAverageSettings>().averages = {
        {.keeps_x = true, .heights = {0, settings_.grid.ny()}}};
    save_ = run_observed(settings_, {.last_step = kSteps}).at(kSteps);
  }

  const Case& settings() const override { return settings_; }
  const Json& status() const override { return status_; }
  std::optional<DatasetId> save() const override { return {{"1", Attempt(1), Step(kSteps)}}; }
  std::vector<DatasetId> snapshots() const override { return {}; }
  std::vector<DatasetId> records() const override { return {}; }

  void for_each_row(const std::function<void(const Row&)>& visit) override {
    for (Index step = 1; step <= kSteps; ++step)
      visit(
          {.step = Step(step), .time = static_cast<double>(step), .dt = strikes("rows") ? 2. : 1});
  }
  StoredDataset open(const DatasetId& /*id*/) override {
    StoredDataset dataset{.arrays = {save_.arrays, static_cast<ArraySource*>(this)}};
    dataset.header = {save_.field, {{"simulation", {}}, {"observers", save_.observers}}};
    dataset.blocks = {settings_.grid.cells()};
    return dataset;
  }

  std::string struck;
  std::map<std::string, Index> reads;
  std::map<std::string, std::string> first_of_each_kind;

 private:
  bool strikes(std::string_view name) {
    first_of_each_kind.emplace(name.substr(0, name.find_first_of("0123456789")), name);
    return reads[std::string(name)]++ == 0 && name == struck;
  }
  void read(std::string_view name, const View& into) override {
    save_.arrays->read(name, into);
    if (!strikes(name)) return;
    for (Index j = into.box.y.begin; j < into.box.y.end; ++j)
      for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
        for (double& value : std::span(into.line(j, k), into.box.x.size())) value += 1;
  }

  static constexpr Index kSteps = 12;
  Case settings_ = small_channel("[statistics]\nstart_time = 0\nevery_steps = 1");
  MemorySave save_;
  Json status_{{"history", Json::array()}, {"saved_step", kSteps}};
};

std::map<std::string, std::uint64_t> numbers_in(const Path& folder) {
  std::map<std::string, std::uint64_t> sums;
  for (const Path& path : std::filesystem::directory_iterator(folder)) {
    if (path.extension() == ".csv" || path.extension() == ".json" || path.extension() == ".html")
      sums[path] = checksum(bytes_of(read_file(path)));
    if (path.extension() != ".h5") continue;
    const hdf5::Reader file(path);
    for (const std::string& name : file.contents())
      if (const auto dataset = file.find(name)) sums[path] += bit_sum(dataset->read_all());
  }
  return sums;
}

TEST(WrongBitsInAnExport, NeverReachTheRowsTheStatisticsAnAverageOrTheReport) {
  StruckOnce job;
  const TemporaryFolder folder;
  const auto write = [&] { export_results(job, FolderLock(folder.path(), {}), {.fields = false}); };
  write();
  const auto right = numbers_in(folder.path());
  ASSERT_TRUE(right.contains(folder.path() / "averages_1.h5"));
  const auto reads_in_both_passes = job.reads;
  for (const auto& [kind, name] : std::map(job.first_of_each_kind)) {
    job.struck = name;
    job.reads[name] = -reads_in_both_passes.at(name) / 2;  // so that the trial is spared
    EXPECT_THROW(write(), WrongBits) << name;
    EXPECT_TRUE(numbers_in(folder.path()) == right) << name;
  }
}

}  // namespace
}  // namespace millrace
