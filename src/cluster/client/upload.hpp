// Sending data to a cluster in slabs, each of which becomes a shard.
#pragma once

#include "cluster/client/transfer.hpp"
#include "grid/view.hpp"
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

// Sends u, v, w and the arrays named in `scalars`, and gives the upload's id. It goes on from an
// interrupted upload with the same `fingerprint`, if what that has sent is still the same.
std::string upload_velocity(const Client& client, const Grid& grid, ArraySource& velocity,
                            std::uint64_t fingerprint,
                            const std::vector<std::string>& scalars = {});

}  // namespace millrace::inline client
