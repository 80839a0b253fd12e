#include "messages/tls.hpp"

#include <gtest/gtest.h>

namespace millrace {
namespace {

const ClusterKey kKey{"a key for tests"};

void pass(TlsSession& from, TlsSession& to) {
  to.feed(from.output());
  from.clear_output();
}

struct Pair {
  explicit Pair(TlsKey key) : caller(TlsSession::caller(std::move(key))) {
    caller.greet();
    pass(caller, answerer);
    answerer.greet();
    pass(answerer, caller);
    EXPECT_TRUE(caller.greet());
    pass(caller, answerer);
    EXPECT_TRUE(answerer.greet());
  }

  TlsSession caller;
  TlsSession answerer = TlsSession::answerer(kKey);
};

TEST(Tls, HidesWhatItCarriesAndTellsTheAnswererWhichKeyCalled) {
  Pair pair(derive_key(kKey, "read 12"));
  EXPECT_EQ(pair.answerer.identity(), "read 12");
  const std::string message = "the velocity at the wall is zero";
  pair.caller.encrypt(bytes_of(message));
  EXPECT_EQ(text_of(pair.caller.output()).find("velocity"), std::string::npos);
  Bytes plain(100);
  EXPECT_EQ(pair.answerer.decrypt(plain), 0);
  pass(pair.caller, pair.answerer);
  plain.resize(pair.answerer.decrypt(plain));
  EXPECT_EQ(text_of(plain), message);
}

TEST(Tls, RefusesAKeyOfAnotherClusterOrWithAnotherIdentity) {
  EXPECT_THROW(Pair(derive_key({"another key"}, "read 12")), LinkError);
  EXPECT_THROW(Pair({"read 13", derive_key(kKey, "read 12").secret}), LinkError);
}

TEST(Tls, NoticesAChangedByte) {
  Pair pair(derive_key(kKey, "read 12"));
  Bytes plain(100);
  pair.caller.encrypt(plain);
  Bytes sent(pair.caller.output().begin(), pair.caller.output().end());
  sent[50] ^= 1;
  pair.answerer.feed(sent);
  EXPECT_THROW(pair.answerer.decrypt(plain), LinkError);
}

}  // namespace
}  // namespace millrace
