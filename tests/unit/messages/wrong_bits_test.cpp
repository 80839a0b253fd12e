#include "base/wrong_bits.hpp"

#include <gtest/gtest.h>

#include "flipped_bit.hpp"
#include "messages/team.hpp"

namespace millrace {
namespace {

TEST(MessageChecks, AFlipInAMessageThatWaitsIsFound) {
  run_in_process(Layout::of_ranks(1, 1), 1, [](Team& team) {
    const Tag tag = team.mesh.new_tag();
    Message message = team.mesh.copy_of(std::array{1.0, 2.0});
    const double& contents = message.doubles().back();
    team.mesh.send(team.rank(), tag, std::move(message));
    const FlippedBit flipped(contents);
    EXPECT_THROW(team.mesh.receive(team.rank(), tag), WrongBits);
  });
}

TEST(MessageChecks, WhatAHandlerFindsReachesTheNextWait) {
  run_in_process(Layout::of_ranks(1, 1), 1, [](Team& team) {
    const Tag tag = team.mesh.new_tag();
    team.mesh.on_arrival(tag, [](Rank, Message) { throw WrongBits("a part"); });
    team.mesh.send(team.rank(), tag, {});
    EXPECT_THROW(team.mesh.receive(team.rank(), team.mesh.new_tag()), WrongBits);
  });
}

}  // namespace
}  // namespace millrace
