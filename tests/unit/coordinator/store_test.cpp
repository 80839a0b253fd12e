#include <fcntl.h>

#include <random>

#include "base/base64.hpp"
#include "base/wrong_bits.hpp"
#include "case/packed_rows.hpp"
#include "cluster/protocol/https_connection.hpp"
#include "coordinator/test_cluster.hpp"
#include "flipped_bit.hpp"

namespace millrace::coordinator {
namespace {

namespace fs = std::filesystem;

const Bytes kLarge = random_bytes(200'000);

std::vector<Row> rows_between(Index first, Index last) {
  std::vector<Row> rows;
  for (Index step = first; step <= last; ++step)
    rows.push_back({.step = Step(step), .time = 0.1 * static_cast<double>(step)});
  // A job may gain a column.
  for (Row& row : rows)
    if (row.step > Step(3)) row["heat"] = row.time + 1;
  std::ranges::for_each(rows, &Row::put_seal);
  return rows;
}

std::vector<Path> files_of(const TestCluster& cluster, int index) {
  return {fs::directory_iterator(cluster.data_folder(index) / "files"), fs::directory_iterator()};
}

void damage(const Path& file) { File(file, O_WRONLY).write_at(1000, bytes_of("damage")); }

TEST(RecordStore, AnEntryThatChangesOnItsWayToEtcdIsWrittenAgainBeforeItCounts) {
  TestCluster cluster(1);
  cluster.start_all();
  const Site& site = cluster[0].site;
  HttpsClient onward(site.own.etcd_client, site.cluster);
  std::atomic<bool> flips = false, answers = true;
  Descriptor listener = listen_on({site.own.etcd_client.host, 0});
  EtcdClient etcd({site.own.etcd_client.host, port_of(listener)}, site.cluster);
  const auto pass_on = [&](const IncomingRequest& request) {
    std::string body = request.body;
    if (flips.exchange(false)) body[body.find(to_base64("the rows")) + 1] ^= 1;
    const HttpResponse response = onward.post(request.path, body, Seconds(20));
    return answers.exchange(true) ? response : HttpResponse{503};
  };
  const HttpsServer between(
      std::move(listener), site.cluster,
      {[](const IncomingRequest&) { return Caller{}; },
       [](const IncomingRequest&, std::uint64_t) { return nullptr; }, pass_on});
  for (const bool is_answered : {true, false}) {
    const std::string name = is_answered ? "one" : "other";
    const auto write = [&](bool is_repeated) {
      return etcd.swap(name, std::nullopt, "next", {{{name + "/rows", "the rows"}}}, Seconds(20),
                       is_repeated);
    };
    flips = true;
    answers = is_answered;
    if (!is_answered) {
      EXPECT_THROW(write(false), Unavailable);
    }
    EXPECT_EQ(write(!is_answered), "next");
    EXPECT_EQ(etcd.get(name + "/rows", Seconds(20)), "the rows");
  }
}

TEST(RecordStore, TheNextLeaderLoadsEveryCommittedBatchAfterARestart) {
  TestCluster cluster(1);
  cluster.start_all();
  const Bytes binary{0, 255, 0};
  {
    TestLeader leader(cluster[0]);
    leader.store.commit({.records = {{"kept", binary}, {"empty", Bytes()}, {"gone", binary}},
                         .files = {{"shrinks", kLarge}, {"grows", binary}, {"gone", kLarge}},
                         .logs = {{"1", rows_between(1, 5)}, {"10", rows_between(1, 2)}}});
    leader.store.commit(
        {.records = {{"gone", std::nullopt}},
         .files = {{"shrinks", binary}, {"grows", kLarge}, {"gone", std::nullopt}},
         .logs = {{.job = "1", .erase = true}, {"10", rows_between(3, 4), Step(1)}}});
  }
  cluster.stop(0);
  cluster.start_all();
  const TestLeader next(cluster[0]);
  using Contents = std::map<std::string, Bytes>;
  EXPECT_EQ(next.term.number(), 2);
  EXPECT_EQ(next.loaded.records, (Contents{{"kept", binary}, {"empty", {}}}));
  EXPECT_EQ(next.loaded.files, (Contents{{"shrinks", binary}, {"grows", kLarge}}));
  EXPECT_EQ(next.loaded.unsaved_rows,
            (std::map<JobId, std::vector<Row>>{{"10", rows_between(2, 4)}}));
  EXPECT_TRUE(eventually([&] { return files_of(cluster, 0).size() == 1; }));
}

TEST(RecordStore, ADeposedLeaderCanNeitherCommitNorConfirm) {
  TestCluster cluster(1);
  cluster.start_all();
  TestLeader first(cluster[0]);
  TestLeader second(cluster[0]);
  EXPECT_THROW(first.store.commit({.records = {{"late", Bytes{1}}}}), Unavailable);
  const TestLeader third(cluster[0]);
  EXPECT_THROW(second.term.confirm(), Unavailable);
  EXPECT_TRUE(third.loaded.records.empty());
}

TEST(RecordStore, ATransactionSentTwiceHappensOnce) {
  TestCluster cluster(1);
  cluster.start_all();
  EtcdClient& etcd = cluster[0].etcd;
  const Head claimed = TestLeader::claim(cluster[0]);
  Term(etcd, claimed, Seconds(20)).commit({{{"key", "first"}}});
  Term(etcd, claimed, Seconds(20)).commit({{{"key", "second"}}});
  EXPECT_EQ(etcd.get("key", Seconds(5)), "first");
}

TEST(RecordStore, AnyRangeOfALongLogReadsBackWhileEtcdHoldsFewKeys) {
  TestCluster cluster(1);
  cluster.start_all();
  std::mt19937 random(1);
  auto leader = std::make_unique<TestLeader>(cluster[0]);
  Index last = 0;
  for (int commit = 0; commit < 700; ++commit) {
    const Index count = 1 + random() % (commit < 600 ? 5 : 2000);
    leader->store.commit({.logs = {{"job", rows_between(last + 1, last + count), Step(last)}}});
    leader->store.tidy();
    last += count;
    if (commit % 333 == 0) leader = std::make_unique<TestLeader>(cluster[0]);
    const Index first = 1 + random() % last;
    const Index wanted = first + random() % 20'000;
    ASSERT_EQ(leader->store.rows().read("job", Step(first), Step(wanted)),
              rows_between(first, std::min(wanted, last)));
  }
  EXPECT_LT(cluster[0].etcd.list("tail/").size(), 256U);
  EXPECT_LE(std::ssize(cluster[0].etcd.list(kReferencePrefix)), last / 8192 + 1);
}

TEST(RecordStore, ARowWithAFlippedBitIsNotStored) {
  TestCluster cluster(1);
  cluster.start_all();
  TestLeader leader(cluster[0]);
  const leader::Batch batch{.logs = {{"job", rows_between(1, 5)}}};
  const FlippedBit flipped(batch.logs[0].append[2].time);
  EXPECT_THROW(leader.store.commit(batch), WrongBits);
  EXPECT_TRUE(cluster[0].etcd.list("tail/").empty());
}

TEST(RecordStore, ARowThatChangesJustBeforeItsEntrysSealIsNotStored) {
  TestCluster cluster(1);
  cluster.start_all();
  TestLeader writer(cluster[0]);
  Entries entries(cluster[0].site, cluster[0].etcd, writer.term);
  entries.load();
  const std::vector<LogChange> logs{{"job", rows_between(1, 5)}};
  FileStore files(cluster[0].site);
  Changes changes;
  const EntryCheck check = RowLog(files).apply(logs, changes);
  changes.values.at("tail/job/000000000000000001")->at(20) ^= 1;
  EXPECT_THROW(entries.commit(changes, check), WrongBits);
  EXPECT_TRUE(cluster[0].etcd.list("tail/").empty());
}

TEST(RecordStore, ARowThatWasStoredWithAFlippedBitIsLostAndNotShown) {
  TestCluster cluster(1);
  cluster.start_all();
  std::vector<Row> rows = rows_between(1, 5);
  TestLeader(cluster[0]).store.commit({.logs = {{"job", rows}}});
  const std::string key = "tail/job/000000000000000001";
  {
    const FlippedBit flipped(rows[2].time);
    TestLeader writer(cluster[0]);
    Entries entries(cluster[0].site, cluster[0].etcd, writer.term);
    entries.load();
    entries.commit({{{key, std::string(text_of(pack_sealed_rows(rows)))}}});
  }
  const TestLeader next(cluster[0]);
  EXPECT_EQ(next.store.rows().read("job", Step(4), Step(5)), rows_between(4, 5));
  EXPECT_THROW(next.store.rows().read("job", Step(1), Step(5)), FileLost);
}

TEST(RecordStore, AFileLostEverywhereIsLeftOutRatherThanStoppingTheCluster) {
  TestCluster cluster(1);
  cluster.start_all();
  TestLeader(cluster[0]).store.commit({.records = {{"a", Bytes{1}}}, .files = {{"b", kLarge}}});
  const Path name = files_of(cluster, 0).at(0).filename();
  cluster.stop(0);
  for (const char* folder : {"files", "spare-files"})
    damage(cluster.data_folder(0) / folder / name);
  cluster.start_all();
  const TestLeader next(cluster[0]);
  EXPECT_TRUE(next.loaded.lost.contains("b"));
  EXPECT_EQ(next.loaded.records.size(), 1U);
  EXPECT_TRUE(next.loaded.files.empty());
}

TEST(RecordStore, ADamagedDiskRecordIsNotBelieved) {
  TestCluster cluster(1);
  cluster.start_all();
  const Site site = cluster[0].site;
  cluster.stop(0);
  Peers(site).grow_older();
  const Path file = site.data_folder / "disk.json";
  const std::string sound = read_file(file);
  ASSERT_EQ(Peers(site).own().disk.age, 1);
  for (std::size_t index = 0; index + 1 < sound.size(); ++index) {
    std::string damaged = sound;
    damaged[index] ^= 2;
    write_file_durably(file, bytes_of(damaged));
    ASSERT_EQ(Peers(site).own().disk.age, 0) << damaged;
  }
}

TEST(RecordStore, EtcdIsClosedToAClientWithoutTheCoordinatorsKey) {
  TestCluster cluster(1);
  cluster.start_all();
  for (const Address& address : {cluster.settings(0).etcd_client, cluster.settings(0).etcd_peer}) {
    HttpsConnection stranger(address, {cluster.folder().authority_file()});
    EXPECT_FALSE(stranger.send({"GET", "/version", "", {}, {}, Seconds(5), Seconds(5)}));
    EXPECT_EQ(HttpsClient(address, cluster.folder()).post("/nothing", "", Seconds(5)).status, 404);
  }
}

TEST(ThreeStores, WithoutAQuorumNothingIsCommittedOrConfirmed) {
  TestCluster cluster(3);
  cluster.start_all();
  Term term(cluster[0].etcd, TestLeader::claim(cluster[0]), Seconds(1));
  cluster.stop(1);
  cluster.stop(2);
  EXPECT_THROW(term.confirm(), Unavailable);
  EXPECT_THROW(cluster[0].files.write(term.next_head(), "contents"), Unavailable);
  EXPECT_THROW(term.commit({}), Unavailable);
  EXPECT_TRUE(term.is_over());
}

TEST(ThreeStores, EveryDiskCanBeEmptiedInTurnAndADamagedFileIsMended) {
  TestCluster cluster(3);
  cluster.start_all();
  TestLeader(cluster[0]).store.commit({.files = {{"manifest", kLarge}}});
  for (int index = 0; index < 3; ++index) {
    ASSERT_TRUE(eventually([&] { return cluster[(index + 1) % 3].peers.own().disk.age > 0; }));
    cluster.stop(index);
    fs::remove_all(cluster.data_folder(index));
    cluster.start_all();
    ASSERT_EQ(files_of(cluster, index).size(), 1U);
  }
  const Path copy = files_of(cluster, 1).at(0);
  const std::string sound = read_file(copy);
  damage(copy);
  EXPECT_TRUE(eventually([&] { return read_file(copy) == sound; }));
  EXPECT_EQ(TestLeader(cluster[2]).loaded.files.at("manifest"), kLarge);
}

// Node 1 forgets a commit that only it and node 0 hold. Were it to vote while node 0 is down, it
// and node 2 would go on without that commit.
TEST(ThreeStores, AnOldDiskDoesNotVoteUntilItHasCaughtUp) {
  TestCluster cluster(3);
  cluster.start_all();
  const TemporaryFolder backup;
  cluster.stop(1);
  fs::copy(cluster.data_folder(1), backup.path(), fs::copy_options::recursive);
  const Index copied_age = Json::parse(read_file(backup.path() / "disk.json")).at("age");
  cluster.start_all();
  cluster[1].peers.set(&Greeting::unvouched, false);  // or it would not age
  ASSERT_TRUE(eventually([&] { return cluster[2].peers.own().disk.witnessed["c1"] > copied_age; }));
  cluster.stop(2);
  TestLeader(cluster[0]).store.commit({.records = {{"acknowledged", Bytes{1}}}});
  cluster.stop(0);
  cluster.stop(1);
  fs::remove_all(cluster.data_folder(1));
  fs::copy(backup.path(), cluster.data_folder(1), fs::copy_options::recursive);

  cluster.start(1);
  cluster.start(2);
  EXPECT_FALSE(eventually([&] { return cluster.is_ready(1) || cluster.is_ready(2); }, 5));
  cluster.start_all();
  cluster.stop(0);
  EXPECT_TRUE(TestLeader(cluster[1]).loaded.records.contains("acknowledged"));
}

TEST(ThreeStores, ASoleSurvivorGoesOnOnlyWhenToldToAndKeepsItsLastCommit) {
  TestCluster cluster(3);
  cluster.start_all();
  ASSERT_TRUE(eventually([&] { return cluster[1].peers.own().disk.age > 0; }));
  TestLeader(cluster[1]).store.commit({.files = {{"manifest", kLarge}}});
  for (const int index : {1, 0, 2}) cluster.stop(index);
  for (const int index : {0, 2}) fs::remove_all(cluster.data_folder(index));

  for (const int index : {0, 2, 1}) cluster.start(index);
  EXPECT_FALSE(eventually([&] { return cluster.is_ready(0) || cluster.is_ready(1); }, 3));
  write_file_durably(cluster.data_folder(1) / "sole-survivor", {});
  cluster.start_all();
  cluster.stop(1);
  EXPECT_EQ(TestLeader(cluster[0]).loaded.files.at("manifest"), kLarge);
}

TEST(ThreeStores, AMemberWhoseEtcdDataIsDamagedJoinsAfresh) {
  TestCluster cluster(3);
  cluster.start_all();
  TestLeader(cluster[0]).store.commit({.records = {{"acknowledged", Bytes{1}}}});
  cluster.stop(1);
  for (const auto& entry : fs::directory_iterator(cluster.data_folder(1) / "etcd/member/wal"))
    File(entry.path(), O_WRONLY).write_at(40, bytes_of("damage"));
  cluster.start_all();
  cluster.stop(0);
  EXPECT_TRUE(TestLeader(cluster[1]).loaded.records.contains("acknowledged"));
}

}  // namespace
}  // namespace millrace::coordinator
