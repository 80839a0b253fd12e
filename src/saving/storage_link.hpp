// What passes over a link to a Keeper. Requests and replies are CBOR maps, whose `sum` is the
// checksum of the rest. Data frames are whole chunks.
//
//   read      reply `ready`, then the chunks of the runs.
//   store     reply `done` if a sound copy is there. Else `ready`; the caller sends every chunk;
//             then `done` once they are durable. Or `busy`, which ends the link, if the keeper is
//             taking as many copies as it can.
//   protect   reply `done` once the task has succeeded.
//   deliver   reply at once: `ready` while it is under way, and then `done` with a digest.
//   rekey     reply `done` once node.key has that ring, or a later one. It names no copy.
//
// Any reply may be `failed` instead. Any number of `working` replies may come first, to show life.
// `ready`, `busy` and `failed` tell of any damage that the keeper has found.
// A client's link is encrypted, and carries only the requests that its right allows (rights.hpp).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "messages/link.hpp"
#include "saving/copy.hpp"
#include "saving/keeper.hpp"
#include "saving/kept/delivery.hpp"

namespace millrace::inline saving::storage {

// For progress from a peer. Well above the pauses that a healthy machine can have.
inline constexpr Seconds kStoragePatience{20};

inline constexpr Index kChunksInFrame = 16;
// Of any frame that a client may send.
inline constexpr Index kLargestClientFrame = kChunksInFrame * kChunkBytes;

enum class StorageVerb { read, store, protect, deliver, rekey };

struct StorageRequest {
  StorageVerb verb = StorageVerb::read;
  Copy copy;
  std::vector<Range> runs;  // of chunks, to read
  std::optional<ProtectTask> task;
  NodeName addressee;  // any other keeper refuses it

  // For `store`.
  bool is_committed = false;    // its name is durable already, so a read-only disk can vouch for it
  bool only_checks = false;     // the reply is `failed` in place of `ready`
  bool is_known_bad = false;    // it has just been found bad, so the keeper does not check it
  bool can_call_again = false;  // so the reply may be `busy`

  std::optional<Delivery> delivery;
  std::optional<KeyRing> ring;
  WriteClass purpose = WriteClass::other;  // for `store`; a client has no say
};

enum class StorageOutcome { working, ready, busy, done, failed };

struct StorageReply {
  StorageOutcome outcome = StorageOutcome::failed;
  std::string error;
  std::string damage;            // what was wrong with the copy that the keeper had
  bool missing = false;          // it had none
  std::vector<NodeName> failed;  // the nodes on which a task could not store its copies

  // For `store`.
  bool lists_sums = false;              // true of the copy that it has, or that it is `ready` for
  std::optional<std::uint64_t> digest;  // of the sound copy that it has
  bool is_full = false;                 // it has no room for a copy of that purpose
};

// The keeper answered `failed`.
struct StorageRefusal : std::runtime_error {
  explicit StorageRefusal(const StorageReply& given)
      : std::runtime_error(given.error), reply(given) {}
  StorageReply reply;
};

// Throws LinkError, also for a node that is not in the directory.
BlockingLink connect_to_keeper(const NodeName& node, const Directory& directory, const LinkKey& key,
                               Seconds patience, const std::stop_token& stop);

// Marks its packets as bulk traffic, for networks that put such traffic last.
void lower_link_priority(const BlockingLink& link);

void send(BlockingLink& link, const StorageRequest& request);
void send(BlockingLink& link, const StorageReply& reply);

// Throws on a request that is malformed or outside the format's limits.
StorageRequest parse_storage_request(ByteView frame);

// The next reply other than `working`. Throws StorageRefusal for `failed`.
StorageReply await_reply(BlockingLink& link);

// The next data frame, which must hold 1 to `most` chunks.
void receive_chunks(BlockingLink& link, Index most, Bytes& frame);

}  // namespace millrace::inline saving::storage
