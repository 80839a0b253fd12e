#include <gmock/gmock.h>

#include <thread>

#include "saving/dataset.hpp"

namespace millrace {
namespace {

using testing::ElementsAre;

TEST(Interned, EqualNamesAreKeptOnceAndAChangeLeavesOtherListsAlone) {
  const NodeNames first{"a", "", "b"};
  NodeNames second = first.to_vector();
  EXPECT_EQ(&second.kept(), &first.kept());
  second.set(1, "c");
  EXPECT_THAT(first, ElementsAre("a", "", "b"));
  EXPECT_THAT(second, ElementsAre("a", "c", "b"));
  EXPECT_EQ(&second[2], &first[2]);
  EXPECT_EQ(NodeNames(std::vector<NodeName>()), NodeNames());
}

TEST(Interned, ThreadsMakeAndDropTheSameListsAtOnce) {
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads)
    thread = std::jthread([] {
      for (int turn = 0; turn < 20'000; ++turn) {
        const std::vector<NodeName> names{"shared", std::to_string(turn % 3)};
        const NodeNames list = names;
        ASSERT_TRUE(list == NodeNames(names) && list.to_vector() == names);
      }
    });
}

}  // namespace
}  // namespace millrace
