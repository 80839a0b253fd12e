#include "places/s3_bucket.hpp"

#include <curl/curl.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <mutex>

#include "base/error.hpp"
#include "base/pause.hpp"
#include "base/printable.hpp"
#include "places/s3_xml.hpp"

namespace millrace::inline places {
namespace {

constexpr int kMostTries = 4;
// A bucket that thousands of machines call at once asks them to slow down while it grows.
constexpr int kMostTriesWhenBusy = 9;
constexpr double kFirstPauseSeconds = 0.1;
constexpr int kMostDoublings = 8;
// A server may say nothing while it joins an upload's parts, which can take minutes.
constexpr double kPatienceForAnEnd = 20;
constexpr std::size_t kLargestAnswer = 64 << 20;

using Handle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using Headers = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

std::string region_of(const S3Settings& settings) {
  return settings.region.empty() ? "us-east-1" : settings.region;
}

std::string escaped(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> made(curl_easy_escape(nullptr, text.c_str(), 0),
                                                         curl_free);
  if (!made) throw std::bad_alloc();
  return made.get();
}

std::string path_and_query(const S3Request& request) {
  std::vector<std::string> parts, parameters;
  std::istringstream key(request.key);
  for (std::string part; std::getline(key, part, '/');) parts.push_back(escaped(part));
  for (const auto& [name, value] : request.query) parameters.push_back(name + "=" + escaped(value));
  return fmt::format("/{}{}{}", fmt::join(parts, "/"), parameters.empty() ? "" : "?",
                     fmt::join(parameters, "&"));
}

// The body's digest is signed, so the server refuses one that was damaged on its way.
Headers headers_for(const S3Request& request, const S3Settings& settings) {
  Headers headers(nullptr, curl_slist_free_all);
  const auto add = [&](const std::string& line) {
    headers.reset(curl_slist_append(headers.release(), line.c_str()));
  };
  const ByteView body = request.body.value_or(ByteView());
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(body.data(), body.size(), digest.data());
  add("x-amz-content-sha256: " + to_hex(digest));
  // Some servers take that digest on trust, and check a body only against this one.
  if (unsigned length = 0; !body.empty() && EVP_Digest(body.data(), body.size(), digest.data(),
                                                       &length, EVP_md5(), nullptr) == 1) {
    std::array<std::uint8_t, 2 * digest.size()> text{};
    const int letters = EVP_EncodeBlock(text.data(), digest.data(), static_cast<int>(length));
    add("Content-MD5: " + std::string(text.begin(), text.begin() + letters));
  }
  if (request.body) add("Content-Type: application/octet-stream");
  if (!settings.session_token.empty()) add("x-amz-security-token: " + settings.session_token);
  return headers;
}

// Only the code is taken from an error's body, since the rest may repeat the credentials.
std::string error_in(const S3Request& request, const S3Response& response) {
  const bool is_success = response.status / 100 == 2;
  if (is_success && request.result == nullptr) return "";
  // The end of an upload in parts can fail, or be cut off, after its status has been sent.
  const XmlTree answer = parse_xml(response.body);
  if (const std::string code = answer.get("Error.Code", ""); !code.empty())
    return printable(code.substr(0, 64));
  if (!is_success) return fmt::format("HTTP status {}", response.status);
  return answer.get_child_optional(request.result) ? "" : kNotS3;
}

int tries_for(const S3Request& request, const S3Response& response) {
  if (response.error.empty()) return 1;
  if (response.error == "SlowDown" || response.status == 429) return kMostTriesWhenBusy;
  const bool is_refusal =
      response.status / 100 == 3 || response.status / 100 == 4 || response.status == 501;
  const bool may_pass =
      response.error == "RequestTimeout" || (response.status == 409 && !request.ends_an_upload);
  return is_refusal && !may_pass ? 1 : kMostTries;
}

// One try of a request.
class Exchange {
 public:
  Exchange(CURL* handle, const PlaceOptions& options) : handle_(handle), options_(options) {}

