// HTTP requests and responses, free of the library that parses them.
#pragma once

#include <map>
#include <memory>
#include <stdexcept>
#include <stop_token>
#include <string>

#include "base/error.hpp"
#include "base/json_fwd.hpp"

namespace millrace::coordinator {

struct IncomingRequest {
  std::string method;
  std::string path;  // still percent-encoded, since a name in it may hold a slash
  std::map<std::string, std::string> query;
  std::string token;  // from "Authorization: Bearer"
  std::string body;
  std::string key;            // from "Idempotency-Key"
  std::string folder;         // the client's local_identity
  std::string body_checksum;  // from "Body-XXH3"
  std::stop_token dismissed;  // the server is closing its connection, so it must wait for nothing
};

inline constexpr const char* kJsonType = "application/json";
inline constexpr const char* kBinaryType = "application/octet-stream";

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = kJsonType;
  std::shared_ptr<void> share;  // of a Budget; kept until this has been sent
};

// Ends a request with this status and the body {"error": what()}.
struct HttpError : std::runtime_error {
  HttpError(int code, const std::string& sentence) : runtime_error(sentence), status(code) {}
  int status;
};

// Ends a request with this response.
struct EarlyAnswer : std::runtime_error {
  explicit EarlyAnswer(const HttpResponse& response)
      : runtime_error(response.body), status(response.status) {}
  int status;
};

// Another process did not answer, or cannot serve now. What was asked of it may have been done.
struct Unavailable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

HttpResponse json_response(const Json& body, int status = 200);
HttpResponse cbor_response(const Json& body);

// The response for the exception that is being handled.
HttpResponse error_response();

// The request's body as a JSON object; an empty body is an empty object. Throws BadInput.
Json json_body(const IncomingRequest& request);

}  // namespace millrace::coordinator
