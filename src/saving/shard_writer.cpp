// write_shard and upload_shard: from arrays in memory to a shard.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>

#include "base/error.hpp"
#include "saving/copy_file.hpp"
#include "saving/keeper.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving {
namespace {

using namespace storage;

// Cuts a stream of bytes into sealed chunks, in a buffer that stays in the processor's cache.
class Chunker {
 public:
  using Sink = std::function<void(Index first, ByteView chunks)>;

  Chunker(const Copy& copy, Sink sink)
      : seal_(copy),
        sink_(std::move(sink)),
        buffer_(std::min(kBatchChunks, copy.chunks()) * kChunkBytes) {}

  void add(ByteView bytes) {
    while (!bytes.empty()) {
      const Index count = std::min(std::ssize(bytes), kPayloadBytes - used_);
      std::memcpy(&buffer_[full_ * kChunkBytes + used_], bytes.data(), count);
      bytes = bytes.subspan(count);
      used_ += count;
      if (used_ < kPayloadBytes) continue;
      used_ = 0;
      if (++full_ == kBatchChunks) flush();
    }
  }

  // Returns the shard's checksum.
  std::uint64_t finish() {
    if (used_ > 0) add(Bytes(kPayloadBytes - used_));
    if (full_ > 0) flush();
    return checksum_;
  }

 private:
  static constexpr Index kBatchChunks = 16;

  void flush() {
    const Chunks chunks = chunks_at(Chunks(buffer_), 0, full_);
    seal_.apply(first_, chunks);
    checksum_ = add_to_shard_checksum(checksum_, chunks);
    sink_(first_, chunks);
    first_ += std::exchange(full_, 0);
  }

  Seal seal_;
  Sink sink_;
  Bytes buffer_;
  Index first_ = 0;  // the number of the buffer's first chunk
  Index full_ = 0;   // chunks in the buffer
  Index used_ = 0;   // bytes in the next
  std::uint64_t checksum_ = 0;
};

std::uint64_t pack(const Copy& copy, std::span<const NamedArray> arrays, Chunker::Sink sink) {
  Chunker chunker(copy, std::move(sink));
  for (const NamedArray& array : arrays) {
    const Box& box = array.view.box;
    if (box.empty()) continue;
    for (Index j = box.y.begin; j < box.y.end; ++j)
      for (Index k = box.z.begin; k < box.z.end; ++k)
        chunker.add(bytes_of(std::span(array.view.line(j, k), box.x.size())));
  }
  return chunker.finish();
}

ShardRecord describe(Rank rank, std::span<const NamedArray> arrays) {
  ShardRecord record{rank};
  for (const NamedArray& array : arrays) {
    record.pieces.push_back({array.name, array.view.box});
    record.bytes += array.view.box.size() * Index{sizeof(double)};
  }
  validate(record);
  return record;
}

}  // namespace

ShardRecord write_shard(const Path& folder, const ShardId& id, std::span<const NamedArray> arrays) {
  ShardRecord record = describe(id.rank, arrays);
  const Copy copy = Copy::whole(id.dataset, record);
  const double start = monotonic_seconds();
  File file = create_shard_file(folder, copy);
  try {
    record.checksum = pack(copy, arrays, [&](Index first, ByteView chunks) {
      file.write_at(kCopyHeaderBytes + first * kChunkBytes, chunks);
    });
    file.write_at(0, Copy::whole(id.dataset, record).header());
  } catch (...) {
    ::unlink(file.path().c_str());
    throw;
  }
  if (copy.is_bulk())
    spdlog::info("{}: the solver copied {} MB in {:.2f} s", copy.name(), record.bytes / 1'000'000,
                 monotonic_seconds() - start);
  return record;
}

ShardRecord upload_shard(const ShardId& id, std::span<const NamedArray> arrays,
                         const Placement& placement, const Directory& directory,
                         const ClusterKey& key) {
  ShardRecord record = describe(id.rank, arrays);
  record.placement = placement;
  record.checksum = pack(Copy::whole(id.dataset, record), arrays, [](Index, ByteView) {});
  const Copy copy = Copy::whole(id.dataset, record);
  try {
    BlockingLink link = connect_to_keeper(placement.owner, directory, key, kStoragePatience, {});
    send(link, StorageRequest{StorageVerb::store, copy});
    if (await_reply(link).outcome == StorageOutcome::ready) {
      pack(copy, arrays, [&](Index, ByteView chunks) { link.send(chunks); });
      await_reply(link);
    }
    ProtectTask task{id.dataset, record};
    for (const NodeName& holder : placement.holders)
      if (directory.contains(holder)) task.directory.emplace(holder, directory.at(holder));
    send(link, StorageRequest{StorageVerb::protect, copy, {}, task});
    await_reply(link);
  } catch (const std::runtime_error& error) {
    fail("cannot store the upload on {}: {}", placement.owner, error.what());
  }
  return record;
}

}  // namespace millrace::inline saving
