#include <gtest/gtest-spi.h>

#include "base/wrong_bits.hpp"
#include "next_buffers.hpp"
#include "stepping/halo.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

enum class Moment { never, while_coded, as_sent };

// A rank sends its ghosts to another, and that byte of its messages flips.
void send_with_flip(Moment moment, Index byte = 2000) {
  const Case settings = channel({4, 2, 20, 18, tanh_faces(24, 1)}, 1e-3);
  const Layout layout =
      Layout::even(settings.grid, 1, 2, PressureMethod::surface, Scheme::rk3_one_solve);
  run_in_process(layout, 1, [&](Team& team) {
    const Block block(settings.grid, team);
    RestingSums<double> sums;
    Halo<double> halo(block, kMostStages, settings, sums);
    std::deque<Field<double>> arrays;
    if (team.rank() != Rank(0)) return;
    HaloFields<double> fields{};
    for (Index n = 0; n <= kComponents; ++n) {
      fields[n] = arrays.emplace_back(block.box, n).view();
      sums.add({fields[n], block.box, {}, kMostStages, "a field"});
    }
    const std::vector<std::span<std::uint8_t>> buffers = next_buffers(team.mesh);
    bool is_spent = false;
    const auto strike_if = [&](Moment now) {
      if (now != moment || std::exchange(is_spent, true)) return;
      for (const std::span<std::uint8_t> buffer : buffers)
        if (byte < std::ssize(buffer)) buffer[byte] ^= 1;
    };
    // The second is the last of those that were coded together.
    team.mesh.trace([&, sent = 0](const MeshEvent& event) mutable {
      if (event.kind == MeshEvent::Kind::sent && ++sent == 2) strike_if(Moment::as_sent);
    });
    halo.send(fields, [&](Index j, Range rows) {
      for (Index k = rows.begin; k < rows.end; ++k)
        for (Index i = 0; i < settings.grid.nx; ++i) fields[kU](j, k, i) = std::sin(i * i + j * k);
      if (j == 11) strike_if(Moment::while_coded);
    });
  });
}

TEST(WrongBits, AFlipInGhostsThatAreBeingCodedIsFound) {
  EXPECT_NO_THROW(send_with_flip(Moment::never));
  for (const Index byte : {0, 16, 2000})
    EXPECT_THROW(send_with_flip(Moment::while_coded, byte), WrongBits) << byte;
}

// Two ranks exchange ghosts three times, and the first `forgetful` of them forget in between.
void exchange_and_forget(Index forgetful) {
  const Case settings = channel({4, 2, 20, 18, tanh_faces(24, 1)}, 1e-3);
  const Layout layout =
      Layout::even(settings.grid, 1, 2, PressureMethod::surface, Scheme::rk3_one_solve);
  run_in_process(layout, 2, [&](Team& team) {
    const Block block(settings.grid, team);
    RestingSums<float> sums;
    Halo<float> halo(block, kMostStages, settings, sums);
    std::deque<Field<float>> arrays;
    HaloFields<float> fields{};
    for (Index n = 0; n <= kComponents; ++n) {
      fields[n] = arrays.emplace_back(block.box, n).view();
      sums.add({fields[n], block.box, {}, kMostStages, "a field"});
    }
    for (Index time = 0; time < 3; ++time) {
      halo.send(fields, [&](Index j, Range rows) {
        for (Index k = rows.begin; k < rows.end; ++k)
          for (Index i = 0; i < settings.grid.nx; ++i)
            fields[kU](j, k, i) = static_cast<float>(std::sin(i * i + j * k + 0.1 * time));
      });
      halo.receive(fields);
      if (time == 1 && team.rank().value < forgetful) halo.forget_messages();
    }
  });
}

TEST(WrongBits, GhostsThatWereCodedFromAnotherPastAreRefused) {
  EXPECT_NO_THROW(exchange_and_forget(0));
  EXPECT_NO_THROW(exchange_and_forget(2));
  EXPECT_THROW(exchange_and_forget(1), MeshBroken);
}

// Expected to fail.
TEST(WrongBits, KnownIssueAFlipBetweenOneCheckAndTheNextSumIsFound) {
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(send_with_flip(Moment::as_sent), WrongBits),
                          "throws nothing");
}

}  // namespace
}  // namespace millrace
