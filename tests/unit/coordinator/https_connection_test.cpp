#include "cluster/protocol/https_connection.hpp"

#include <future>

#include "coordinator/test_cluster.hpp"

namespace millrace::coordinator {
namespace {

using Failure = HttpsConnection::Failure;

class HttpsConnections : public testing::Test {
 protected:
  void serve(std::function<HttpResponse(const IncomingRequest&)> answer) {
    server_.emplace(listen_on(address_), cluster_.folder(),
                    HttpHandlers{[](const IncomingRequest&) { return Caller{}; },
                                 [](const IncomingRequest&, std::uint64_t) { return nullptr; },
                                 std::move(answer)});
  }

  HttpsConnection::Answer post(std::string_view body, double patience = 30) {
    return connection_.send(
        {"POST", "/a/../b", "secret", {}, body, Seconds(30), Seconds(patience)});
  }

  TestCluster cluster_{1};
  Address address_ = cluster_.settings(0).api;
  std::optional<HttpsServer> server_;
  HttpsConnection connection_{address_, {cluster_.folder().authority_file()}};
};

TEST_F(HttpsConnections, CarryRequestsAsTheyAreAndOutlastARestartOfTheServer) {
  const std::string large(text_of(random_bytes(3'000'000)));
  EXPECT_EQ(post("").failure, Failure::no_connection);
  for (int start = 0; start < 2; ++start) {
    server_.reset();
    serve([](const IncomingRequest& got) {
      return HttpResponse{201, got.method + got.path + got.token + got.body};
    });
    EXPECT_TRUE(post(large).body == "POST/a/../bsecret" + large);
    EXPECT_EQ(connection_.send({"GET", "/c", "", {}, {}, Seconds(30), Seconds(30)}).body, "GET/c");
    EXPECT_EQ(post("").status, 201);
  }
}

TEST_F(HttpsConnections, TrustOnlyTheirOwnAuthority) {
  serve([](const IncomingRequest&) { return HttpResponse{}; });
  const TestCluster other(1);
  const auto failure_with = [&](const Path& authority) {
    return HttpsConnection(address_, {authority})
        .send({"GET", "/", "", {}, {}, Seconds(30), Seconds(30)})
        .failure;
  };
  EXPECT_EQ(failure_with(other.folder().authority_file()), Failure::untrusted);
  EXPECT_EQ(failure_with(other.folder().path / "absent.pem"), Failure::no_authority);
}

TEST_F(HttpsConnections, TellARequestThatMayHaveArrivedFromOneThatHasNot) {
  {
    const Descriptor frozen = listen_on(address_);
    EXPECT_EQ(connection_.send({"GET", "/", "", {}, {}, Seconds(0.1), Seconds(30)}).failure,
              Failure::no_handshake);
  }
  std::promise<void> given_up;
  serve([waits = given_up.get_future().share()](const IncomingRequest&) {
    waits.wait();
    return HttpResponse{};
  });
  EXPECT_EQ(post("", 0.1).failure, Failure::no_answer);
  given_up.set_value();
  EXPECT_EQ(post("").status, 200);
}

}  // namespace
}  // namespace millrace::coordinator
