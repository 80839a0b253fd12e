// A *place* is a folder, or a prefix in an S3 bucket. This is what it takes to reach one.
#pragma once

#include <string>
#include <string_view>

#include "base/json_fwd.hpp"

namespace millrace::inline places {

// An empty member is not set. Nothing may print the keys or the token.
struct S3Settings {
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  std::string region;
  std::string endpoint;  // a URL; without one, Amazon's for the region

  static S3Settings from_environment();
  // The keys and the token are taken together or not at all.
  S3Settings filled_from(const S3Settings& other) const;
  // Throws BadInput, which names the variable and not its value.
  void validate() const;
};

struct PlaceAccess {
  std::string address;  // as `place_address` gives it
  S3Settings s3;

  PlaceAccess inside(std::string_view folder) const;
};

bool is_in_s3(std::string_view address);

// An absolute path, or s3://bucket/prefix, with no final slash. Throws BadInput.
std::string place_address(std::string_view given);

// Whether `address` names an entry of the place `parent`, and none further down.
bool is_entry_of(std::string_view address, std::string_view parent);

MILLRACE_HAS_JSON(S3Settings);

}  // namespace millrace::inline places
