// A faulty core may compute a wrong fragment, or decode a right one wrongly. Neither is ever used.
#include <dlfcn.h>
#include <gmock/gmock.h>

#include <atomic>
#include <random>

#include "saving/fragment_maker.hpp"
#include "saving/storage_cluster.hpp"

namespace millrace::inline saving::storage {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSubsetOf;
using testing::Not;
using testing::SizeIs;

// While it lives, some calls of the Reed-Solomon routine go wrong.
struct FaultyCore {
  enum class Flips { output, input_before, input_after };

  FaultyCore(Flips what, Range wrong_calls) : flips(what), wrong(wrong_calls) { present = this; }
  ~FaultyCore() { present = nullptr; }

  Flips flips;
  Range wrong;
  std::atomic<Index> calls = 0;
  static inline std::atomic<FaultyCore*> present;
};

constexpr Range kAlways{0, Index{1} << 40};
const Box kBlock{{0, 10}, {0, 12}, {0, 101}};  // 12 chunks

// Each has its own dataset, since a process remembers the checksums that it has had to compute.
struct Saved {
  explicit Saved(Index nodes, const Box& block = kBlock, Index data_fragments = 0)
      : cluster(nodes), box(block) {
    static Index saves = 0;
    manifest.id = {"wrong", Attempt(1), Step(++saves)};
    ShardRecord& shard = manifest.shards.emplace_back(cluster.write(manifest.id, Rank(0), box));
    if (data_fragments > 0) {
      shard.placement = {"node00", data_fragments};
      for (Index i = 1; i < nodes; ++i) shard.placement.holders.push_back(StorageCluster::name(i));
    }
    result = cluster.protect(manifest.id, shard);
    copies = copies_of(manifest.id, shard);
  }

  const NodeName& holder(Index fragment) const { return copies[1 + fragment].first; }
  const Copy& copy(Index fragment) const { return copies[1 + fragment].second; }
  Path path(Index fragment) const { return cluster.path_of(holder(fragment), copy(fragment)); }

  void turn_to_format_one() const {
    for (const auto& [node, stored] : copies) drop_list(cluster.path_of(node, stored), stored);
  }
  void spoil_and_seal(Index fragment, Index number) const {
    flip_byte(path(fragment), kCopyHeaderBytes + number * kChunkBytes + 40 + fragment);
    Bytes chunk(kChunkBytes);
    CopyReader(path(fragment), copy(fragment)).read(number, chunk);
    Seal(copy(fragment)).apply(number, chunk);
    File(path(fragment), O_WRONLY).write_at(kCopyHeaderBytes + number * kChunkBytes, chunk);
  }

  // Without the owner and those fragments. Gives the nodes that the reader blames.
  std::vector<NodeName> read_without(const std::vector<Index>& fragments) const {
    std::vector<NodeName> lost{"node00"};
    for (const Index fragment : fragments) lost.push_back(holder(fragment));
    DatasetReader reader = cluster.reader(manifest, lost);
    EXPECT_TRUE(reads_known_values(reader, "u", box) && reads_known_values(reader, "v", box));
    std::vector<NodeName> blamed;
    for (const Damage& damage : reader.damage()) blamed.push_back(damage.node);
    return blamed;
  }
  ProtectResult repair(bool only_checks = false, const NodeName& runner = "node00") {
    const ShardRecord& shard = manifest.shards.front();
    std::promise<ProtectResult> done;
    cluster.keeper(runner).protect(
        {manifest.id, shard, shard.placement, cluster.directory, only_checks},
        [&](ProtectResult outcome) { done.set_value(std::move(outcome)); });
    return done.get_future().get();
  }

