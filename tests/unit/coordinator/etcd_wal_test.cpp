#include "cluster/coordinator/store/etcd_wal.hpp"

#include "coordinator/test_cluster.hpp"

namespace millrace::coordinator {
namespace {

struct Member {
  explicit Member(Site where) : site(std::move(where)) {}

  Site site;
  EtcdClient etcd{site.own.etcd_client, site.cluster};
  std::optional<EtcdProcess> process;

  void start(EtcdStart how) {
    process.emplace(site, site.settings.coordinators, how, site.cluster);
  }
  Path wal() const {
    return etcd_folder(site) / "member/wal/0000000000000000-0000000000000000.wal";
  }
};

// Returns the member whose log alone has that key, with all three stopped.
Member* leave_uncommitted(std::list<Member>& members, const std::string& key) {
  for (Member& member : members) member.start(EtcdStart::resume_or_found);
  Member* leader = nullptr;
  EXPECT_TRUE(eventually([&] {
    for (Member& member : members)
      if (member.etcd.require_quorum(); member.etcd.leads()) leader = &member;
    return leader != nullptr;
  }));
  for (Member& member : members)
    if (&member != leader) member.process.reset();
  EXPECT_THROW(leader->etcd.swap(key, std::nullopt, "kept", {}, Seconds(1)), Unavailable);
  leader->process.reset();
  return read_file(leader->wal()).find(key) == std::string::npos ? nullptr : leader;
}

TEST(EtcdWal, AMemberThatGoesOnWithoutTheOthersKeepsAllThatItsLogHolds) {
  const TestCluster cluster(3);
  std::list<Member> members;
  for (int index = 0; index < 3; ++index)
    members.emplace_back(Site{cluster.folder(), cluster.folder().settings(),
                              cluster.settings(index), cluster.data_folder(index)});
  const std::string key = "the last change";
  Member* survivor = nullptr;  // on a busy machine it may cease to lead too soon
  ASSERT_TRUE(eventually([&] { return (survivor = leave_uncommitted(members, key)) != nullptr; }));

  const std::string sound = read_file(survivor->wal());
  std::string damaged = sound;
  damaged[damaged.find(key)] ^= 1;
  write_file_durably(survivor->wal(), bytes_of(damaged));
  EXPECT_ANY_THROW(commit_whole_wal(survivor->site));
  EXPECT_TRUE(read_file(survivor->wal()) == damaged);

  write_file_durably(survivor->wal(), bytes_of(sound));
  commit_whole_wal(survivor->site);
  for (const EtcdStart how : {EtcdStart::without_others, EtcdStart::resume_or_found}) {
    survivor->start(how);
    ASSERT_TRUE(eventually([&] { return survivor->etcd.require_quorum(), true; }));
    EXPECT_EQ(survivor->etcd.get(key, Seconds(10)), "kept");
    EXPECT_EQ(survivor->etcd.members().size(), 1U);
  }
}

TEST(EtcdWal, NamesTheLastChangeWhateverFollowsIt) {
  TestCluster cluster(1);
  cluster.start_all();
  const Site site = cluster[0].site;
  LastChange last;
  {
    Term term(cluster[0].etcd, TestLeader::claim(cluster[0]), Seconds(20));
    term.count_changes_in(7);
    last = term.next_head().changed;
    term.commit({{{"case", R"({"changed":{"epoch":9,"kind":2,"sequence":9,"term":9}})"}}});
    Term later(cluster[0].etcd, TestLeader::claim(cluster[0]), Seconds(20));
    later.commit({{{"no change", std::string(2000, 'x')}}});
  }
  cluster.stop(0);
  EXPECT_EQ(last.epoch, 7);
  EXPECT_EQ(end_of_wal(site).changed, last);

  // A power cut leaves the last sectors of a record unwritten.
  const Path file = Member(site).wal();
  std::string torn = read_file(file);
  const std::size_t size = torn.size();
  torn.resize((torn.rfind(std::string(2000, 'x')) + 1000) / 512 * 512);
  torn.resize(size);
  write_file_durably(file, bytes_of(torn));
  EXPECT_EQ(end_of_wal(site).changed, last);

  // But it never garbles a record's size.
  write_file_durably(file, bytes_of(torn.replace(0, 8, 8, '\xff')));
  EXPECT_ANY_THROW(end_of_wal(site));
}

}  // namespace
}  // namespace millrace::coordinator
