// Flipped bits in what a coordinator stores, made in etcd's own database file while it is stopped.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <fstream>
#include <random>

#include "cluster/coordinator/store/seals.hpp"
#include "cluster/leader/state/log.hpp"
#include "cluster/leader/state/records.hpp"
#include "coordinator/test_cluster.hpp"

namespace millrace::coordinator {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr Index kSealedRows = 9000;
constexpr const char* kOldHead = R"({"format":2,"leader":"c0","sequence":1,"term":1})";

std::vector<Row> rows_between(Index first, Index last) {
  std::vector<Row> rows;
  for (Index step = first; step <= last; ++step)
    rows.push_back({.step = Step(step), .time = 0.1 * static_cast<double>(step)});
  return rows;
}

// A store with one entry or file of every kind.
struct Filled {
  explicit Filled(int count, bool has_seals = true) : cluster(count) {
    cluster.start_all();
    if (!has_seals) {
      cluster[0].etcd.swap(kHeadKey, std::nullopt, kOldHead, {{{"user/ada", "her digest"}}},
                           Seconds(20));
      return;
    }
    TestLeader leader(cluster[0]);
    leader.store.commit(
        {.records = {{"job/1", leader::pack(leader::Progress{})}},
         .files = {{"small", leader::pack(leader::Ledger{})}, {"large", Bytes(100'000, 7)}},
         .logs = {{"1", rows_between(1, kSealedRows), Step(kSealedRows - 2)}}});
    leader.store.tidy();
    leader.store.commit({.logs = {{"1", rows_between(kSealedRows + 1, kSealedRows + 3)}}});
    leader.store.set_user("ada", "her digest");
    sound = TestLeader(cluster[0]).loaded;
  }

  Path database(int index) const { return cluster.data_folder(index) / "etcd/member/snap/db"; }

  // etcd writes its database lazily.
  Values stop(int index) {
    Values entries = cluster[index].etcd.list("");
    EXPECT_TRUE(eventually([&] {
      return read_file(database(index)).find(entries.at(kHeadKey)) != std::string::npos;
    }));
    for (std::string last; std::exchange(last, read_file(database(index))) != last;)
      std::this_thread::sleep_for(Seconds(0.15));
    cluster.stop(index);
    return entries;
  }

  // One bit of that key, or of its value, wherever its present revision lies.
  void flip(int index, const std::string& key, const std::string& value, bool in_key) {
    std::string contents = read_file(database(index));
    const std::string label = fmt::format("\x0a{:c}{}\x10", static_cast<char>(key.size()), key);
    const std::size_t offset = random() % (in_key ? key : value).size();
    const int bit = 1 << random() % 8;
    Index flips = 0;
    for (auto at = contents.find(label); at != std::string::npos;
         at = contents.find(label, at + 1)) {
      const auto found = contents.find(value, at + label.size());
      if (found - at > label.size() + 20) continue;
      char& byte = contents[(in_key ? at + 2 : found) + offset];
      byte = static_cast<char>(byte ^ bit);
      ++flips;
    }
    ASSERT_GT(flips, 0) << key;
    write_file_durably(database(index), bytes_of(contents));
  }

  // In place, since a running coordinator clears temporary files away.
  void flip(const Path& file) {
    std::string contents = read_file(file);
    contents[random() % contents.size()] ^= 1;
    ASSERT_TRUE(std::fstream(file, std::ios::in | std::ios::out) << contents << std::flush);
  }

  void expect_whole(int index) {
    TestLeader next(cluster[index]);
    EXPECT_EQ(next.loaded.records, sound.records);
    EXPECT_EQ(next.loaded.files, sound.files);
    EXPECT_EQ(next.loaded.unsaved_rows, sound.unsaved_rows);
    EXPECT_TRUE(next.loaded.is_complete && next.loaded.lost.empty());
    EXPECT_EQ(next.store.user_with("her digest"), "ada");
    EXPECT_EQ(next.store.rows().read("1", Step(1), Step(kSealedRows + 3)),
              rows_between(1, kSealedRows + 3));
    next.store.tidy();
  }

  TestCluster cluster;
  StoredState sound;
  std::mt19937 random{1};
};

std::vector<std::string> keys_of(const Values& entries) {
  std::vector<std::string> keys;
  for (const auto& [key, value] : entries) keys.push_back(key);
  return keys;
}

// Each is mended before the next, or else a later one would meet its twin.
TEST(Damage, ALoneCoordinatorLosesNothingToAnyOneKeyValueOrFile) {
  Filled store(1);
  const std::vector<std::string> keys = keys_of(store.cluster[0].etcd.list(""));
  ASSERT_EQ(keys.size(), 17U);
  for (const std::string& key : keys) {
    for (const bool in_key : {true, false}) {
      SCOPED_TRACE(key + (in_key ? " itself" : "'s value"));
      store.flip(0, key, store.stop(0).at(key), in_key);
      store.cluster.start_all();
      store.expect_whole(0);
      ASSERT_EQ(keys_of(store.cluster[0].etcd.list("")), keys);
    }
  }
  for (const char* folder : {"files", "spare-files"}) {
    const std::vector<Path> files{fs::directory_iterator(store.cluster.data_folder(0) / folder),
                                  {}};
    ASSERT_EQ(files.size(), 2U);
    for (const Path& file : files) store.flip(file);
    store.expect_whole(0);
  }
}

TEST(Damage, ALoneCoordinatorLosesNothingWithEtcdsOwnFiles) {
  Filled store(1);
  const Path etcd = store.cluster.data_folder(0) / "etcd";
  const std::vector<std::function<void()>> harms{
      [&] { write_file_durably(store.database(0), Bytes(1 << 16, 7)); },
      [&] {
        write_file_durably(etcd / "member/wal/0000000000000000-0000000000000000.wal",
                           Bytes(4096, 7));
      },
      [&] { fs::remove_all(etcd); },
      [&] {  // as a crash leaves it while it is being filled again
        write_file_durably(store.cluster.data_folder(0) / "refilling", {});
      }};
  for (const auto& harm : harms) {
    const Index term = TestLeader(store.cluster[0]).term.number();
    store.cluster.stop(0);
    harm();
    store.cluster.start_all();
    EXPECT_GT(TestLeader(store.cluster[0]).term.number(), term);
    store.expect_whole(0);
  }
}

TEST(Damage, WhatIsDamagedInBothOfEtcdsCopiesIsMendedFromTheSpareLog) {
  Filled store(1);
  const Values entries = store.stop(0);
  for (const std::string key : {"inline/small", "spare/inline/small"})
    store.flip(0, key, entries.at(key), true);
  store.cluster.start_all();
  store.expect_whole(0);
}

TEST(SpareLog, HoldsEveryChangeAndStaysShort) {
  Filled store(1);
  TestNode& node = store.cluster[0];
  TestLeader leader(node);
  for (std::uint8_t round = 0; round < 250; ++round)
    leader.store.commit({.files = {{"small", Bytes(30'000, round)}}});
  leader.store.commit(
      {.records = {{"job/1", std::nullopt}}, .logs = {{.job = "1", .erase = true}}});
  Values entries = node.etcd.list("");
  EXPECT_EQ(read_spare_log(node.site).value().entries, take_under(kSpares, entries));
  EXPECT_LT(fs::file_size(store.cluster.data_folder(0) / "spare-log"), 5'000'000U);
}

// It would have the number of the change at which the term ended, or be in the next term's place.
TEST(SpareLog, TakesNothingFromATermThatHasEnded) {
  Filled store(1);
  TestLeader leader(store.cluster[0]);
  leader.store.set_user("before", "1");
  leader.term.end();
  EXPECT_THROW(leader.store.set_user("after", "2"), Unavailable);
  EXPECT_FALSE(read_spare_log(store.cluster[0].site).value().entries.contains("user/after"));
}

// Only the last change can have been under way at a crash.
TEST(SpareLog, NoFlippedBitIsBelievedAndATornEndIsPassedOver) {
  const TemporaryFolder folder;
  const Site site{.data_folder = folder.path()};
  const Path file = folder.path() / "spare-log";
  SpareLog log(site);
  log.begin({.term = 7}, {{"a", "1"}});
  log.add({}, {{{"b", "2"}}});
  const std::size_t acknowledged = fs::file_size(file);
  log.add({}, {{{"a", std::nullopt}}});
  const std::string sound = read_file(file);
  const auto read_as = [&](const std::string& contents) {
    std::ofstream(file) << contents;
    return read_spare_log(site);
  };
  for (std::size_t at = 0; at < sound.size(); ++at) {
    std::string changed = sound;
    if (at < acknowledged) {
      changed[at] ^= 1;
      EXPECT_FALSE(read_as(changed)) << at;
      continue;
    }
    changed.resize(at);
    for (const std::string& torn : {changed, changed + std::string(sound.size() - at, '\0')})
      EXPECT_EQ(read_as(torn).value().entries, (Values{{"a", "1"}, {"b", "2"}})) << at;
  }
}

TEST(SpareLog, IsRemovedRatherThanLeftStaleWhenItCannotGrow) {
  const TemporaryFolder folder;
  const Site site{.data_folder = folder.path()};
  SpareLog log(site);
  log.begin({.term = 7}, {{"a", "1"}});
  constexpr rlim_t kLargestFile = 64 << 20;  // more than this test's own output
  rlimit before{};
  ::getrlimit(RLIMIT_FSIZE, &before);
  const rlimit limit{kLargestFile, before.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &limit);
  EXPECT_NO_THROW(log.add({}, {{{"b", std::string(kLargestFile, 'b')}}}));
  ::setrlimit(RLIMIT_FSIZE, &before);
  std::signal(SIGXFSZ, handler);
  EXPECT_FALSE(read_spare_log(site));
}

TEST(Damage, WhatIsDamagedInBothCopiesIsNamedAndKept) {
  Filled store(1);
  const Values entries = store.stop(0);
  fs::remove(store.cluster.data_folder(0) / "spare-log");
  for (const std::string key : {"record/job/1", "ref/file/large", "tail/1/000000000000009001"}) {
    std::string value = entries.at(key);
    value.resize(value.size() - 8);  // the seal stays
    for (const std::string& copy : {key, kSpares + key}) store.flip(0, copy, value, false);
  }
  store.cluster.start_all();
  for (int term = 0; term < 2; ++term) {
    TestLeader next(store.cluster[0]);
    EXPECT_EQ(next.loaded.lost, (std::set<std::string>{"job/1", "large"}));
    EXPECT_TRUE(next.loaded.is_complete);
    const std::vector<Row>& rows = next.loaded.unsaved_rows.at("1");
    EXPECT_EQ(rows.back().step, Step(kSealedRows + 3));
    EXPECT_EQ(std::ranges::count_if(rows, leader::is_lost_row), 3);
    EXPECT_THAT([&] { next.store.rows().read("1", Step(1), Step(kSealedRows + 3)); },
                testing::ThrowsMessage<FileLost>(HasSubstr("steps 9001 to 9003 of job 1")));
    next.store.commit({.logs = {{"2", rows_between(term + 1, term + 1)}}});
  }
  FileStore(store.cluster[0].site).reconcile(store.cluster[0].etcd, true);
  EXPECT_EQ(std::distance(fs::directory_iterator(store.cluster.data_folder(0) / "files"), {}), 2);
}

TEST(Damage, AKeyThatIsGoneFromBothCopiesIsMissedUntilALeaderCommits) {
  Filled store(1);
  const Values entries = store.stop(0);
  fs::remove(store.cluster.data_folder(0) / "spare-log");
  for (const std::string key : {"inline/small", "spare/inline/small"})
    store.flip(0, key, entries.at(key), true);
  store.cluster.start_all();
  TestLeader(store.cluster[0]).store.tidy();
  TestLeader next(store.cluster[0]);
  EXPECT_FALSE(next.loaded.is_complete);
  next.store.commit({});
  EXPECT_TRUE(TestLeader(store.cluster[0]).loaded.is_complete);
}

TEST(Damage, LostRowsKeepTheirPlacesInTheLog) {
  Filled store(1);
  for (const char* folder : {"files", "spare-files"})
    for (const auto& file : fs::directory_iterator(store.cluster.data_folder(0) / folder))
      store.flip(file);
  TestLeader next(store.cluster[0]);
  const leader::Log log({.step = Step(kSealedRows - 2)}, next.loaded.unsaved_rows.at("1"));
  EXPECT_EQ(log.end(), Step(kSealedRows + 3));
  next.store.commit({.logs = {{"1", rows_between(kSealedRows + 4, kSealedRows + 4)}}});
  EXPECT_THROW(next.store.rows().read("1", Step(5), Step(5)), FileLost);
}

class OneOfThree : public testing::TestWithParam<std::tuple<std::string, bool>> {};

TEST_P(OneOfThree, MendsItselfAndKeepsWhatItHad) {
  const auto& [prefix, in_key] = GetParam();
  Filled store(3);
  const Values entries = store.stop(1);
  const auto& [key, value] = *entries.lower_bound(prefix);
  store.flip(1, key, value, in_key);
  store.cluster.start(1);
  EXPECT_TRUE(eventually(
      [&] { return store.cluster.is_ready(1) && store.cluster[1].etcd.list("") == entries; }));
  EXPECT_TRUE(fs::exists(store.cluster.data_folder(1) / "set-aside/000001/etcd/member/snap/db"));
  store.expect_whole(1);
}

INSTANTIATE_TEST_SUITE_P(Damage, OneOfThree,
                         testing::Combine(testing::Values("head", "record/", "inline/", "ref/file/",
                                                          "ref/rows/", "tail/", "saved/", "user/"),
                                          testing::Bool()));

TEST(Damage, ThreeThatAreEachDamagedElsewhereMendEachOther) {
  Filled store(3);
  const std::vector<std::string> keys{"record/job/1", "inline/small", "user/ada"};
  Values entries;
  for (const int index : {0, 1}) {
    entries = store.stop(index);
    store.cluster.start_all();
  }
  store.stop(2);
  for (const int index : {0, 1}) store.cluster.stop(index);
  for (const int index : {0, 1, 2})
    store.flip(index, keys[index], entries.at(keys[index]), index == 0);
  store.cluster.start_all();
  store.expect_whole(0);
  for (const int index : {0, 1, 2})
    EXPECT_TRUE(eventually([&] { return has_sound_entries(store.cluster[index].etcd); }));
}

TEST(Damage, NothingCountsAsLostWhileACopyIsOutOfReach) {
  Filled store(3);
  const std::string key = "tail/1/000000000000009001";
  const Values entries = store.stop(0);
  store.cluster.start_all();
  store.stop(1);
  for (const int index : {0, 2}) store.cluster.stop(index);
  for (const int index : {0, 1}) store.flip(index, key, entries.at(key), false);
  for (const int index : {0, 1}) store.cluster.start(index);
  EXPECT_THAT([&] { TestLeader{store.cluster[0]}; },
              testing::ThrowsMessage<Unavailable>(HasSubstr("copies of all the other")));
}

TEST(Seals, TwoCopiesWithoutThemThatDifferWaitForTheThird) {
  Filled store(3, false);
  store.stop(0);
  store.flip(0, "user/ada", "her digest", false);
  store.cluster.start_all();
  store.cluster.stop(2);
  EXPECT_THAT([&] { TestLeader{store.cluster[0]}; },
              testing::ThrowsMessage<Unavailable>(HasSubstr("copies of all the other")));
  store.cluster.start_all();
  EXPECT_EQ(TestLeader(store.cluster[0]).store.user_with("her digest"), "ada");
}

TEST(Head, NoFlippedBitIsBelieved) {
  TestCluster cluster(1);
  cluster.start_all();
  TestLeader(cluster[0]).store.tidy();
  const std::string sound = cluster[0].etcd.get(kHeadKey, Seconds(5)).value();
  EXPECT_TRUE(head_in(sound).digest);
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string damaged = sound;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    EXPECT_THROW(head_in(damaged), HeadDamaged) << damaged;
  }
}

TEST(Head, AStoreThatHasLostItIsNotTakenForANewOne) {
  const TestCluster cluster(1);
  const Site site{cluster.folder(), cluster.folder().settings(), cluster.settings(0),
                  cluster.data_folder(0)};
  const EtcdProcess process(site, site.settings.coordinators, EtcdStart::resume_or_found,
                            site.cluster);
  EtcdClient etcd(site.own.etcd_client, site.cluster);
  ASSERT_TRUE(eventually([&] { return !read_head(etcd, Seconds(1)); }));
  etcd.swap("heae", std::nullopt, kOldHead, {}, Seconds(20));
  EXPECT_THROW(read_head(etcd, Seconds(20)), HeadDamaged);
}

// A term may end after any of the transactions that give a store of format 2 its seals.
TEST(Seals, AStoreWithoutThemIsGivenThemEvenIfThatIsInterrupted) {
  TestCluster cluster(1);
  cluster.start_all();
  const Bytes record = leader::pack(leader::Ledger{});
  const std::string text(text_of(record));
  Changes old{
      {{"user/ada", "her digest"}, {"saved/1", "0"}, {"record/done", sealed("record/done", text)}}};
  for (int job = 0; job < 1500; ++job) old.values[fmt::format("record/job/{}", job)] = text;
  old.values["spare/record/job/7"] = text;
  old.values["record/job/7"]->at(20) ^= 1;
  cluster[0].etcd.swap(kHeadKey, std::nullopt, kOldHead, old, Seconds(20));
  for (int term = 0; term < 2; ++term) {
    TestLeader leader(cluster[0]);
    EXPECT_EQ(leader.loaded.records.size(), 1501U);
    for (const auto& [key, value] : leader.loaded.records) EXPECT_EQ(value, record) << key;
    EXPECT_EQ(leader.store.user_with("her digest"), "ada");
    leader.store.tidy();
    EXPECT_TRUE(read_head(cluster[0].etcd, Seconds(5)).value().digest);
  }
}

}  // namespace
}  // namespace millrace::coordinator
