#include "messages/switchboard.hpp"

#include <gtest/gtest.h>

#include <future>

#include "messages/waiting_calls.hpp"

namespace millrace {
namespace {

TEST(Switchboard, TakesManyWaitingCallsInEachTurnOfItsThread) {
  constexpr Index kCalls = 100;
  Descriptor listener = listen_on({"127.0.0.1", 0});
  const int descriptor = listener.get();
  asio::io_context unused;
  std::vector<Socket> callers;
  callers.reserve(kCalls);
  for (Index n = 0; n < kCalls; ++n)
    callers.emplace_back(unused).connect(
        asio::ip::tcp::endpoint(asio::ip::address_v4::loopback(), port_of(listener)));
  while (waiting_calls(descriptor) < kCalls) std::this_thread::yield();

  Index turns = 0;
  std::promise<void> emptied;
  std::function<void()> look;
  Switchboard board(ClusterKey{"a key"});
  look = [&] {
    if (waiting_calls(descriptor) == 0) return emptied.set_value();
    ++turns;
    asio::post(*board.context(), look);
  };
  asio::post(*board.context(), [&] {
    board.answer_with_tls(std::move(listener), {});
    look();
  });
  emptied.get_future().wait();
  EXPECT_LT(turns, 10);
}

TEST(Switchboard, TenThousandIdleLinksMakeUnderAHundredKeepAlivesASecond) {
  constexpr int kLinks = 10'000;
  Descriptor listener = listen_on({"127.0.0.1", 0});
  const Address address{"127.0.0.1", port_of(listener)};
  std::array<std::promise<int>, 2> idle_seconds;
  const auto note_in = [](std::promise<int>& result) {
    return [&result](Socket socket, const std::optional<TlsSession>&, const Switchboard::Failure&) {
      int seconds = 0;
      socklen_t size = sizeof seconds;
      ::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &seconds, &size);
      result.set_value(seconds);
    };
  };
  Switchboard board(ClusterKey{"a key"});
  asio::post(*board.context(), [&] {
    board.answer_with_tls(std::move(listener), note_in(idle_seconds[0]));
    board.call_with_tls(address, Seconds(60), {}, note_in(idle_seconds[1]));
  });
  for (std::promise<int>& end : idle_seconds) EXPECT_GT(end.get_future().get(), kLinks / 100);
}

}  // namespace
}  // namespace millrace
