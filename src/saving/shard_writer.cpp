// write_shard and shard_upload.hpp: from arrays to a shard.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>

#include "base/bit_sum.hpp"
#include "base/error.hpp"
#include "base/wrong_bits.hpp"
#include "saving/copy_file.hpp"
#include "saving/keeper.hpp"
#include "saving/shard_upload.hpp"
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
  static constexpr Index kBatchChunks = kChunksInFrame;

  void flush() {
    const Chunks chunks = chunks_at(Chunks(buffer_), 0, full_);
    seal_.apply(first_, chunks);
    checksum_ = add_to_digest(checksum_, chunks);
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

std::uint64_t pack(const Copy& copy, const Payload& payload, Chunker::Sink sink) {
  Chunker chunker(copy, std::move(sink));
  payload([&](ByteView bytes) { chunker.add(bytes); });
  return chunker.finish();
}

Payload payload_of(std::span<const NamedArray> arrays) {
  return [arrays](const std::function<void(ByteView)>& add) {
    for (const NamedArray& array : arrays) {
      const Box& box = array.view.box();
      if (box.empty()) continue;
      if (const double* profile = array.view.profile)
        add(bytes_of(std::span(profile + box.y.begin, box.y.size())));
      std::visit(
          [&](const auto& view) {
            for (Index j = box.y.begin; j < box.y.end; ++j)
              for (Index k = box.z.begin; k < box.z.end; ++k)
                add(bytes_of(std::span(view.line(j, k), box.x.size())));
          },
          array.view.fluctuation);
    }
  };
}

// Of doubles and floats alike, four bytes at a time.
BitSum<float> sum_of_words(ByteView bytes) {
  return bit_sum(reinterpret_cast<const float*>(bytes.data()), std::ssize(bytes) / 4);
}

ShardRecord describe(Rank rank, std::span<const NamedArray> arrays) {
  ShardRecord record{rank};
  std::vector<Piece> pieces;
  for (const NamedArray& array : arrays)
    record.bytes += pieces.emplace_back(Piece::of(array)).bytes();
  record.pieces = pieces;
  validate(record);
  return record;
}

}  // namespace

ShardRecord write_shard(const Path& folder, const ShardId& id, std::span<const NamedArray> arrays,
                        std::optional<std::uint64_t> expected) {
  return write_shard(folder, id.dataset, describe(id.rank, arrays), payload_of(arrays), expected,
                     WriteClass::save);
}

ShardRecord write_shard(const Path& folder, const DatasetId& dataset, ShardRecord record,
                        const Payload& payload, std::optional<std::uint64_t> expected,
                        WriteClass purpose) {
  const Copy copy = Copy::whole(dataset, record);
  const double start = monotonic_seconds();
  File file = create_shard_file(folder, copy, purpose);
  try {
    // A bit that flips between its copy and its seal would be sealed as sound.
    BitSum<float> copied = 0, sealed = 0;
    const Payload summed = [&](const auto& add) {
      payload([&](ByteView bytes) {
        copied += sum_of_words(bytes);
        add(bytes);
      });
    };
    record.checksum = pack(copy, summed, [&](Index first, ByteView chunks) {
      for (Index n = 0; n < chunk_count(chunks); ++n)
        sealed += sum_of_words(chunks_at(chunks, n).first(kPayloadBytes));
      file.write_at(kCopyHeaderBytes + first * kChunkBytes, chunks);
    });
    require_same_sum(sealed, copied, "a copy for a save");
    if (record.checksum != expected.value_or(record.checksum))
      fail<OtherContents>("{} came out with other bits than it had", dataset.text());
    file.write_at(0, Copy::whole(dataset, record).header());
  } catch (...) {
    ::unlink(file.path().c_str());
    throw;
  }
  if (copy.is_bulk())
    spdlog::info("{}: the solver copied {} MB in {:.2f} s", copy.name(), record.bytes / 1'000'000,
                 monotonic_seconds() - start);
  return record;
}

std::uint64_t shard_checksum(const ShardId& id, Index bytes, const Payload& payload) {
  return pack({id, bytes}, payload, [](Index, ByteView) {});
}

bool pass_on_shard(const Copy& whole, const Payload& payload,
                   const std::function<void(ByteView)>& add) {
  Index bytes = 0;
  const std::uint64_t sum = shard_checksum(whole.shard, whole.shard_bytes, [&](const auto& to_sum) {
    payload([&](ByteView run) {
      bytes += std::ssize(run);
      if (bytes > whole.shard_bytes) return;
      add(run);
      to_sum(run);
    });
  });
  return bytes == whole.shard_bytes && sum == whole.shard_checksum;
}

void send_shard(const Copy& copy, const Payload& payload, const NodeName& owner,
                const Directory& directory, const LinkKey& key, Seconds patience) {
  BlockingLink link = connect_to_keeper(owner, directory, key, patience, {});
  send(link, StorageRequest{StorageVerb::store, copy, {}, {}, owner});
  if (await_reply(link).outcome != StorageOutcome::ready) return;
  // The keeper cannot tell a payload that has changed, so it must not get the end of one.
  std::uint64_t sent = 0;
  pack(copy, payload, [&](Index first, ByteView chunks) {
    sent = add_to_digest(sent, chunks);
    if (first + chunk_count(chunks) == copy.chunks() && sent != copy.shard_checksum)
      fail("the data of {} changed while it was being sent", copy.name());
    link.send(chunks);
  });
  await_reply(link);
}

void protect_sent_shard(const DatasetId& dataset, const ShardRecord& record,
                        const Directory& directory, const ClusterKey& key) {
  BlockingLink link =
      connect_to_keeper(record.placement.owner, directory, key, kStoragePatience, {});
  send(link, StorageRequest{StorageVerb::protect,
                            Copy::whole(dataset, record),
                            {},
                            ProtectTask{dataset, record, {}, directory},
                            record.placement.owner});
  await_reply(link);
}

}  // namespace millrace::inline saving
