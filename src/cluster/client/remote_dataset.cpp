#include "cluster/client/remote_dataset.hpp"

#include <atomic>
#include <deque>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "base/lanes.hpp"
#include "files/slabs.hpp"
#include "grid/split_array.hpp"
#include "saving/dataset_reader.hpp"
#include "saving/rebuilding.hpp"
#include "saving/rights.hpp"

namespace millrace::inline client {
namespace {

constexpr Index kReaders = 6;
constexpr Index kLanesOfARead = 2;
// New links are made side by side, since each may have to wait for its route to wake.
constexpr Index kLinksAtOnce = 48;
constexpr std::size_t kMostOpenShards = 128;
constexpr double kRenewalSeconds = kRightSeconds / 5;
// For which a shard that has failed is read through a coordinator. It doubles while shards fail.
constexpr double kFirstDetourSeconds = 2;
constexpr double kNever = std::numeric_limits<double>::infinity();

Json fetch_header(Transfer& transfer, const DatasetId& id) {
  const Json wanted{{"dataset", id}, {"direct", true}, {"split", true}, {"coded", true}};
  Json header;
  transfer.persist([&](Client& client) {
    header = parse_cbor(bytes_of(client.send({"POST", "/v1/datasets/header", wanted.dump()})));
  });
  return header;
}

// Where a read's values go: whole, or as their two parts.
struct Target {
  const Box& box() const { return box_of(values); }
  bool is_float() const { return !std::holds_alternative<View>(values); }

  // Parts are read side by side, so only those along the first corner take the profile.
  Target sub(const Box& part) const {
    const bool takes =
        !profile.empty() && part.z.begin == box().z.begin && part.x.begin == box().x.begin;
    return {
        sub_view(values, part), is_split,
        takes ? profile.subspan(part.y.begin - box().y.begin, part.y.size()) : std::span<double>()};
  }

  WordSum read_from(ArraySource& source, std::string_view name) const {
    if (!is_split) return source.read_summed(name, std::get<View>(values));
    std::vector<double> unwanted(box().y.size());
    const WordSum sum = source.read_split(name, values, profile.empty() ? unwanted : profile);
    return sum - word_sum(unwanted);
  }

  // From a coordinator's answer.
  WordSum take(std::string bytes, std::string_view name) const {
    const Index expected =
        is_split ? PackedParts::bytes(box(), is_float()) : box().size() * Index{sizeof(double)};
    if (std::ssize(bytes) != expected + Index{sizeof(WordSum)})
      fail("the cluster sent {} bytes for {} values of {}", bytes.size(), box().size(), name);
    const WordSum sum = word_sum(bytes_of(bytes).subspan(expected));
    if (!is_split) {
      copy_overlap(View::packed(reinterpret_cast<double*>(bytes.data()), box()),
                   std::get<View>(values));
      return sum;
    }
    const PackedParts sent(bytes.data(), box(), is_float());
    copy_parts(sent.view(), values, profile.empty() ? sent.profile : profile);
    return profile.empty() ? sum - word_sum(sent.profile) : sum;
  }

  AnyView values;
  bool is_split = false;
  std::span<double> profile;
};

// The links to a dataset's workers, under one right. Each shard is read by one thread at a time, so
// a worker never has more than one request of this client to answer.
class Access {
 public:
  struct Part {
    Index shard;
    Box box;
  };

  Access(DatasetId id, const Json& header)
      : id_(std::move(id)),
        shards_(header.at("shards").get<std::vector<ShardRecord>>()),
        directory_(header.at("directory").get<Directory>()),
        right_(header.at("right").get<TlsKey>()),
        slots_(shards_.size()) {}

  bool has_failed() const { return failed_at_ < kNever; }
  bool is_stale(double detour_seconds) const {
    return monotonic_seconds() > std::min(made_at_ + kRenewalSeconds, failed_at_ + detour_seconds);
  }
  bool is_direct(Transfer& transfer) const { return transfer.reaches_workers(directory_, right_); }
  bool is_open(Index shard) const { return slots_[shard].is_open; }

