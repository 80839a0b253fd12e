// One HTTPS connection to a coordinator or an etcd, which is opened when needed and then kept.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "base/file.hpp"
#include "messages/address.hpp"

namespace millrace::inline protocol {

// For one thread at a time.
class HttpsConnection {
 public:
  // Without a `certificate` and its `private_key`, it shows none.
  struct Credentials {
    Path authority, certificate, private_key;
  };

  struct Request {
    std::string method;
    std::string path;  // percent-encoded
    std::string token;
    std::vector<std::string> headers;  // as "Name: value"
    std::string_view body;
    Seconds handshake_patience;
    Seconds patience;  // from then on, for each byte that moves
  };

  enum class Failure {
    none,
    no_connection,
    no_authority,  // its file cannot be read
    untrusted,     // the server's certificate is not from that authority
    no_handshake,
    no_answer,  // the only one after which the server may have had the request
  };

  struct Answer {
    Failure failure = Failure::none;
    int status = 0;
    std::string body;
    std::string content_type;
    explicit operator bool() const { return failure == Failure::none; }
  };

  HttpsConnection(const Address& address, const Credentials& credentials);
  ~HttpsConnection();

  // Sends the request at most once.
  Answer send(const Request& request);

 private:
  class Transfer;
  std::unique_ptr<Transfer> transfer_;
};

}  // namespace millrace::inline protocol
