#include "places/s3_place.hpp"

#include "places/parts.hpp"
#include "places/s3_bucket.hpp"
#include "places/s3_xml.hpp"

namespace millrace::inline places {
namespace {

constexpr std::size_t kBucketBegins = std::string_view("s3://").size();
constexpr int kMostUploads = 3;

std::string_view advice_for(const S3Response& response) {
  if (response.error == "ExpiredToken") return "; AWS_SESSION_TOKEN has expired";
  if (response.error == "RequestTimeTooSkewed") return "; set this machine's clock";
  if (response.status == 301 || response.error == "AuthorizationHeaderMalformed")
    return "; set AWS_REGION to the bucket's region";
  return response.status == 403 ? "; access is denied, so check the keys and their rights" : "";
}

// The server has dropped an upload in parts, or has completed it without that answer arriving.
struct UploadGone : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class S3Place final : public Place {
 public:
  S3Place(const PlaceAccess& access, const PlaceOptions& options)
      : address_(access.address + "/"),
        prefix_(address_.substr(address_.find('/', kBucketBegins) + 1)),
        bucket_(address_.substr(kBucketBegins, address_.find('/', kBucketBegins) - kBucketBegins),
                access.s3, options) {}

  void create() const override {}

  void write(const std::string& name, Index bytes, const Payload& contents) const override {
    if (bytes <= s3_part_bytes(bytes))
      return for_each_part(contents, bytes, s3_part_bytes(bytes), [&](const Bytes& whole) {
        require_receipt(name, whole, bucket_.send({"PUT", prefix_ + name, {}, whole}));
      });
    for (int uploads = 1;; ++uploads) {
      try {
        return upload_in_parts(name, bytes, contents);
      } catch (const UploadGone&) {
        if (uploads == kMostUploads) throw;
      }
    }
  }

  Bytes read(const std::string& name, Index offset, Index bytes) const override {
    S3Response response = bucket_.send(
        {.key = prefix_ + name, .range = fmt::format("{}-{}", offset, offset + bytes - 1)});
    if (response.status == 416) return {};  // the file ends before `offset`
    if (!response.error.empty()) refuse_read(name, response);
    if (response.status == 200 && offset > 0)
      fail("cannot read {}{}: the server ignores ranges", address_, name);
    return std::move(response.body);
  }

  FileSizes list() const override { return list_from(""); }

  void remove(const std::string& name) const override {
    const S3Response response = bucket_.send({"DELETE", prefix_ + name});
    if (response.error != "NoSuchKey") require_success("remove", name, response);
  }

 private:
  // S3's receipt is an ETag and no body. Any web server may say 200, and a proxy may drop the ETag.
  void require_receipt(const std::string& name, ByteView sent, const S3Response& response) const {
    require_success("write", name, response);
    if (response.status == 200 && !response.etag.empty() && response.body.empty()) return;
    if (!std::ranges::equal(read_whole(name), sent))
      fail("cannot write {}{}: {}", address_, name, kNotS3);
  }

  // A listing tells a fault of one object from one of the server or the keys. And S3 admits that a
  // key is missing only to those who may list the whole bucket.
  [[noreturn]] void refuse_read(const std::string& name, const S3Response& response) const {
    const std::string why = complaint("read", name, response);
    bool is_missing = response.error == "NoSuchKey";
    try {
      if (!is_missing) is_missing = !list_from(name).contains(name) && response.status == 403;
    } catch (const std::runtime_error&) {
      throw std::runtime_error(why);
    }
    if (is_missing) fail<NoSuchFile>("{}{} is missing", address_, name);
    throw UnreadableFile(why);
  }

  // The files whose names begin so.
  FileSizes list_from(const std::string& start) const {
    FileSizes files;
    for (S3Request request{.query = {{"list-type", "2"}, {"prefix", prefix_ + start}},
                   .result = "ListBucketResult"};
         ;) {
      const XmlTree answer = parse_xml(require("list", start, request).body);
      const XmlTree& page = answer.get_child(request.result);
      for (const auto& [tag, entry] : page)
        if (const std::string key = entry.get("Key", "");
            tag == "Contents" && key.starts_with(prefix_) && !key.ends_with('/'))
          files[key.substr(prefix_.size())] = entry.get<Index>("Size");
      if (!page.get("IsTruncated", false)) return files;
      request.query["continuation-token"] = page.get<std::string>("NextContinuationToken");
    }
  }

  void upload_in_parts(const std::string& name, Index bytes, const Payload& contents) const {
    const S3Response begun = require("write", name,
                                     {.method = "POST",
                                      .key = prefix_ + name,
                                      .query = {{"uploads", ""}},
                                      .body = ByteView(),
                                      .result = "InitiateMultipartUploadResult.UploadId"});
    const auto upload =
        parse_xml(begun.body).get<std::string>("InitiateMultipartUploadResult.UploadId");
    try {
      write_parts(name, upload, bytes, contents);
    } catch (...) {
      bucket_.send({"DELETE", prefix_ + name, {{"uploadId", upload}}});
      throw;
    }
  }

  void write_parts(const std::string& name, const std::string& upload, Index bytes,
                   const Payload& contents) const {
    XmlTree list;
    Index parts = 0;
    for_each_part(contents, bytes, s3_part_bytes(bytes), [&](const Bytes& part) {
      const std::string number = std::to_string(++parts);
      const S3Response stored =
          require("write", name,
                  {"PUT", prefix_ + name, {{"partNumber", number}, {"uploadId", upload}}, part});
      XmlTree& entry = list.add_child("CompleteMultipartUpload.Part", {});
      entry.put("PartNumber", number);
      entry.put("ETag", stored.etag);
    });
    std::ostringstream text;
    boost::property_tree::write_xml(text, list);
    require("write", name,
            {.method = "POST",
             .key = prefix_ + name,
             .query = {{"uploadId", upload}},
             .body = bytes_of(text.view()),
             .result = "CompleteMultipartUploadResult",
             .ends_an_upload = true});
  }

  S3Response require(const char* verb, const std::string& name, const S3Request& request) const {
    S3Response response = bucket_.send(request);
    if (response.error == "NoSuchUpload" || (request.ends_an_upload && response.status == 409))
      throw UploadGone(complaint(verb, name, response));
    require_success(verb, name, response);
    return response;
  }

  void require_success(const char* verb, const std::string& name,
                       const S3Response& response) const {
    if (!response.error.empty()) throw std::runtime_error(complaint(verb, name, response));
  }

  std::string complaint(const char* verb, const std::string& name,
                        const S3Response& response) const {
    return fmt::format("cannot {} {}{}: {}{}", verb, address_, name, response.error,
                       advice_for(response));
  }

  std::string address_;  // with a final slash
  std::string prefix_;   // of every key; empty, or with a final slash
  S3Bucket bucket_;
};

}  // namespace

std::unique_ptr<Place> open_s3_place(const PlaceAccess& access, const PlaceOptions& options) {
  return std::make_unique<S3Place>(access, options);
}

Index s3_part_bytes(Index file_bytes) {
  constexpr Index kUsualBytes = 8 << 20, kMostParts = 10'000;
  return std::max(kUsualBytes, ceil_div(file_bytes, kMostParts));
}

}  // namespace millrace::inline places
