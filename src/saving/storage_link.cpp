#include "saving/storage_link.hpp"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/json.hpp"

namespace millrace::inline saving::storage {

MILLRACE_JSON_ENUM(StorageVerb, {StorageVerb::read, "read"}, {StorageVerb::store, "store"},
                   {StorageVerb::protect, "protect"}, {StorageVerb::deliver, "deliver"},
                   {StorageVerb::rekey, "rekey"})
MILLRACE_JSON(StorageRequest, verb, copy, runs, task, addressee, is_committed, only_checks,
              is_known_bad, can_call_again, ring, delivery, purpose)
MILLRACE_JSON_ENUM(StorageOutcome, {StorageOutcome::working, "working"},
                   {StorageOutcome::ready, "ready"}, {StorageOutcome::busy, "busy"},
                   {StorageOutcome::done, "done"}, {StorageOutcome::failed, "failed"})
MILLRACE_JSON(StorageReply, outcome, error, damage, missing, failed, lists_sums, digest, is_full)

namespace {

constexpr const char* kSum = "sum";

Bytes sealed(Json message) {
  const std::uint64_t sum = checksum(Json::to_cbor(message));
  message[kSum] = sum;
  return Json::to_cbor(message);
}

Json unsealed(ByteView frame) {
  Json message = parse_cbor(frame);
  const Json sum = message[kSum];
  message.erase(kSum);
  if (sum == checksum(Json::to_cbor(message))) return message;
  spdlog::warn("a storage message was damaged on its way");
  fail("a message was damaged on its way");
}

}  // namespace

BlockingLink connect_to_keeper(const NodeName& node, const Directory& directory, const LinkKey& key,
                               Seconds patience, const std::stop_token& stop) {
  const auto found = directory.find(node);
  if (found == directory.end()) throw LinkError("it is down");
  BlockingLink link = BlockingLink::connect(found->second, key, patience, stop);
  // A caller closes only once it has its answer or has given up. So a reset loses nothing, and
  // unlike an orderly close it neither sends stale chunks nor holds the port for a minute.
  const linger reset{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(link.descriptor(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  return link;
}

void lower_link_priority(const BlockingLink& link) {
  const int service = IPTOS_THROUGHPUT;
  ::setsockopt(link.descriptor(), IPPROTO_IP, IP_TOS, &service, sizeof service);
}

void send(BlockingLink& link, const StorageRequest& request) { link.send(sealed(request)); }
void send(BlockingLink& link, const StorageReply& reply) { link.send(sealed(reply)); }

StorageRequest parse_storage_request(ByteView frame) {
  auto request = unsealed(frame).get<StorageRequest>();
  if (request.verb == StorageVerb::rekey) return request;
  request.copy.validate();
  Index end = 0;
  for (const Range& run : request.runs) {
    if (run.begin < end || run.empty() || run.end > request.copy.chunks())
      fail("{} has no chunks {} to {} after {}", request.copy.name(), run.begin, run.end, end);
    end = run.end;
  }
  if (request.verb == StorageVerb::protect && !request.task) fail("there is no task to protect");
  return request;
}

StorageReply await_reply(BlockingLink& link) {
  for (Bytes frame;;) {
    link.receive(frame);
    auto reply = unsealed(frame).get<StorageReply>();
    if (reply.outcome == StorageOutcome::failed) throw StorageRefusal(reply);
    if (reply.outcome != StorageOutcome::working) return reply;
  }
}

void receive_chunks(BlockingLink& link, Index most, Bytes& frame) {
  link.receive(frame, link.identity() != nullptr ? kLargestClientFrame : kLargestFrame);
  if (frame.empty() || frame.size() % kChunkBytes != 0 || chunk_count(frame) > most)
    fail<LinkError>("it sent {} bytes in place of up to {} chunks", frame.size(), most);
}

}  // namespace millrace::inline saving::storage
