#include "places/place.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/error.hpp"
#include "base/file.hpp"
#include "places/s3_bucket.hpp"
#include "places/s3_place.hpp"

namespace millrace {
namespace {

using testing::HasSubstr, testing::Not, testing::ThrowsMessage;

struct FolderPlaceTest : testing::Test {
  TemporaryFolder folder;
  std::unique_ptr<Place> place = Place::open({folder.path()});
};

TEST_F(FolderPlaceTest, FilesOfAnySizeComeBack) {
  for (const Index bytes : {0, 1, 1 << 20, (8 << 20) + 1}) {
    Bytes contents(bytes);
    for (Index at = 0; at < bytes; ++at) contents[at] = at % 251;
    place->write_whole("a/b/file", contents);
    EXPECT_EQ(place->read_whole("a/b/file"), contents);
    EXPECT_EQ(place->list(), (FileSizes{{"a/b/file", bytes}}));
  }
  place->remove("a/b/file");
  place->remove("a/b/file");
  EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
  EXPECT_THROW(place->read_whole("a/b/file"), NoSuchFile);
}

TEST_F(FolderPlaceTest, AWriteThatFailsAtItsEndChangesNothing) {
  place->write_whole("file", bytes_of("old"));
  const Payload failing = [](const auto& add) {
    add(Bytes(3 << 20));
    fail("its checksum is wrong");
  };
  EXPECT_THROW(place->write("file", 3 << 20, failing), std::runtime_error);
  EXPECT_THROW(place->write("file", 5, [](const auto& add) { add(Bytes(4)); }), std::runtime_error);
  EXPECT_EQ(place->list(), (FileSizes{{"file", 3}}));
}

TEST_F(FolderPlaceTest, AnAbsentFolderIsNeitherMadeNorTakenForEmpty) {
  const auto absent = Place::open({folder.path() / "share"});
  EXPECT_THROW(absent->write_whole("a/file", {}), std::system_error);
  EXPECT_THROW(absent->read_whole("file"), std::system_error);
  EXPECT_THROW(absent->list(), std::system_error);
  absent->create();
  EXPECT_TRUE(absent->list().empty());
}

TEST_F(FolderPlaceTest, ACallThatHangsIsLeftBehind) {
  ASSERT_EQ(::mkfifo((folder.path() / "hung").c_str(), 0600), 0);
  EXPECT_THAT(
      [&] { Place::open({folder.path()}, {.patience = Seconds(0.05)})->read_whole("hung"); },
      ThrowsMessage<std::runtime_error>(HasSubstr("does not answer")));
  const std::stop_source stop;
  stop.request_stop();
  EXPECT_THAT([&] { Place::open({folder.path()}, {stop.get_token()})->read_whole("hung"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("stopped")));
  const File lets_them_return(folder.path() / "hung", O_RDWR);
}

TEST_F(FolderPlaceTest, CallsThatHangAreFewAndHoldUpNoOtherFolder) {
  ASSERT_EQ(::mkfifo((folder.path() / "hung").c_str(), 0600), 0);
  const auto hasty = Place::open({folder.path()}, {.patience = Seconds(0.001)});
  for (Index call = 0; call < 70; ++call) EXPECT_ANY_THROW(hasty->read_whole("hung"));
  EXPECT_THAT([&] { place->list(); }, ThrowsMessage<std::runtime_error>(HasSubstr("not tried")));
  const TemporaryFolder other;
  EXPECT_NO_THROW(Place::open({other.path()})->write_whole("file", {}));
  const File lets_them_return(folder.path() / "hung", O_RDWR);
}

TEST_F(FolderPlaceTest, AnyErrorOfOneFileMakesItUnreadableAndNotMissing) {
  std::filesystem::create_symlink("loop", folder.path() / "loop");
  EXPECT_THROW(place->read("loop", 0, 1), UnreadableFile);
}

TEST(PlaceAddress, HasOneForm) {
  EXPECT_EQ(place_address("/a//b/../c/"), "/a/c");
  EXPECT_EQ(place_address("a"), std::filesystem::current_path() / "a");
  EXPECT_EQ(place_address("s3://bucket/"), "s3://bucket");
  EXPECT_EQ(place_address("s3://bucket/a b/.c/"), "s3://bucket/a b/.c");
}

TEST(PlaceAddress, ARefusalRepeatsNoPassword) {
  for (const char* given : {"", "s3://", "s3:/bucket", "s3://bucket/a/../b", "s3://bucket//a",
                            "s3://key:hunter2@bucket", "https://key:hunter2@host/bucket", "/a\nb"})
    EXPECT_THAT([&] { place_address(given); }, ThrowsMessage<BadInput>(Not(HasSubstr("hunter2"))));
  for (const S3Settings& settings :
       {S3Settings{.secret_key = "hunter2"}, S3Settings{"key", "hunter2\n"},
        S3Settings{.endpoint = "https://key:hunter2@host"}, S3Settings{.endpoint = "file:///a"}})
    EXPECT_THAT([&] { settings.validate(); }, ThrowsMessage<BadInput>(Not(HasSubstr("hunter2"))));
}

TEST(PlaceAddress, AnEntryLiesDirectlyInItsPlace) {
  EXPECT_TRUE(is_entry_of("/kept/job-1", "/kept"));
  for (const char* other : {"/kept", "/kept/", "/kept/..", "/kept/a/b", "/kept2/a", "job-1"})
    EXPECT_FALSE(is_entry_of(other, "/kept")) << other;
}

TEST(S3, KeysAreNeverMixedWithAnothersToken) {
  const S3Settings filled =
      S3Settings{"key", "secret"}.filled_from({"other", "other", "token", "north"});
  EXPECT_EQ(filled.session_token, "");
  EXPECT_EQ(filled.region, "north");
}

TEST(S3, ABucketIsInTheHostNameOnlyAtAmazon) {
  EXPECT_EQ(bucket_url("b", {.region = "eu-north-1"}), "https://b.s3.eu-north-1.amazonaws.com");
  EXPECT_EQ(bucket_url("b.c", {}), "https://s3.us-east-1.amazonaws.com/b.c");
  EXPECT_EQ(bucket_url("b", {.endpoint = "http://store:9000"}), "http://store:9000/b");
}

TEST(S3, PartsStayWithinItsLimits) {
  for (Index bytes = 1; bytes < Index{5} << 40; bytes = bytes * 3 + 1) {
    EXPECT_GE(s3_part_bytes(bytes), 5 << 20);
    EXPECT_LE(s3_part_bytes(bytes), Index{5} << 30);
    EXPECT_LE(ceil_div(bytes, s3_part_bytes(bytes)), 10'000);
  }
}

}  // namespace
}  // namespace millrace
