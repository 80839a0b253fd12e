// How damage inside etcd's database is found, which etcd itself does not notice.
//
// Every value but the head ends with a *seal*: a checksum of the rest of it and of its key. The
// head holds a *digest* of all the keys and their seals, which shows an entry that is missing or
// stale.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/coordinator/store/etcd_client.hpp"

namespace millrace::coordinator {

// A lone coordinator has nobody to mend its entries from, so it keeps each again under this prefix.
inline const std::string kSpares = "spare/";
// The leader's own records and small files, which had checksums before there were seals.
inline const std::string kRecords = "record/";
inline const std::string kInlineFiles = "inline/";

std::string sealed(std::string_view key, std::string_view value);
// Nothing if it is damaged.
std::optional<std::string_view> unsealed(std::string_view key, std::string_view stored);
// The digest is the sum of these.
std::uint64_t share_of_digest(std::string_view key, std::string_view stored);
std::uint64_t digest_of(const Values& entries);

// An entry from a store whose seals are still to be written, with its seal. If it is known to be
// damaged, the seal is wrong.
std::string with_seal(const std::string& key, std::string stored);

// The best that can be made of several copies of the store.
struct Recovered {
  Values sound;             // with their seals
  Values lost;              // the same, but damaged in every copy
  bool is_complete = true;  // otherwise something else is lost too, and nothing says what
};

// The copies come without the head, and the most trusted first. Without a digest, they vote.
Recovered recover(const std::vector<Values>& copies, std::optional<std::uint64_t> digest);

}  // namespace millrace::coordinator
