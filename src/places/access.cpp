#include "places/access.hpp"

#include <algorithm>
#include <cstdlib>
#include <regex>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/json.hpp"
#include "base/printable.hpp"

namespace millrace::inline places {
namespace {

constexpr std::string_view kScheme = "s3://";
constexpr std::size_t kLongestAddress = 700;  // an S3 key has at most 1,024 bytes
constexpr std::size_t kLongestSetting = 8192;

std::string first_variable(std::initializer_list<const char*> names) {
  for (const char* const name : names)
    if (const char* const value = std::getenv(name); value != nullptr && *value != '\0')
      return value;
  return "";
}

bool matches(const std::string& text, const char* pattern) {
  return text.size() <= kLongestAddress && std::regex_match(text, std::regex(pattern));
}

std::string without_final_slashes(std::string text) {
  while (text.size() > 1 && text.ends_with('/')) text.pop_back();
  return text;
}

}  // namespace

MILLRACE_JSON(S3Settings, access_key, secret_key, session_token, region, endpoint)

S3Settings S3Settings::from_environment() {
  return {first_variable({"AWS_ACCESS_KEY_ID"}), first_variable({"AWS_SECRET_ACCESS_KEY"}),
          first_variable({"AWS_SESSION_TOKEN"}),
          first_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}),
          without_final_slashes(first_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}))};
}

S3Settings S3Settings::filled_from(const S3Settings& other) const {
  S3Settings filled = access_key.empty() ? other : *this;
  filled.region = region.empty() ? other.region : region;
  filled.endpoint = endpoint.empty() ? other.endpoint : endpoint;
  return filled;
}

void S3Settings::validate() const {
  const auto require_word = [](const char* name, const std::string& value) {
    if (value.size() > kLongestSetting ||
        !std::ranges::all_of(value, [](char each) { return each > ' ' && each <= '~'; }))
      fail<BadInput>("{} is too long, or has a space or another character that no key has", name);
  };
  require_word("AWS_ACCESS_KEY_ID", access_key);
  require_word("AWS_SECRET_ACCESS_KEY", secret_key);
  require_word("AWS_SESSION_TOKEN", session_token);
  if (access_key.empty() != secret_key.empty())
    throw BadInput("set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither");
  if (!matches(region, R"([\w-]*)")) throw BadInput("AWS_REGION must be a name such as eu-north-1");
  if (!endpoint.empty() && !matches(endpoint, R"(https?://[\w.:\[\]-]+(/[\w./-]*)?)"))
    throw BadInput("AWS_ENDPOINT_URL must be like https://HOST:PORT, with no user or password");
}

PlaceAccess PlaceAccess::inside(std::string_view folder) const {
  return {fmt::format("{}/{}", address, folder), s3};
}

bool is_in_s3(std::string_view address) { return address.starts_with(kScheme); }

// No message repeats `given`, which may be a URL with a password.
std::string place_address(std::string_view given) {
  std::string text = without_final_slashes(std::string(given));
  if (text.empty() || text.size() > kLongestAddress || printable(text) != text)
    fail<BadInput>("a place has 1 to {} bytes, and no control characters", kLongestAddress);
  if (!is_in_s3(given)) {
    if (matches(text, "[A-Za-z][A-Za-z0-9+.-]*:/.*"))
      throw BadInput("a place is a folder or s3://BUCKET/PREFIX, and no other kind of URL");
    return without_final_slashes(std::filesystem::absolute(text).lexically_normal());
  }
  if (!matches(text, R"(s3://\w[\w.-]*(/(?!\.\.?(/|$))[^/]+)*)"))
    throw BadInput(
        "write a place in S3 as s3://BUCKET/PREFIX, with no empty, \".\" or \"..\" part; the "
        "server goes in AWS_ENDPOINT_URL, and the keys in AWS_ACCESS_KEY_ID and "
        "AWS_SECRET_ACCESS_KEY");
  return text;
}

bool is_entry_of(std::string_view address, std::string_view parent) {
  const std::size_t slash = address.rfind('/');
  if (slash == std::string_view::npos || address.substr(0, slash) != parent) return false;
  return address.find_first_not_of('.', slash + 1) != std::string_view::npos;
}

}  // namespace millrace::inline places
