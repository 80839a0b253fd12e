// Also the write_shard of keeper.hpp, and shard_upload.hpp.
#include "saving/shard_writer.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>

#include "base/bit_sum.hpp"
#include "base/error.hpp"
#include "base/wrong_bits.hpp"
#include "saving/coded_shard.hpp"
#include "saving/copy_file.hpp"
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
      add(bytes_of(stored_profile(array.view)));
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
  std::vector<Piece> pieces;
  std::ranges::transform(arrays, std::back_inserter(pieces), Piece::of);
  ShardRecord record{rank, pieces};
  record.bytes = plain_bytes(record);
  validate(record);
  return record;
}

// A little more than turbulence takes.
Index expected_coded_bytes(const ShardRecord& record) {
  Index bytes = 0;
  for (const Piece& piece : record.pieces) bytes += piece.bytes() * (piece.form.is_float ? 9 : 13);
  return bytes / 16;
}

// A shard's file while it is written. Unless it is kept, it leaves nothing behind.
class ShardFile {
 public:
  // With room for `first_bytes` of payload. Only a save's may need more.
  ShardFile(const Path& folder, const ShardId& id, Index first_bytes, WriteClass purpose)
      : folder_(folder), room_{id, first_bytes}, file_(create_shard_file(folder, room_, purpose)) {}
  ShardFile(const ShardFile&) = delete;
  ShardFile& operator=(const ShardFile&) = delete;
  ~ShardFile() {
    if (!is_kept_) ::unlink(file_.path().c_str());
  }

  // Gives `record` the size and checksum of the payload. False if that would be over `most_bytes`.
  bool write(const Payload& payload, Index most_bytes, ShardRecord& record) {
    // A bit that flips between its copy and its seal would be sealed as sound.
    BitSum<float> copied = 0, sealed = 0;
    Index bytes = 0;
    const Payload summed = [&](const auto& add) {
      payload([&](ByteView run) {
        bytes += std::ssize(run);
        if (bytes > most_bytes) return;
        if (bytes > room_.shard_bytes) resize(std::min(bytes + most_bytes / kSteps, most_bytes));
        copied += sum_of_words(run);
        add(run);
      });
    };
    record.checksum = pack({room_.shard, most_bytes}, summed, [&](Index first, ByteView chunks) {
      for (Index n = 0; n < chunk_count(chunks); ++n)
        sealed += sum_of_words(chunks_at(chunks, n).first(kPayloadBytes));
      file_.write_at(kCopyHeaderBytes + first * kChunkBytes, chunks);
    });
    require_same_sum(sealed, copied, "a copy for a save");
    if (bytes > most_bytes) return false;
    record.bytes = bytes;
    if (bytes != room_.shard_bytes) resize(bytes);
    file_.write_at(0, copy_of(record).header());
    return true;
  }

  void verify_code_of(const ShardRecord& record) const {
    verify_code(CopyReader(file_.path(), copy_of(record)), record, [] {});
  }

  // Throws OtherContents unless it has the checksum that is `expected`.
  ShardRecord keep(ShardRecord record, std::optional<std::uint64_t> expected) {
    if (record.checksum != expected.value_or(record.checksum))
      fail<OtherContents>("{} came out with other bits than it had", room_.shard.dataset.text());
    is_kept_ = true;
    if (room_.is_bulk())
      spdlog::info("{}: the solver copied {} MB in {:.2f} s, as {} MB", room_.name(),
                   plain_bytes(record) / 1'000'000, monotonic_seconds() - start_,
                   record.bytes / 1'000'000);
    return record;
  }

 private:
  static constexpr Index kSteps = 16;  // in which it could grow from nothing

  Copy copy_of(const ShardRecord& record) const { return Copy::whole(room_.shard.dataset, record); }

  void resize(Index bytes) {
    room_.shard_bytes = bytes;
    resize_for_save(folder_, file_, room_);
  }

  const double start_ = monotonic_seconds();
  const Path& folder_;
  Copy room_;  // the largest that the file can hold
  File file_;
  bool is_kept_ = false;
};

}  // namespace

ShardRecord write_shard(const Path& folder, const ShardId& id, std::span<const NamedArray> arrays,
                        std::optional<std::uint64_t> expected) {
  ThreadPool alone(1);
  return write_shard(folder, id, arrays, expected, alone);
}

// Records are joined by their plain sizes, and no shard takes less than a chunk.
ShardRecord write_shard(const Path& folder, const ShardId& id, std::span<const NamedArray> arrays,
                        std::optional<std::uint64_t> expected, ThreadPool& threads) {
  ShardRecord record = describe(id.rank, arrays);
  const Index most_bytes = record.bytes;
  const bool may_code = id.dataset.kind == DatasetKind::save && most_bytes > kPayloadBytes;
  ShardFile file(folder, id, may_code ? expected_coded_bytes(record) : most_bytes,
                 WriteClass::save);
  if (may_code && file.write(coded_payload(arrays, threads), most_bytes - 1, record)) {
    if (record.checksum == expected.value_or(record.checksum)) return file.keep(record, expected);
    // Unless this machine has coded it wrongly, it may be of a release that coded no shards.
    file.verify_code_of(record);
  }
  file.write(payload_of(arrays), most_bytes, record);
  return file.keep(record, expected);
}

ShardRecord write_shard(const Path& folder, const DatasetId& dataset, ShardRecord record,
                        const Payload& payload, std::optional<std::uint64_t> expected,
                        WriteClass purpose) {
  const Index bytes = record.bytes;
  ShardFile file(folder, {dataset, record.rank}, bytes, purpose);
  if (!file.write(payload, bytes, record) || record.bytes != bytes)
    fail("shard {} of {} does not have {} bytes", record.rank, dataset.text(), bytes);
  return file.keep(record, expected);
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
