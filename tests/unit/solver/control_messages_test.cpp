#include <gtest/gtest.h>

#include <random>

#include "solver/fuzz_targets.hpp"

namespace millrace {
namespace {

TEST(ControlMessages, ADamagedOneIsRefusedOrReadConsistently) {
  std::mt19937 random(1);
  for (const Bytes& valid : fuzz::valid_control_messages()) {
    for (int trial = 0; trial < 300; ++trial) {
      Bytes frame = valid;
      frame[random() % frame.size()] = static_cast<std::uint8_t>(random());
      if (trial % 8 == 0) frame.resize(random() % frame.size());
      ASSERT_TRUE(fuzz::control_messages(frame)) << to_hex(frame);
    }
  }
}

}  // namespace
}  // namespace millrace