  // Empty unless the shards hold all of the box.
  std::vector<Part> parts_of(std::string_view name, const Box& box) const {
    std::vector<Part> parts;
    if (cells_held(shards_, name, box) < box.size()) return parts;
    for (Index shard = 0; shard < std::ssize(shards_); ++shard)
      for (const Piece& piece : shards_[shard].pieces)
        if (const Box part = piece.box.intersect(box); !part.empty() && piece.array == name)
          parts.push_back({shard, part});
    return parts;
  }

  // Nothing if a coordinator must read it. That includes any new damage, since the leader takes no
  // client's word for that.
  std::optional<WordSum> read(Index shard, const std::function<WordSum(DatasetReader&)>& use) {
    Slot& slot = slots_[shard];
    const std::lock_guard lock(slot.mutex);
    if (slot.has_failed) return std::nullopt;
    if (!slot.reader) open(shard);
    const std::size_t known_damage = slot.reader->damage().size();
    try {
      const WordSum sum = use(*slot.reader);
      if (slot.reader->damage().size() == known_damage) return sum;
    } catch (const Unreadable&) {
      slot.has_failed = true;
      if (!has_failed()) failed_at_ = monotonic_seconds();
    }
    return std::nullopt;
  }

 private:
  struct Slot {
    std::mutex mutex;
    std::unique_ptr<DatasetReader> reader;
    std::atomic<bool> is_open = false;
    bool has_failed = false;
  };

  void open(Index shard) {
    const Placement& placement = shards_[shard].placement;
    Directory own;
    for (const NodeName& node : nodes_of(placement))
      if (const auto found = directory_.find(node); found != directory_.end()) own.insert(*found);
    slots_[shard].reader = DatasetReader::with_right({id_, {}, {shards_[shard]}}, own, right_);
    slots_[shard].is_open = true;

    const std::lock_guard lock(mutex_);
    opened_.push_back(shard);
    if (opened_.size() <= kMostOpenShards) return;
    Slot& oldest = slots_[opened_.front()];
    if (const std::unique_lock unused(oldest.mutex, std::try_to_lock); unused) {
      oldest.reader.reset();
      oldest.is_open = false;
    } else {
      opened_.push_back(opened_.front());
    }
    opened_.pop_front();
  }

  const DatasetId id_;
  const std::vector<ShardRecord> shards_;
  const Directory directory_;
  const TlsKey right_;
  const double made_at_ = monotonic_seconds();
  std::vector<Slot> slots_;
  std::atomic<double> failed_at_ = kNever;
  std::mutex mutex_;
  std::deque<Index> opened_;
};

class RemoteArrays : public SummingSource {
 public:
  RemoteArrays(std::shared_ptr<Transfer> transfer, DatasetId id, const Json& header)
      : transfer_(std::move(transfer)),
        id_(std::move(id)),
        access_(std::make_shared<Access>(id_, header)) {}

  WordSum read_summed(std::string_view name, const View& into) override {
    return fill(name, {into});
  }
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override {
    return fill(name, {fluctuation, true, profile});
  }

  // The shard's own checksum is the check of these.
  void read_stored(Index shard, Index offset, std::span<std::uint8_t> into) {
    const std::shared_ptr<Access> access = fresh_access();
    const auto read = [&](DatasetReader& reader) { return reader.read_stored(0, offset, into); };
    if (access->is_direct(*transfer_) && access->read(shard, read))
      return transfer_->note_progress();
    const Json wanted{
        {"dataset", id_}, {"shard", shard}, {"bytes", Range{offset, offset + std::ssize(into)}}};
    const std::string bytes = transfer_->carry({"POST", "/v1/datasets/read", wanted.dump()});
    if (bytes.size() != into.size())
      fail("the cluster sent {} bytes of a shard, and not {}", bytes.size(), into.size());
    std::ranges::copy(bytes_of(bytes), into.begin());
  }

