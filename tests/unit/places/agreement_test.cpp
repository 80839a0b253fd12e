#include "places/agreement.hpp"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "base/error.hpp"

namespace millrace {
namespace {

struct Killed {};

// Files in memory. `between` is called before each request, and between the names of a listing.
struct Votes : Place {
  void create() const override {}
  void write(const std::string& name, Index, const Payload& contents) const override {
    Bytes whole;
    contents([&](ByteView run) { whole.insert(whole.end(), run.begin(), run.end()); });
    between();
    if (dies()) {
      late.emplace_back(name, whole);
      throw Killed{};
    }
    files[name] = whole;
  }
  Bytes read(const std::string& name, Index, Index) const override { return files.at(name); }
  FileSizes list() const override {
    FileSizes listed;
    between();
    for (auto file = files.begin(); file != files.end() && !lags; ++file) {
      listed[file->first] = 0;
      between();
    }
    return listed;
  }
  void remove(const std::string&) const override { fail("a vote was removed"); }

  std::function<void()> between = [] {};
  std::function<bool()> dies = [] { return false; };
  bool lags = false;
  mutable std::map<std::string, Bytes> files;
  mutable std::vector<std::pair<std::string, Bytes>> late;  // the last requests of those that died
};

// Others run in the middle of each caller's work, until they end or die. Whatever one that died was
// sending arrives at any later moment.
TEST(Agreement, AllGetOneProposalWhoeverInterruptsDiesOrIsLate) {
  Index contested = 0;
  for (unsigned seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    Votes votes;
    std::set<Bytes> choices;
    std::uint8_t callers = 0;
    const auto call = [&] {
      try {
        choices.insert(agree(votes, Bytes{++callers, static_cast<std::uint8_t>(seed)}));
      } catch (const Killed&) {
      }
    };
    votes.dies = [&] { return callers < 12 && random() % 3 == 0; };
    votes.between = [&] {
      if (!votes.late.empty() && random() % 6 == 0) {
        std::swap(votes.late[random() % votes.late.size()], votes.late.back());
        votes.files.insert(votes.late.back());
        votes.late.pop_back();
      }
      if (callers < 12 && random() % 5 == 0) call();
    };
    while (callers < 14) call();
    votes.files.insert(votes.late.begin(), votes.late.end());
    call();
    ASSERT_EQ(choices.size(), 1U) << seed;
    contested +=
        std::ranges::any_of(votes.files, [](auto& it) { return it.first.starts_with("2-"); });
  }
  EXPECT_GT(contested, 300);
}

TEST(Agreement, AServerWhoseListingsLagIsRefused) {
  Votes votes;
  votes.lags = true;
  EXPECT_THAT([&] { agree(votes, Bytes{1}); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("does not list")));
}

}  // namespace
}  // namespace millrace
