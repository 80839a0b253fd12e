#include "cluster/protocol/https_connection.hpp"

#include <curl/curl.h>

#include <cmath>

#include "base/error.hpp"

namespace millrace::inline protocol {
namespace {

constexpr long kReceiveBytes = 128 << 10;

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

HeaderList headers_of(const HttpsConnection::Request& request) {
  std::vector<std::string> lines = request.headers;
  lines.emplace_back("Expect:");  // which would cost a round trip
  if (!request.token.empty()) lines.push_back("Authorization: Bearer " + request.token);
  HeaderList list(nullptr, curl_slist_free_all);
  for (const std::string& line : lines) list.reset(curl_slist_append(list.release(), line.c_str()));
  return list;
}

}  // namespace

class HttpsConnection::Transfer {
 public:
  Transfer(const Address& address, const Credentials& credentials)
      : origin_("https://" + address.text()) {
    static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
    multi_.reset(curl_multi_init());
    easy_.reset(curl_easy_init());
    if (started != CURLE_OK || !multi_ || !easy_) fail("libcurl cannot start");
    set(CURLOPT_CAINFO, credentials.authority.c_str());
    set(CURLOPT_CAPATH, nullptr);
    if (!credentials.certificate.empty()) {
      set(CURLOPT_SSLCERT, credentials.certificate.c_str());
      set(CURLOPT_SSLKEY, credentials.private_key.c_str());
    }
    set(CURLOPT_SSL_SESSIONID_CACHE, 0L);
    set(CURLOPT_PROXY, "");  // whatever the environment says
    set(CURLOPT_IPRESOLVE, CURL_IPRESOLVE_V4);
    set(CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
    set(CURLOPT_PATH_AS_IS, 1L);
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_BUFFERSIZE, kReceiveBytes);
    set(CURLOPT_WRITEFUNCTION, &Transfer::on_data);
    set(CURLOPT_WRITEDATA, this);
    set(CURLOPT_PREREQFUNCTION, &Transfer::on_ready);
    set(CURLOPT_PREREQDATA, this);
  }

  Answer send(const Request& request) {
    const HeaderList headers = headers_of(request);
    set(CURLOPT_URL, (origin_ + request.path).c_str());
    set(CURLOPT_HTTPHEADER, headers.get());
    set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    if (request.method == "GET") set(CURLOPT_HTTPGET, 1L);
    is_sent_ = false;
    curl_multi_add_handle(multi_.get(), easy_.get());
    const CURLcode outcome = run(request);
    curl_multi_remove_handle(multi_.get(), easy_.get());
    std::string body = std::exchange(body_, {});
    if (outcome != CURLE_OK) return {failure_of(outcome)};
    const char* const type = get<char*>(CURLINFO_CONTENT_TYPE);
    return {Failure::none, static_cast<int>(get<long>(CURLINFO_RESPONSE_CODE)), std::move(body),
            type != nullptr ? type : ""};
  }

 private:
  template <class Value>
  void set(CURLoption option, Value value) {
    if (const CURLcode code = curl_easy_setopt(easy_.get(), option, value); code != CURLE_OK)
      fail("libcurl refuses an option: {}", curl_easy_strerror(code));
  }

  template <class Value>
  Value get(CURLINFO what) const {
    Value value{};
    curl_easy_getinfo(easy_.get(), what, &value);
    return value;
  }

  // libcurl's own limit on a stall counts whole seconds, over a window of several.
  CURLcode run(const Request& request) {
    curl_off_t moved = -1;
    for (double deadline = monotonic_seconds() + request.handshake_patience.count();;) {
      int count = 0;
      if (curl_multi_perform(multi_.get(), &count) != CURLM_OK) return CURLE_FAILED_INIT;
      if (const CURLMsg* const done = curl_multi_info_read(multi_.get(), &count))
        return done->data.result;
      const double now = monotonic_seconds();
      const curl_off_t bytes = get<curl_off_t>(CURLINFO_SIZE_UPLOAD_T) + std::ssize(body_);
      if (is_sent_ && std::exchange(moved, bytes) != bytes)
        deadline = now + request.patience.count();
      if (now >= deadline) return CURLE_OPERATION_TIMEDOUT;
      curl_multi_poll(multi_.get(), nullptr, 0,
                      static_cast<int>(std::ceil(1000 * std::min(deadline - now, 1.0))), nullptr);
    }
  }

  Failure failure_of(CURLcode outcome) const {
    if (is_sent_) return Failure::no_answer;
    if (outcome == CURLE_PEER_FAILED_VERIFICATION) return Failure::untrusted;
    if (outcome == CURLE_SSL_CACERT_BADFILE) return Failure::no_authority;
    return outcome == CURLE_COULDNT_CONNECT || outcome == CURLE_COULDNT_RESOLVE_HOST
               ? Failure::no_connection
               : Failure::no_handshake;
  }

  // libcurl would send a request again if a kept connection closes without an answer.
  static int on_ready(void* self, char* /*peer*/, char* /*own*/, int /*peer_port*/, int /*port*/) {
    return std::exchange(static_cast<Transfer*>(self)->is_sent_, true) ? CURL_PREREQFUNC_ABORT
                                                                       : CURL_PREREQFUNC_OK;
  }

  static std::size_t on_data(char* data, std::size_t /*one*/, std::size_t size, void* self) try {
    static_cast<Transfer*>(self)->body_.append(data, size);
    return size;
  } catch (const std::bad_alloc&) {
    return 0;
  }

  std::string origin_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{nullptr, curl_multi_cleanup};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy_{nullptr, curl_easy_cleanup};
  bool is_sent_ = false;
  std::string body_;
};

HttpsConnection::HttpsConnection(const Address& address, const Credentials& credentials)
    : transfer_(std::make_unique<Transfer>(address, credentials)) {}

HttpsConnection::~HttpsConnection() = default;

HttpsConnection::Answer HttpsConnection::send(const Request& request) {
  return transfer_->send(request);
}

}  // namespace millrace::inline protocol
