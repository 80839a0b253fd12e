#include "cluster/coordinator/store/forks.hpp"

#include <gtest/gtest.h>

namespace millrace::coordinator {
namespace {

// Two of three have been restored from backups, which the third outlived.
struct Forks : testing::Test {
  Forks() {
    for (const char* name : {"a", "b"}) {
      begin_first_spell(disks[name] = {.age = 10});
      note_restore(disks[name], name);
    }
  }
  void vouch() {
    for (const char* name : {"a", "b"}) vouch_for_restore(disks[name], name);
  }

  Disks disks{{"c", {.age = 20, .witnessed = {{"a", 20}, {"b", 20}}}}};
};

TEST_F(Forks, BeginOnceWorkersVouchForTheBackupsAndEndWhenTheThirdJoins) {
  EXPECT_FALSE(is_outnumbered("c", disks, 2));
  vouch();
  meet_restores(disks["c"], "c", disks["a"], false);
  EXPECT_TRUE(is_outnumbered("c", disks, 2));
  EXPECT_FALSE(is_outnumbered("a", disks, 2));
  adopt_restores(disks["c"], "c", {{"a", disks["a"]}, {"b", disks["b"]}});
  EXPECT_FALSE(is_outnumbered("c", disks, 2));
}

TEST_F(Forks, AreNotNotedByOneThatHasJoinedUntilItHasTheVouchedNote) {
  adopt_restores(disks["b"], "b", {{"a", disks["a"]}});
  EXPECT_FALSE(has_noted_restores(*disks.find("a"), disks));
  vouch();
  EXPECT_TRUE(has_noted_restores(*disks.find("a"), disks));
  EXPECT_FALSE(has_noted_restores(*disks.find("b"), disks));
  meet_restores(disks["b"], "b", disks["a"], true);
  EXPECT_TRUE(has_noted_restores(*disks.find("b"), disks));
}

TEST_F(Forks, AreNotMadeByFoldersThatWereOnlyMoved) {
  disks["c"].witnessed = {{"a", 10}, {"b", 10}};
  meet_restores(disks["c"], "c", disks["a"], false);
  disks["c"].witnessed["a"] = 11;
  vouch();
  EXPECT_FALSE(is_outnumbered("c", disks, 3));
}

TEST_F(Forks, AreNotMadeByABackupThatWasGivenUp) {
  meet_restores(disks["b"], "b", disks["a"], false);
  adopt_restores(disks["a"], "a", {{"b", disks["b"]}});
  vouch_for_restore(disks["a"], "a");
  EXPECT_FALSE(is_outnumbered("c", disks, 3));
}

TEST_F(Forks, TheNewestFolderPrevailsOverASecondRestoreHoweverLongTheThirdHadRun) {
  vouch();
  meet_restores(disks["a"], "a", disks["b"], true);
  disks["a"].age = 15;
  disks["a"].witnessed["b"] = 15;
  disks["b"].age = disks["b"].vouched_age = 12;
  begin_spell(disks["b"]);
  note_restore(disks["b"], "b");
  disks["b"].doubted = disks["b"].was_overruled = true;
  EXPECT_EQ(newer_disks(disks, 2), std::vector<std::string>{"a"});
}

}  // namespace
}  // namespace millrace::coordinator
