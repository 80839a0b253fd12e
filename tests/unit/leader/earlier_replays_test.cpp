// The record of a job that 0.3.0 had sent back to a fallback, with two sets of records that are cut
// at different steps.
#include "leader/weak_saves.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/store.hpp"

namespace millrace::model {
namespace {

using leader::DatasetRecord;

Bytes packed_as_by_that_release(const Json& record) {
  Bytes packed =
      Json::to_cbor({{"format", 3}, {"record", record}, {"sum", Json::binary(Bytes(8))}});
  const std::uint64_t sum = checksum(ByteView(packed).first(packed.size() - 8));
  std::ranges::copy(bytes_of(std::span(&sum, 1)), packed.end() - 8);
  return packed;
}

TEST(KeptRecords, KnowTheCopyThatAnEarlierReleaseLeftUnfinished) {
  const Json record{{"life", leader::Life()}, {"kept", {{"begun", 3}, {"authors", {7}}}}};
  const auto progress = leader::unpack<leader::Progress>(packed_as_by_that_release(record));
  EXPECT_THAT(progress.kept.beginners, testing::ElementsAre(testing::Pair(7, 3)));
}

// Its first attempt saved every tenth step up to 100, after step 20 only on w0000. Its second, on
// the others, has saved steps 35 and 55.
class EarlierReplay : public WeakSavesEitherWay {
 protected:
  void SetUp() override {
    // That release joined no records.
    world_.watchers.emplace_back([this](bool /*is_shown*/) {
      for (auto& [name, machine] : world_.machines.all)
        for (auto& [id, repair] : machine.repairs)
          if (!repair.first.parts.empty()) repair.second = ProtectResult{.error = "it cannot join"};
    });
    finish_alone(with_output(100));
    start_others();
    world_.run_for(0.5);
    if (!GetParam()) world_.crash(world_.machine(0));
    world_.tick();
    stored_ = world_.store.state;
    const std::string key = std::string(leader::kProgressPrefix) + job_;
    Json progress = parse_cbor(stored_.records.at(key)).at("record");
    progress["fallbacks"].push_back({{"save", progress["save"]}, {"row", progress["saved_row"]}});
    progress["lost"] = {{"row", progress["saved_row"]}};
    progress["detours"] = Json::array({{{"attempt", 1}, {"step", 20}, {"last", 1}}});
    progress["save"] = add(Step(55), DatasetKind::save);
    progress["saved_row"] = world_.store.logs[job_][54];
    progress.erase("life");
    progress.update({{"attempt", 2},
                     {"active", true},
                     {"live", false},
                     {"reason", ""},
                     {"state", "recovering"},
                     {"ended", nullptr}});
    stored_.records[key] = packed_as_by_that_release(progress);
    for (const Index step : {35, 55}) add(Step(step), DatasetKind::records);
  }

  DatasetId add(Step step, DatasetKind kind) {
    DatasetRecord record{.manifest = *world_.store.manifest({job_, Attempt(1), Step(20), kind}),
                         .kept = kind == DatasetKind::records};
    record.manifest.id = {job_, Attempt(2), step, kind};
    stored_.files[leader::dataset_key(record.manifest.id)] = leader::pack(record);
    return record.manifest.id;
  }

  // A new leader stores what it makes of the records, but crashes after `most` of them.
  std::vector<Index> steps_of_records_after_opening(std::size_t most) {
    leader::Cluster cluster;
    leader::Timeline timeline(cluster);
    leader::BatchWriter writer(cluster, timeline);
    leader::load(cluster, stored_);
    timeline.load(stored_, Records::current);
    const leader::Progress& shown = cluster.jobs.at(job_).durable->progress;
    EXPECT_EQ(shown.saved(), Step(100));
    cluster.touched.resize(std::min(cluster.touched.size(), most));
    for (std::optional<Batch> batch; (batch = writer.next_batch()); writer.on_committed()) {
      for (const auto& [key, bytes] : batch->records) stored_.records[key] = bytes.value();
      for (const auto& [key, bytes] : batch->files) stored_.files[key] = bytes.value();
    }
    EXPECT_THAT(cluster.broken_invariants, testing::IsEmpty());
    EXPECT_TRUE(cluster.jobs.at(job_).life().is(leader::Phase::finished));
    std::vector<Index> steps;
    for (const DatasetId& id : leader::kept_datasets(cluster, job_, DatasetKind::records))
      steps.push_back(id.step.value);
    return steps;
  }

  StoredState stored_;
};

INSTANTIATE_TEST_SUITE_P(Both, EarlierReplay, testing::Bool());

TEST_P(EarlierReplay, GoesForwardAndKeepsEveryStepThatCanBeReadHoweverOftenLeadersCrash) {
  const bool is_first_set_readable = GetParam();
  const std::vector<Index> expected =
      is_first_set_readable ? std::vector<Index>{10, 20, 30, 40, 50, 60, 70, 80, 90, 100}
                            : std::vector<Index>{10, 20, 35, 55, 60, 70, 80, 90, 100};
  for (std::size_t most = 0; most < 20; ++most)
    ASSERT_EQ(steps_of_records_after_opening(most), expected) << most;
  const Bytes& progress = stored_.records.at(std::string(leader::kProgressPrefix) + job_);
  EXPECT_EQ(parse_cbor(progress).at("format"), 4);
}

}  // namespace
}  // namespace millrace::model
