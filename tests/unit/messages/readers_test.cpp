#include <gtest/gtest.h>

#include "messages/fuzz_targets.hpp"

namespace millrace {
namespace {

Bytes random_frames(std::mt19937& random) {
  Bytes stream;
  for (int count = 0; count < 6; ++count) {
    Bytes frame(random() % (1U << random() % 10));
    std::ranges::generate(frame, std::ref(random));
    fuzz::ReadFrames::append_frame(stream, static_cast<Index>(random()) % FrameHeader::kTags,
                                   frame);
  }
  return stream;
}

TEST(FrameReader, FindsTheSameFramesHoweverAStreamIsCutOrDamaged) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    Bytes stream = random_frames(random);
    ASSERT_EQ(fuzz::reread(stream, 1 + trial % 200), stream);
    stream[random() % stream.size()] ^= 1U << random() % 8;
    stream.resize(stream.size() - random() % 8);
    ASSERT_TRUE(fuzz::frames(stream) && fuzz::bundle(stream)) << trial;
  }
}

TEST(FrameReader, RefusesAnOversizedFrameBeforeMakingRoomForIt) {
  fuzz::ReadFrames frames;
  FrameReader reader(frames, 100, 64);
  std::ranges::copy(FrameHeader(101).bytes(), reader.space()[1].begin());
  EXPECT_THROW(reader.commit(kFrameHeaderBytes), LinkError);
  EXPECT_TRUE(frames.contents.empty());
}

// Returns all that was said. The bit at `flipped`, if there is one so late, is damaged on its way.
Bytes converse(Handshake& caller, Handshake& answerer, std::size_t flipped = SIZE_MAX) {
  Bytes said;
  const auto tell = [&](const Handshake& speaker, Handshake& hearer) {
    const std::size_t before = said.size();
    said.insert(said.end(), speaker.output().begin(), speaker.output().end());
    if (flipped / 8 >= before && flipped / 8 < said.size()) said[flipped / 8] ^= 1U << flipped % 8;
    std::ranges::copy(std::span(said).subspan(before), hearer.input().begin());
    hearer.advance();
  };
  tell(caller, answerer);
  tell(answerer, caller);
  tell(caller, answerer);
  return said;
}

TEST(Handshake, TheKeyAndARecordingDoNotGiveTheSecrets) {
  Handshake caller = Handshake::caller({"key"}), answerer = Handshake::answerer({"key"});
  const Bytes said = converse(caller, answerer);
  const auto signed_as = [&](const std::string& role) {
    const std::string recorded(text_of(said).substr(0, said.size() - 2 * sizeof(Secret)));
    return keyed_digest(bytes_of(std::string("key")), bytes_of(role + recorded));
  };
  ASSERT_TRUE(std::ranges::equal(signed_as("caller"), std::span(said).last(sizeof(Secret))));
  EXPECT_NE(signed_as("from the caller"), caller.agreement().sending);
}

TEST(Handshake, NeitherAChangedBitNorAReplayGetsIn) {
  const ClusterKey key{"key"};
  const Purpose purpose{1, 2, 3, 4, 5};
  Handshake caller = Handshake::caller(key, purpose);
  Handshake answerer = Handshake::answerer(key);
  const auto opening = std::ssize(caller.output());
  const auto answer = std::ssize(caller.input());
  Bytes said = converse(caller, answerer);
  EXPECT_TRUE(answerer.done());
  EXPECT_EQ(answerer.agreement().purpose, purpose);
  const Agreement agreed = caller.agreement();
  EXPECT_EQ(agreed.sending, answerer.agreement().receiving);
  EXPECT_NE(agreed.sending, agreed.receiving);
  for (const Secret& secret : {agreed.sending, agreed.receiving})
    EXPECT_EQ(text_of(said).find(text_of(secret)), std::string_view::npos);

  for (std::size_t bit = 0; bit < 8 * said.size(); ++bit) {
    caller = Handshake::caller(key, purpose);
    answerer = Handshake::answerer(key);
    EXPECT_THROW(converse(caller, answerer, bit), LinkError) << bit;
  }

  EXPECT_TRUE(fuzz::handshakes(std::span(said).subspan(opening, answer)));
  said.erase(said.begin() + opening, said.begin() + opening + answer);
  EXPECT_TRUE(fuzz::handshakes(said));
}

}  // namespace
}  // namespace millrace