  S3Response run(const std::string& url, const S3Request& request, const S3Settings& settings) {
    const Headers headers = headers_for(request, settings);
    if (request.ends_an_upload) patience_ *= kPatienceForAnEnd;
    curl_easy_reset(handle_);
    set(CURLOPT_URL, (url + path_and_query(request)).c_str());
    set(CURLOPT_CUSTOMREQUEST, request.method);
    set(CURLOPT_HTTPHEADER, headers.get());
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_WRITEFUNCTION, &Exchange::on_data);
    set(CURLOPT_WRITEDATA, this);
    set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_XFERINFOFUNCTION, &Exchange::on_progress);
    set(CURLOPT_XFERINFODATA, this);
    if (const char* const authorities = std::getenv("AWS_CA_BUNDLE"))
      set(CURLOPT_CAINFO, authorities);
    if (!request.range.empty()) set(CURLOPT_RANGE, request.range.c_str());
    if (request.body) {
      set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body->size()));
      set(CURLOPT_POSTFIELDS, request.body->empty() ? "" : text_of(*request.body).data());
    }
    if (!settings.access_key.empty()) {
      set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", region_of(settings)).c_str());
      set(CURLOPT_USERNAME, settings.access_key.c_str());
      set(CURLOPT_PASSWORD, settings.secret_key.c_str());
    }
    return response_after(curl_easy_perform(handle_), request);
  }

  bool has_given_up() const { return has_given_up_; }

 private:
  template <class Value>
  void set(CURLoption option, Value value) {
    if (const CURLcode code = curl_easy_setopt(handle_, option, value); code != CURLE_OK)
      fail("libcurl refuses an option: {}", curl_easy_strerror(code));
  }

  S3Response response_after(CURLcode outcome, const S3Request& request) {
    if (options_.stop.stop_requested()) return {.error = "the work was stopped"};
    if (has_given_up_) return {.error = "the server does not answer"};
    if (outcome != CURLE_OK) return {.error = curl_easy_strerror(outcome)};
    S3Response response{.body = std::move(body_)};
    curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &response.status);
    if (curl_header* etag = nullptr;
        curl_easy_header(handle_, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK)
      response.etag = etag->value;
    response.error = error_in(request, response);
    return response;
  }

  static std::size_t on_data(const char* data, std::size_t /*one*/, std::size_t count, void* self) {
    Bytes& body = static_cast<Exchange*>(self)->body_;
    if (body.size() + count > kLargestAnswer) return 0;
    body.insert(body.end(), data, data + count);
    return count;
  }

  static int on_progress(void* self, curl_off_t /*to_get*/, curl_off_t got, curl_off_t /*to_send*/,
                         curl_off_t sent) {
    return static_cast<Exchange*>(self)->goes_on(got, sent) ? 0 : 1;
  }

  bool goes_on(Index got, Index sent) {
    if (sent > sent_) options_.pace(sent - sent_);
    if (sent != sent_ || got != got_) moved_at_ = monotonic_seconds();
    sent_ = sent;
    got_ = got;
    has_given_up_ = options_.stop.stop_requested() || monotonic_seconds() - moved_at_ > patience_;
    return !has_given_up_;
  }

  CURL* handle_;
  const PlaceOptions& options_;
  double patience_ = options_.patience.count();
  Bytes body_;
  Index sent_ = 0;
  Index got_ = 0;
  double moved_at_ = monotonic_seconds();
  bool has_given_up_ = false;
};

}  // namespace

// A handle keeps its connection open between requests.
class S3Bucket::Connections {
 public:
  Handle take() {
    static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) idle_.emplace_back(curl_easy_init(), curl_easy_cleanup);
    Handle handle = std::move(idle_.back());
    idle_.pop_back();
    if (started != CURLE_OK || !handle) fail("libcurl cannot start");
    return handle;
  }

  void give_back(Handle handle) {
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(handle));
  }

 private:
  std::mutex mutex_;
  std::vector<Handle> idle_;
};

std::string bucket_url(const std::string& bucket, const S3Settings& settings) {
  if (!settings.endpoint.empty()) return fmt::format("{}/{}", settings.endpoint, bucket);
  const std::string host = fmt::format("s3.{}.amazonaws.com", region_of(settings));
  // Amazon's certificates cover no host name with further dots.
  return bucket.find('.') == std::string::npos ? fmt::format("https://{}.{}", bucket, host)
                                               : fmt::format("https://{}/{}", host, bucket);
}

S3Bucket::S3Bucket(const std::string& bucket, S3Settings settings, PlaceOptions options)
    : settings_(std::move(settings)),
      url_(bucket_url(bucket, settings_)),
      options_(std::move(options)),
      connections_(std::make_unique<Connections>()) {
  settings_.validate();
  if (settings_.access_key.empty() && settings_.endpoint.empty())
    throw BadInput(
        "S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL for another "
        "server than Amazon's");
}

S3Bucket::~S3Bucket() = default;

S3Response S3Bucket::send(const S3Request& request) const {
  Handle handle = connections_->take();
  S3Response response;
  std::optional<double> first_failure;
  for (int tries = 1;; ++tries) {
    Exchange exchange(handle.get(), options_);
    const S3Settings latest = options_.renewed ? options_.renewed() : settings_;
    response =
        exchange.run(url_, request, latest.endpoint == settings_.endpoint ? latest : settings_);
    const int most_tries = tries_for(request, response);
    if (most_tries == 1) break;
    first_failure = first_failure.value_or(monotonic_seconds());
    if ((tries >= most_tries || exchange.has_given_up()) &&
        !(options_.outlasts &&
          options_.outlasts(Seconds(monotonic_seconds() - *first_failure), response.error)))
      break;
    // At random, so that machines which failed together do not return together.
    const double longest = kFirstPauseSeconds * (1 << std::min(tries, kMostDoublings));
    if (!pause_unless_stopped(options_.stop, Seconds(longest * random_bytes(1).front() / 255)))
      break;
  }
  connections_->give_back(std::move(handle));
  return response;
}

}  // namespace millrace::inline places