  StorageCluster cluster;
  Box box;
  Manifest manifest;
  ProtectResult result;
  std::vector<std::pair<NodeName, Copy>> copies;
};

auto is_on(const NodeName& node) { return Field(&Damage::node, node); }

TEST(WrongFragments, NoSlipWhileEncodingIsStored) {
  using enum FaultyCore::Flips;
  for (const auto flips : {output, input_before, input_after}) {
    for (Index call = 0; call < 5; ++call) {
      std::optional<FaultyCore> core(std::in_place, flips, Range{call, call + 1});
      Saved saved(6);
      ASSERT_GT(core->calls, call);
      core.reset();
      ASSERT_EQ(saved.result.error, "");
      EXPECT_TRUE(saved.result.has_slipped);
      EXPECT_FALSE(saved.repair().has_slipped);
      EXPECT_THAT(saved.read_without({}), IsEmpty());
      EXPECT_THAT(saved.read_without({0, 1}), IsEmpty());
    }
  }
}

TEST(WrongFragments, AReadThatFailsOnceIsNoSlip) {
  const Saved saved(6);
  const Copy& whole = saved.copies[0].second;
  const CopyReader shard(saved.cluster.path_of("node00", whole), whole);
  Index reads = 0;
  const auto read = [&](Index first, Chunks into) {
    shard.read(first, into);
    if (reads++ == 0) std::ranges::fill(chunks_at(into, 1), 0);
  };
  FragmentMaker maker(whole, 3, {}, read, [] { ADD_FAILURE(); });
  EXPECT_TRUE(maker.advance());
  EXPECT_EQ(reads, 2);
}

TEST(WrongFragments, ACoreThatAlwaysErrsFailsItsSaveAndIsNamed) {
  const FaultyCore core(FaultyCore::Flips::output, kAlways);
  const Saved saved(6);
  EXPECT_THAT(saved.result.error, HasSubstr("keeps computing wrong fragments"));
  EXPECT_EQ(saved.result.culprit, "node00");
  EXPECT_FALSE(std::filesystem::exists(saved.path(3)));
}

class WrongFragmentsOfFormat : public testing::TestWithParam<int> {
 protected:
  static std::unique_ptr<Saved> save() {
    auto saved = std::make_unique<Saved>(6);
    if (GetParam() == 1) saved->turn_to_format_one();
    return saved;
  }
};
INSTANTIATE_TEST_SUITE_P(Either, WrongFragmentsOfFormat, testing::Values(1, 2));

TEST_P(WrongFragmentsOfFormat, ASlipWhileDecodingIsMadeGoodAndBlamesNobody) {
  for (Index call = 0; call < 10; call += 3) {
    const auto saved = save();
    const FaultyCore core(FaultyCore::Flips::output, {call, call + 1});
    EXPECT_THAT(saved->read_without({0, 2}), IsEmpty());
  }
}

TEST_P(WrongFragmentsOfFormat, ACoreThatAlwaysErrsDecodesNothing) {
  const auto saved = save();
  const FaultyCore core(FaultyCore::Flips::output, kAlways);
  EXPECT_THROW(saved->read_without({0}), Unreadable);
}

TEST_P(WrongFragmentsOfFormat, AWrongOneIsPassedOverAndNamedOrElseNothingIsRead) {
  for (const Index wrong : {1, 2, 3}) {
    const auto saved = save();
    saved->spoil_and_seal(wrong, 2);
    EXPECT_THROW(saved->read_without({0, 4}), Unreadable);
    EXPECT_THAT(saved->read_without({0}), ElementsAre(saved->holder(wrong)));
  }
}

TEST_P(WrongFragmentsOfFormat, ACheckFindsAWrongOneAndARepairReplacesIt) {
  for (const Index wrong : {1, 4}) {
    const auto saved = save();
    EXPECT_EQ(saved->repair(true).error, "");
    saved->spoil_and_seal(wrong, 1);
    const ProtectResult check = saved->repair(true);
    EXPECT_THAT(check.damage, ElementsAre(is_on(saved->holder(wrong))));
    EXPECT_THAT(check.failed, ElementsAre(saved->holder(wrong)));
    EXPECT_EQ(check.sound.size(), 5);
    const ProtectResult repair = saved->repair();
    EXPECT_THAT(repair.damage, ElementsAre(is_on(saved->holder(wrong))));
    EXPECT_EQ(repair.sound.size(), 6);
    EXPECT_THAT(saved->read_without({0, 2}), IsEmpty());
  }
}

TEST_P(WrongFragmentsOfFormat, NoCheckVouchesForAWrongOneWhoeverRunsIt) {
  for (const Index wrong : {1, 4}) {
    const auto saved = save();
    saved->spoil_and_seal(wrong, 1);
    const auto expect_it_is_found_by = [&](const NodeName& runner, std::size_t sound) {
      const ProtectResult check = saved->repair(true, runner);
      EXPECT_THAT(check.damage, Contains(is_on(saved->holder(wrong))));
      EXPECT_THAT(check.sound, AllOf(SizeIs(sound), Not(Contains(saved->holder(wrong)))));
    };
    expect_it_is_found_by(saved->holder(0), 5);
    flip_byte(saved->cluster.path_of("node00", saved->copies[0].second), kCopyHeaderBytes + 9);
    expect_it_is_found_by("node00", 4);
    saved->cluster.stop("node00");
    expect_it_is_found_by(saved->holder(wrong), 4);
  }
}

TEST_P(WrongFragmentsOfFormat, ACheckVouchesForNoneIfOneIsWrongAndItCannotTellWhich) {
  const auto saved = save();
  saved->spoil_and_seal(4, 1);
  for (const NodeName& node : {NodeName("node00"), saved->holder(0), saved->holder(1)})
    saved->cluster.stop(node);
  const ProtectResult check = saved->repair(true, saved->holder(2));
  EXPECT_THAT(check.sound, IsEmpty());
  EXPECT_THAT(check.damage, IsEmpty());
}

TEST(WrongFragments, ACheckThatCannotReadTheShardVouchesForNoFragment) {
  Saved saved(6);
  saved.spoil_and_seal(4, 1);
  for (const NodeName& node :
       {NodeName("node00"), saved.holder(0), saved.holder(1), saved.holder(2)})
    saved.cluster.stop(node);
  const ProtectResult check = saved.repair(true, saved.holder(3));
  EXPECT_THAT(check.sound, IsEmpty());
  EXPECT_THAT(check.damage, IsEmpty());
}

TEST_P(WrongFragmentsOfFormat, AFaultyCheckerCondemnsNobody) {
  for (const Range wrong : {Range{0, 1}, Range{3, 4}, Range{9, 10}, kAlways}) {
    const auto saved = save();
    saved->cluster.stop("node00");
    saved->cluster.stop(saved->holder(0));
    const FaultyCore core(FaultyCore::Flips::output, wrong);
    EXPECT_THAT(saved->repair(true, saved->holder(1)).damage, IsEmpty());
  }
}

TEST_P(WrongFragmentsOfFormat, AShardIsRebuiltPastAWrongOne) {
  const auto saved = save();
  saved->spoil_and_seal(3, 0);
  std::filesystem::remove(saved->cluster.path_of("node00", saved->copies[0].second));
  std::filesystem::remove(saved->path(0));
  EXPECT_EQ(saved->repair().error, "");
  EXPECT_THAT(saved->read_without({1, 2}), IsEmpty());
}

TEST(WrongFragments, AWrongListIsPassedOverAndReplaced) {
  Saved saved(6);
  saved.spoil_and_seal(0, saved.copy(0).stripes());
  EXPECT_THAT(saved.read_without({}), ElementsAre(saved.holder(0)));
  EXPECT_THAT(saved.repair().damage, ElementsAre(is_on(saved.holder(0))));
  EXPECT_THAT(saved.read_without({}), IsEmpty());
}

TEST(WrongFragments, AWideCodeSurvivesAnyFiveThatAreLostOrWrong) {
  std::mt19937 random(3);
  Saved saved(22, {{0, 20}, {0, 17}, {0, 101}}, 16);
  std::vector<Index> fragments(21);
  std::iota(fragments.begin(), fragments.end(), 0);
  for (Index trial = 0; trial < 12; ++trial) {
    std::ranges::shuffle(fragments, random);
    const Index lost = trial % 5;
    std::vector<NodeName> wrong;
    for (Index i = lost; i < 5; ++i) {
      saved.spoil_and_seal(fragments[i], 1);
      wrong.push_back(saved.holder(fragments[i]));
    }
    EXPECT_THAT(saved.read_without({fragments.begin(), fragments.begin() + lost}),
                IsSubsetOf(wrong));
    ASSERT_EQ(saved.repair().damage.size(), wrong.size());
  }
}

TEST(WrongFragments, AListOfSeveralChunksIsRead) {
  const Saved saved(5, {{0, 64}, {0, 64}, {0, 520}});
  ASSERT_EQ(saved.copy(0).chunks(), saved.copy(0).stripes() + 2);
  EXPECT_THAT(saved.read_without({0}), IsEmpty());
}

}  // namespace
}  // namespace millrace::inline saving::storage

extern "C" void ec_encode_data(int bytes, int inputs, int outputs, unsigned char* tables,
                               unsigned char** input, unsigned char** result) {
  using millrace::storage::FaultyCore;
  using enum FaultyCore::Flips;
  static const auto real =
      reinterpret_cast<decltype(&ec_encode_data)>(::dlsym(RTLD_NEXT, "ec_encode_data"));
  FaultyCore* const core = FaultyCore::present;
  const bool errs = core != nullptr && core->wrong.contains(core->calls++);
  if (errs && core->flips == input_before) input[inputs - 1][77] ^= 4;
  real(bytes, inputs, outputs, tables, input, result);
  if (errs && core->flips == input_after) input[0][77] ^= 4;
  if (errs && core->flips == output) result[0][77] ^= 4;
}
