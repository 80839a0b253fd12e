#include "files/import/namelist.hpp"

#include <gmock/gmock.h>

namespace millrace {
namespace {

using testing::ElementsAre;

std::vector<std::string> array_in(const std::string& text) {
  return namelist_array(text, "a", {{0, 2}, {1, 3}});
}

TEST(Namelist, GivesAnArrayInEachOfFortransForms) {
  for (const char* text :
       {"a = 1, 1, 1, -2.d0 /", "A(:,:) = 3*1 -2.d0, dims = 4", "a(0:1, 1) = 2*1\r\na(:,2)=1,-2.d0",
        "a = 4*1\nba = 5\na(1,2) = -2.d0,\n/", "a = 4*1, a = ,,,-2.d0", "a = 2*'1' \"1\" -2.d0"})
    EXPECT_THAT(array_in(text), ElementsAre("1", "1", "1", "-2.d0")) << text;
}

TEST(Namelist, LeavesEmptyWhatIsNotGiven) {
  EXPECT_THAT(array_in("a(1,:) = 5"), ElementsAre("", "5", "", ""));
}

TEST(Namelist, GivesNothingIfOneSettingCannotBeFollowed) {
  for (const char* last : {"a(2,1) = 7", "a(0,1) = 7, 7", "a(0) = 7", "a(0:1:2,1) = 7", "a = 5*7"})
    EXPECT_THAT(array_in(std::string("a = 4*1\n") + last), ElementsAre("", "", "", "")) << last;
}

}  // namespace
}  // namespace millrace
