#include "cluster/coordinator/store/doubts.hpp"

#include <gtest/gtest.h>

namespace millrace::coordinator {
namespace {

// Three disks in one quorum, whose records the workers have refuted.
struct Doubts : testing::Test {
  Doubts() {
    for (const char* name : {"a", "b", "c"}) begin_first_spell(disks[name] = {.doubted = true});
    meet({"a", "b", "c"});
  }
  Disks others_of(const std::string& name, const std::vector<std::string>& names) const {
    Disks others;
    for (const std::string& other : names)
      if (other != name) others[other] = disks.at(other);
    return others;
  }
  void meet(const std::vector<std::string>& names) {
    for (const std::string& name : names) note_quorum(disks[name], others_of(name, names));
  }
  void start(const std::string& name, const std::vector<std::string>& beside) {
    begin_spell(disks[name]);
    note_start_beside(disks[name], others_of(name, beside));
  }
  void accept_loss(const std::vector<std::string>& names) {
    meet(names);
    for (const std::string& name : names) disks[name].doubted = false;
    meet(names);
  }
  bool has_missed_it_beside(const std::string& other) const {
    return has_missed_verdict("c", {{"c", disks.at("c")}, {other, disks.at(other)}});
  }

  Disks disks;
};

TEST_F(Doubts, AreSettledOnlyByADiskThatHasBeenVouchedFor) {
  EXPECT_FALSE(has_missed_it_beside("a"));
  accept_loss({"a", "b"});
  EXPECT_TRUE(has_missed_it_beside("a"));
  EXPECT_TRUE(has_missed_it_beside("b"));
}

TEST_F(Doubts, AreSettledThoughNobodyHeardOfTheDisksLastStart) {
  start("c", {"a", "b"});
  accept_loss({"a", "b"});
  EXPECT_TRUE(has_missed_it_beside("a"));
}

TEST_F(Doubts, AreSettledByADiskThatWasDownAtThatStartAndHasStartedOftenSince) {
  start("b", {"a", "c"});
  start("c", {"b"});
  for (int starts = 0; starts < 30; ++starts) start("a", {"b"});
  accept_loss({"a", "b"});
  EXPECT_TRUE(has_missed_it_beside("a"));
}

TEST_F(Doubts, AreSettledForADiskThatStoppedAsItJoined) {
  begin_first_spell(disks["c"]);
  note_quorum(disks["c"], others_of("c", {"a", "b"}));
  accept_loss({"a", "b"});
  EXPECT_TRUE(has_missed_it_beside("b"));
}

TEST_F(Doubts, AreNotSettledForBackupsThatMayHaveGoneAnotherWay) {
  const DiskRecord backup = disks["b"];
  accept_loss({"a", "b"});
  begin_spell(disks["b"] = backup);
  start("c", {"b"});
  EXPECT_FALSE(has_missed_it_beside("a"));
}

TEST_F(Doubts, AreNotSettledByADiskThatOnlyAnswered) {
  begin_first_spell(disks["a"]);
  start("c", {"a", "b"});
  disks["a"].doubted = false;
  EXPECT_FALSE(has_missed_it_beside("a"));
}

TEST_F(Doubts, AreNotSettledForASoleSurvivor) {
  accept_loss({"a", "b"});
  begin_first_spell(disks["c"]);
  EXPECT_FALSE(has_missed_it_beside("a"));
}

TEST_F(Doubts, TakeBoundedRoom) {
  for (int starts = 0; starts < 1000; ++starts) start("a", {});
  meet({"a", "b"});
  EXPECT_LE(disks["b"].spells.size(), 100U);
  EXPECT_TRUE(disks["b"].spells.contains(disks["b"].doubt));
}

}  // namespace
}  // namespace millrace::coordinator
