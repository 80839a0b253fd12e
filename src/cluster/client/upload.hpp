// Sending data to a cluster in slabs, each of which becomes a shard.
#pragma once

#include <set>

#include "cluster/client/transfer.hpp"
#include "files/import/start_field.hpp"
#include "files/part.hpp"
#include "saving/shard_upload.hpp"

namespace millrace::inline client {

struct Slab {
  Index number;
  Index bytes;
};

// Sends each slab straight to its worker, or else through a coordinator, and returns once all are
// protected. They are opened in order, on several threads, and only a few payloads live at once.
// Throws NotFound if the leader does not know the upload.
void send_slabs(Transfer& transfer, const std::string& upload, std::span<const Slab> slabs,
                const std::function<Payload(Index number)>& open);

struct UploadOptions {
  // Tells this field from others. All the parts give the same.
  std::uint64_t fingerprint = 0;
  std::optional<Part> part;
  // The part that has the first slab calls it before sending any. The other parts' slabs are kept
  // however long that takes.
  std::function<void()> check = [] {};
  // Makes the field forget all that it has read. Each slab is read before and after this, and is
  // sent only if both readings agree.
  std::function<void()> open_again = [] {};
};

struct Uploaded {
  std::string id;
  std::set<Index> missing_parts;
};

// It goes on from an interrupted upload with the same fingerprint, if what that has sent is still
// the same.
Uploaded upload_field(const Client& client, const StartField& field, const UploadOptions& options);

[[noreturn]] void refuse_two_readings(std::string_view what = "the start");

}  // namespace millrace::inline client