 private:
  WordSum fill(std::string_view name, const Target& into) {
    const std::shared_ptr<Access> access = fresh_access();
    std::vector<Access::Part> parts = access->parts_of(name, into.box());
    if (parts.empty() || (!access->is_direct(*transfer_) && into.box().size() <= kSlabPoints))
      return relay(name, into);

    // Reads that began at the same shard would march through the workers together, and each
    // worker's job would feel them all in one step.
    const Index count = std::ssize(parts);
    std::rotate(parts.begin(), parts.begin() + count * (reads_++ % kReaders) / kReaders,
                parts.end());
    std::atomic<WordSum> sum = 0;
    for (Index first = 0; first < count; first += kLinksAtOnce) {
      const auto some = std::span(parts).subspan(first, std::min(kLinksAtOnce, count - first));
      if (some.size() > 1 && access->is_direct(*transfer_)) open_links(*access, some);
      for_each_in_lanes(0, std::ssize(some), kLanesOfARead, [&](Index number) {
        sum += read_part(*access, some[number].shard, name, into.sub(some[number].box));
      });
    }
    // Only now, or a save that was lost before the transfer began would be waited for.
    transfer_->note_progress();
    return sum;
  }

  WordSum read_part(Access& access, Index shard, std::string_view name, const Target& into) {
    const auto read = [&](DatasetReader& reader) { return into.read_from(reader, name); };
    const auto sum = access.is_direct(*transfer_) ? access.read(shard, read) : std::nullopt;
    return sum ? *sum : relay(name, into);
  }

  // Each new link reads a shard's first chunk, with profiles that its reader keeps. So many whole
  // parts at once would overflow a slow link's queue, and some would then wait for seconds to be
  // sent again.
  static void open_links(Access& access, std::span<const Access::Part> parts) {
    std::vector<Index> shards;
    for (const Access::Part& part : parts)
      if (!access.is_open(part.shard)) shards.push_back(part.shard);
    for_each_in_lanes(0, std::ssize(shards), kLinksAtOnce, [&](Index number) {
      std::array<std::uint8_t, sizeof(WordSum)> word;
      access.read(shards[number],
                  [&](DatasetReader& reader) { return reader.read_stored(0, 0, word); });
    });
  }

  std::shared_ptr<Access> fresh_access() {
    const std::lock_guard lock(mutex_);
    if (!access_->is_stale(detour_seconds_)) return access_;
    detour_seconds_ = access_->has_failed() ? std::min(2 * detour_seconds_, kRenewalSeconds)
                                            : kFirstDetourSeconds;
    access_ = std::make_shared<Access>(id_, fetch_header(*transfer_, id_));
    return access_;
  }

  WordSum relay(std::string_view name, const Target& into) {
    const std::vector<Box> slabs = slabs_of(into.box(), kSlabPoints);
    std::atomic<WordSum> sum = 0;
    for_each_in_lanes(0, std::ssize(slabs), kLanesOfARead, [&](Index index) {
      const Box& slab = slabs[index];
      Json wanted{{"dataset", id_}, {"array", name}, {"box", slab}, {"summed", true}};
      if (into.is_split) wanted["fluctuation"] = into.is_float() ? "float32" : "float64";
      sum +=
          into.sub(slab).take(transfer_->carry({"POST", "/v1/datasets/read", wanted.dump()}), name);
    });
    return sum;
  }

  std::shared_ptr<Transfer> transfer_;
  DatasetId id_;
  std::atomic<Index> reads_ = 0;
  std::mutex mutex_;
  std::shared_ptr<Access> access_;
  double detour_seconds_ = kFirstDetourSeconds;
};

}  // namespace

StoredDataset open_dataset(const std::shared_ptr<Transfer>& transfer, const DatasetId& id) {
  const Json header = fetch_header(*transfer, id);
  const auto arrays = std::make_shared<RemoteArrays>(transfer, id, header);
  return {header.get<DatasetHeader>(), arrays, header.at("blocks").get<std::vector<Box>>(),
          kReaders, std::bind_front(&RemoteArrays::read_stored, arrays)};
}

Manifest manifest_of(Transfer& transfer, const DatasetId& id) {
  const Json header = fetch_header(transfer, id);
  return {id, header.get<DatasetHeader>(), header.at("shards")};
}

}  // namespace millrace::inline client
