#include "kernels/coding/ghost_coding.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/vector_width.hpp"

namespace millrace {
namespace {

constexpr std::array kUsualSizes{1.0, 1.0 / 32};
using Fields = std::array<std::vector<double>, 4>;

View plane_of(std::vector<double>& field, const Box& box, Index j) {
  return View::packed(field.data(), box).sub({{j, j + 1}, box.z, box.x});
}

// Returns what arrives, and the bytes that it took.
std::pair<Fields, Index> send(const std::array<Box, 4>& boxes, Fields fields, int sender_bits,
                              int receiver_bits) {
  const GhostPlan plan(boxes);
  const Index planes = boxes[0].y.size();
  const Spacing spacing({1, 1, 8, 8, tanh_faces(16, 0)}, 0);
  GhostCoder coder(plan, kUsualSizes);
  std::vector<std::uint8_t> code(coder.most_bytes(planes));
  const auto pass = [&](auto method, int bits) {
    limit_vector_width(bits);
    coder.begin(code, planes);
    for (Index j = 0; j < planes; ++j) {
      std::array<View, 4> views;
      for (int n = 0; n < 4; ++n) views[n] = plane_of(fields[n], boxes[n], j);
      (coder.*method)(views, spacing);
    }
  };
  pass(&GhostCoder::encode, sender_bits);
  code.resize(coder.bytes());
  code.shrink_to_fit();
  for (std::vector<double>& field : fields) std::ranges::fill(field, NAN);
  pass(&GhostCoder::decode, receiver_bits);
  limit_vector_width(512);
  return {fields, std::ssize(code)};
}

TEST(GhostCoding, AnyValuesArriveWithinOneRoundingAtTheirScale) {
  std::mt19937 random(1);
  const auto draw = [&](Index least, Index most) {
    return least + static_cast<Index>(random() % (most - least + 1));
  };
  for (int trial = 0; trial < 200; ++trial) {
    const Box cells{{0, draw(1, 9)}, {0, draw(1, 20)}, {0, draw(1, 20)}};
    std::array boxes{cells, cells, cells, cells};
    boxes[kU].x.end += draw(0, 1);
    boxes[kW].z.end += draw(0, 1);
    const double size = std::ldexp(1.0, static_cast<int>(draw(-40, 40)));
    Fields sent;
    for (int n = 0; n < 4; ++n)
      for (Index cell = 0; cell < boxes[n].size(); ++cell)
        sent[n].push_back(size * std::uniform_real_distribution(-1.0, 1.0)(random));
    const Fields arrived = send(boxes, sent, 64 << draw(0, 3), 64 << draw(0, 3)).first;
    EXPECT_EQ(arrived, send(boxes, sent, 512, 512).first) << trial;
    for (int n = 0; n < 4; ++n)
      for (Index cell = 0; cell < boxes[n].size(); ++cell)
        ASSERT_NEAR(arrived[n][cell], sent[n][cell], 0x1p-52 * std::max(size, kUsualSizes[n / 3]))
            << trial;
  }
}

TEST(GhostCoding, AFluidAtRestTakesABitAValue) {
  const Box face{{0, 16}, {0, 96}, {0, 3}};
  Fields zero;
  zero.fill(std::vector<double>(face.size()));
  const auto [arrived, bytes] = send({face, face, face, face}, zero, 512, 512);
  EXPECT_EQ(arrived, zero);
  EXPECT_LT(bytes, 4 * face.size() / 7);
}

}  // namespace
}  // namespace millrace
