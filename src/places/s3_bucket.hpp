// Signed requests to one S3 bucket, by libcurl.
#pragma once

#include <optional>

#include "places/place.hpp"

namespace millrace::inline places {

inline constexpr const char* kNotS3 = "the answer is not an S3 server's";

struct S3Request {
  const char* method = "GET";
  std::string key;                           // empty for the bucket itself
  std::map<std::string, std::string> query;  // libcurl signs these in the order that it gets them
  std::optional<ByteView> body;
  std::string range;             // as in "0-99"
  const char* result = nullptr;  // an element without which the answer is no success
  bool ends_an_upload = false;
};

struct S3Response {
  long status = 0;  // 0 if no whole answer came
  Bytes body;
  std::string etag;
  std::string error;  // S3's code or libcurl's words; empty after a success
};

// Where the bucket's keys begin. Other servers than Amazon's take the bucket in the path.
std::string bucket_url(const std::string& bucket, const S3Settings& settings);

// Thread-safe.
class S3Bucket {
 public:
  S3Bucket(const std::string& bucket, S3Settings settings, PlaceOptions options);
  ~S3Bucket();

  // Tries again, while the network or the server fails in a way that may pass.
  S3Response send(const S3Request& request) const;

 private:
  class Connections;

  S3Settings settings_;
  std::string url_;
  PlaceOptions options_;
  std::unique_ptr<Connections> connections_;
};

}  // namespace millrace::inline places
