#include "cluster/protocol/hello.hpp"

#include <gmock/gmock.h>

#include "base/json.hpp"
#include "cluster/protocol/flat.hpp"
#include "cluster/protocol/lease.hpp"

namespace millrace {
namespace {

using testing::HasSubstr;

TEST(Hello, NodesOfOneProtocolWorkTogether) {
  const HelloAnswer answer = answer_hello(workers_hello({.name = "worker"}));
  EXPECT_TRUE(answer.is_welcome);
  EXPECT_FALSE(refusal_in(answer.frame));
}

TEST(Hello, AWorkerOfTheFirstProtocolIsRefusedInAFormThatItReads) {
  const HelloAnswer answer = answer_hello(encode(Json{{"info", {{"name", "old"}}}, {"term", 3}}));
  EXPECT_FALSE(answer.is_welcome);
  EXPECT_THAT(parse_cbor(answer.frame).value("refusal", ""), HasSubstr("millrace on the worker"));
}

TEST(Hello, AWorkerRefusesACoordinatorOfTheFirstProtocol) {
  EXPECT_THAT(refusal_in(encode(Json{{"orders", nullptr}, {"refusal", ""}})).value_or(""),
              HasSubstr("millrace on the coordinators"));
}

TEST(FlatRecords, MayHaveFewerMembersOrMoreThanTheReaderKnows) {
  const Lease shorter = unflatten<Lease>(Bytes{1, 7});
  EXPECT_EQ(shorter.free_disk_bytes, 7);
  EXPECT_FALSE(shorter.stored_disk_bytes);
  EXPECT_EQ(unflatten<Lease>(Bytes{7, 7, 1, 9, 0, 0, 42, 42}).stored_disk_bytes, 9);
  EXPECT_ANY_THROW(unflatten<Lease>(Bytes{6, 7, 1}));
}

}  // namespace
}  // namespace millrace
