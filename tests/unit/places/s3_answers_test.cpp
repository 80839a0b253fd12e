// What a place makes of answers that the tests' real S3 server never gives.
#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <thread>

#include "base/error.hpp"
#include "base/file.hpp"
#include "places/place.hpp"

namespace millrace {
namespace {

using testing::HasSubstr, testing::ThrowsMessage;

struct Answer {
  std::string to;  // a part of the request's head
  int status = 200;
  std::string body;
  bool has_etag = true;
};

Answer refusal(std::string to, int status, const char* code) {
  return {std::move(to), status, fmt::format("<Error><Code>{}</Code></Error>", code)};
}

// Gives its answers in turn, and the last for good.
class ScriptedServer {
 public:
  explicit ScriptedServer(std::vector<Answer> answers, const PlaceOptions& options = {})
      : answers_(std::move(answers)) {
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    auto any = std::bit_cast<sockaddr>(address);
    socklen_t length = sizeof any;
    if (::bind(socket_.get(), &any, length) != 0 || ::listen(socket_.get(), 1) != 0 ||
        ::getsockname(socket_.get(), &any, &length) != 0)
      fail("cannot listen");
    ::setenv("no_proxy", "*", 1);
    const int port = ntohs(std::bit_cast<sockaddr_in>(any).sin_port);
    place_ = Place::open({"s3://bucket/p", {.endpoint = fmt::format("http://127.0.0.1:{}", port)}},
                         options);
    thread_ = std::thread([this] {
      while (const Descriptor caller{::accept(socket_.get(), nullptr, nullptr)})
        serve(caller.get());
    });
  }

  ~ScriptedServer() {
    ::shutdown(socket_.get(), SHUT_RDWR);
    thread_.join();
    EXPECT_GE(served_, answers_.size());
  }

  const Place* operator->() const { return place_.get(); }

 private:
  void serve(int caller) {
    const auto say = [&](std::string_view text) {
      ::send(caller, text.data(), text.size(), MSG_NOSIGNAL);
    };
    std::string head;
    for (char next = 0; !head.ends_with("\r\n\r\n") && ::recv(caller, &next, 1, 0) == 1;)
      head += next;
    if (head.find("100-continue") != std::string::npos) say("HTTP/1.1 100 Continue\r\n\r\n");
    if (const std::size_t at = head.find("Content-Length:"); at != std::string::npos)
      if (Bytes body(std::stoul(head.substr(head.find(' ', at)))); !body.empty())
        ::recv(caller, body.data(), body.size(), MSG_WAITALL);
    const Answer& answer = answers_[std::min(served_++, answers_.size() - 1)];
    EXPECT_THAT(head, HasSubstr(answer.to));
    say(fmt::format("HTTP/1.1 {} -\r\nConnection: close\r\n{}Content-Length: {}\r\n\r\n{}",
                    answer.status, answer.has_etag ? "ETag: \"1\"\r\n" : "", answer.body.size(),
                    answer.body));
  }

  std::vector<Answer> answers_;
  std::size_t served_ = 0;
  Descriptor socket_{::socket(AF_INET, SOCK_STREAM, 0)};
  std::unique_ptr<Place> place_;
  std::thread thread_;
};

TEST(S3Answers, AWebPageIsNoReceipt) {
  for (const Answer& page : {Answer{"", 200, "<html>Sign in</html>"}, Answer{"", 200, "", false}})
    for (const Index bytes : {4, 9 << 20})
      EXPECT_THAT([&] { ScriptedServer({page})->write_whole("file", Bytes(bytes)); },
                  ThrowsMessage<std::runtime_error>(HasSubstr("not an S3 server's")));
}

TEST(S3Answers, AFileWithoutAReceiptCountsIfItReadsBack) {
  ScriptedServer({{"PUT", 200, "", false}, {"GET", 206, "data"}})
      ->write_whole("file", bytes_of("data"));
}

// Of 9 MiB, with those answers to its completion.
std::vector<Answer> upload_with(const std::vector<Answer>& last) {
  std::vector<Answer> answers{
      {"uploads", 200,
       "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>"},
      {"partNumber=1"},
      {"partNumber=2"}};
  answers.insert(answers.end(), last.begin(), last.end());
  return answers;
}

const Answer kCompleted{"POST", 200, "<CompleteMultipartUploadResult/>"};

TEST(S3Answers, AnUploadInPartsEndsOnlyWithItsResult) {
  const ScriptedServer server(upload_with({{"POST", 200, "<?xml version=\"1.0\"?>   "},
                                           {"POST", 200, "<CompleteMultipartUploadResult><Key>"},
                                           refusal("POST", 200, "InternalError"),
                                           kCompleted}));
  server->write_whole("file", Bytes(9 << 20));
}

TEST(S3Answers, AnUploadBeginsAgainAfterALostReplyOrAConflict) {
  for (std::vector<Answer> answers :
       {upload_with({{"POST", 504}, refusal("POST", 404, "NoSuchUpload"), {"DELETE", 204}}),
        upload_with({refusal("POST", 409, "OperationAborted"), {"DELETE", 204}})}) {
    std::ranges::copy(upload_with({kCompleted}), std::back_inserter(answers));
    ScriptedServer(std::move(answers))->write_whole("file", Bytes(9 << 20));
  }
}

TEST(S3Answers, AnOutageIsWaitedOutIfAskedButARefusalIsNot) {
  const PlaceOptions patient{.outlasts = [](Seconds, const std::string&) { return true; }};
  std::vector<Answer> answers(4, refusal("PUT", 503, "ServiceUnavailable"));
  EXPECT_THROW(
      ScriptedServer { answers } -> write_whole("file", {}), std::runtime_error);
  answers.push_back({"PUT"});
  ScriptedServer(answers, patient)->write_whole("file", {});
  EXPECT_THROW(
      ScriptedServer({refusal("PUT", 403, "AccessDenied")}, patient)->write_whole("file", {}),
      std::runtime_error);
}

TEST(S3Answers, ADeniedKeyIsMissingIfTheListingLacksIt) {
  const ScriptedServer server(
      {refusal("GET", 403, "AccessDenied"), {"prefix=p%2Ffile", 200, "<ListBucketResult/>"}});
  EXPECT_THROW(server->read_whole("file"), NoSuchFile);
}

TEST(S3Answers, AListedKeyThatIsNotGivenIsUnreadable) {
  for (const char* code : {"AccessDenied", "InvalidObjectState"}) {
    const ScriptedServer server({refusal("GET", 403, code),
                                 {"prefix=", 200,
                                  "<ListBucketResult><Contents><Key>p/file</Key><Size>1</Size></"
                                  "Contents></ListBucketResult>"}});
    EXPECT_THROW(server->read("file", 0, 1), UnreadableFile);
  }
}

}  // namespace
}  // namespace millrace
