// Real Keepers in one process, on loopback, with fields whose every cell is known.
#pragma once

#include <fcntl.h>

#include <future>
#include <list>
#include <map>
#include <memory>
#include <thread>

#include "base/clock.hpp"
#include "grid/layout.hpp"
#include "grid/split_array.hpp"
#include "saving/copy_file.hpp"
#include "saving/dataset_reader.hpp"
#include "saving/keeper.hpp"
#include "saving/placement.hpp"
#include "saving/shard_upload.hpp"

namespace millrace::inline saving::storage {

// Different for each array and cell, and with all of its bytes in use.
inline double known_value(std::string_view array, Index j, Index k, Index i) {
  return static_cast<double>(((j * 8191 + k) * 8191 + i) * 128 + array.front()) / 7;
}

// With a margin that is not saved, as ghost cells are.
class KnownArray {
 public:
  KnownArray(std::string name, const Box& box)
      : name_(std::move(name)),
        box_(box),
        padded_{box.y, {box.z.begin, box.z.end + 1}, {box.x.begin, box.x.end + 3}},
        values_(padded_.size()) {
    const View view = View::packed(values_.data(), padded_);
    for (Index j = box.y.begin; j < box.y.end; ++j)
      for (Index k = box.z.begin; k < box.z.end; ++k)
        for (Index i = box.x.begin; i < box.x.end; ++i) view(j, k, i) = known_value(name_, j, k, i);
  }
  ConstView view() const { return ConstView::packed(values_.data(), padded_).sub(box_); }
  NamedArray named() const { return {name_, view()}; }

 private:
  std::string name_;
  Box box_;
  Box padded_;
  std::vector<double> values_;
};

inline bool reads_known_values(ArraySource& source, std::string_view array, const Box& box) {
  std::vector<double> values(box.size(), -1);
  const View view = View::packed(values.data(), box);
  source.read(array, view);
  for (Index j = box.y.begin; j < box.y.end; ++j)
    for (Index k = box.z.begin; k < box.z.end; ++k)
      for (Index i = box.x.begin; i < box.x.end; ++i)
        if (view(j, k, i) != known_value(array, j, k, i)) return false;
  return true;
}

// A profile that dwarfs its fluctuation, so that their sum would not give the parts back.
inline SplitArray known_parts(std::string_view array, const Box& box, ArrayForm form) {
  SplitArray split(box, form);
  const PackedParts parts = split.parts();
  for (Index j = box.y.begin; form.has_profile && j < box.y.end; ++j)
    parts.profile[j - box.y.begin] = 1e13 + known_value(array, j, 0, 0);
  std::visit(
      [&](const auto& into) { copy_overlap(KnownArray(std::string(array), box).view(), into); },
      parts.fluctuation);
  return split;
}

// Both as its two parts, and whole.
inline bool reads_known_parts(ArraySource& source, std::string_view array, const Box& box,
                              ArrayForm form) {
  SplitArray known = known_parts(array, box, form), split(box, form), whole(box, {});
  const PackedParts parts = split.parts();
  std::ranges::fill(parts.profile, -1);
  const WordSum of_parts = source.read_split(array, parts.fluctuation, parts.profile);
  if (of_parts != word_sum(parts.fluctuation, parts.profile)) return false;
  source.read(array, std::get<View>(whole.parts().fluctuation));
  const SplitView sum = known.view(), read_sum = whole.view();
  const SplitView rest = known.parts().view(false), read_rest = parts.view(false);
  for (Index j = box.y.begin; j < box.y.end; ++j)
    for (Index k = box.z.begin; k < box.z.end; ++k)
      for (Index i = box.x.begin; i < box.x.end; ++i)
        if (read_sum(j, k, i) != sum(j, k, i) || read_rest(j, k, i) != rest(j, k, i)) return false;
  return std::ranges::equal(parts.profile, known.parts().profile);
}

inline const std::map<std::string, ArrayForm> kArraysOfEachForm{
    {"u", {true, true}}, {"v", {true, false}}, {"w", {false, true}}, {"x", {false, false}}};

// As releases up to 0.5.0 wrote every shard.
inline ShardRecord write_plain_shard(const Path& folder, const ShardId& id,
                                     std::span<const NamedArray> arrays) {
  std::vector<Piece> pieces;
  Bytes payload;
  for (const NamedArray& array : arrays) {
    const Piece& piece = pieces.emplace_back(Piece::of(array));
    Bytes memory(PackedParts::bytes(piece.box, piece.form.is_float));
    copy_parts(array.view, {memory.data(), piece.box, piece.form.is_float});
    payload.insert(payload.end(), memory.end() - piece.bytes(), memory.end());
  }
  return write_shard(
      folder, id.dataset, {id.rank, pieces, std::ssize(payload)},
      [&](const auto& add) { add(payload); }, {}, WriteClass::save);
}

inline void flip_byte(const Path& path, Index offset) {
  File file(path, O_RDWR);
  Bytes byte(1);
  file.read_at(offset, byte);
  byte[0] ^= 0x10;
  file.write_at(offset, byte);
}

// Makes a fragment's file as it is in format 1.
inline void drop_list(const Path& path, const Copy& copy) {
  const Copy old = copy.with_list(false);
  File(path, O_WRONLY).write_at(0, old.header());
  std::filesystem::resize_file(path, old.file_bytes());
}

template <class Condition>
bool eventually(const Condition& condition) {
  const double deadline = monotonic_seconds() + 60;
  while (!condition()) {
    if (monotonic_seconds() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

class StorageCluster {
 public:
  // Without `racks`, each node is its own.
  explicit StorageCluster(Index size, Index racks = 0) {
    for (Index i = 0; i < size; ++i)
      start({name(i), racks == 0 ? "" : fmt::format("rack{}", i % racks)});
  }

  static NodeName name(Index number) { return fmt::format("node{:02}", number); }
  Path folder(const NodeName& node) const { return root_.path() / node; }
  Keeper& keeper(const NodeName& node) { return *keepers_.at(node); }
  Path path_of(const NodeName& node, const Copy& copy) const {
    return final_path(folder(node), copy);
  }

  void start(const StorageNode& node) {
    Descriptor listener = listen_on({"127.0.0.1", 0});
    directory[node.name] = {"127.0.0.1", port_of(listener)};
    keepers_[node.name] =
        std::make_unique<Keeper>(node.name, folder(node.name), std::move(listener), key);
    nodes.push_back(node);
  }
  void stop(const NodeName& node) {
    keepers_.erase(node);
    directory.erase(node);
    std::erase_if(nodes, [&](const StorageNode& other) { return other.name == node; });
  }
  void destroy(const NodeName& node) {
    stop(node);
    std::filesystem::remove_all(folder(node));
  }

  std::future<ProtectResult> begin_protecting(const DatasetId& id, const ShardRecord& record,
                                              const std::optional<Placement>& source = {}) {
    const auto promise = std::make_shared<std::promise<ProtectResult>>();
    std::future<ProtectResult> future = promise->get_future();
    keeper(record.placement.owner)
        .protect({id, record, source, directory},
                 [promise](ProtectResult result) { promise->set_value(std::move(result)); });
    return future;
  }
  ProtectResult protect(const DatasetId& id, const ShardRecord& record,
                        const std::optional<Placement>& source = {}) {
    return begin_protecting(id, record, source).get();
  }

  // "u" and "v" in `box`, on the node with the rank's number. It is placed, but not protected.
  ShardRecord write(const DatasetId& id, Rank rank, const Box& box) const {
    const NodeName owner = name(rank.value);
    const KnownArray u("u", box);
    const KnownArray v("v", box);
    ShardRecord record = write_arrays({id, rank}, std::array{u.named(), v.named()});
    record.placement = place_shards({&owner, 1}, nodes).front();
    return record;
  }

  Manifest save(const DatasetId& id, const std::vector<Box>& blocks) {
    Manifest manifest{id};
    for (const Box& block : blocks) {
      manifest.shards.push_back(write(id, Rank(std::ssize(manifest.shards)), block));
      if (const ProtectResult result = protect(id, manifest.shards.back()); !result.error.empty())
        throw std::runtime_error(result.error);
    }
    return manifest;
  }

  // With kArraysOfEachForm.
  Manifest save_parts(const DatasetId& id, const std::vector<Box>& blocks) {
    Manifest manifest{id};
    for (const Box& block : blocks) {
      const Rank rank(std::ssize(manifest.shards));
      const NodeName owner = name(rank.value);
      std::list<SplitArray> kept;
      std::vector<NamedArray> arrays;
      arrays.reserve(kArraysOfEachForm.size());
      for (const auto& [array, form] : kArraysOfEachForm)
        arrays.push_back({array, kept.emplace_back(known_parts(array, block, form)).view()});
      ShardRecord& record = manifest.shards.emplace_back(write_arrays({id, rank}, arrays));
      record.placement = place_shards({&owner, 1}, nodes).front();
      if (const ProtectResult result = protect(id, record); !result.error.empty())
        throw std::runtime_error(result.error);
    }
    return manifest;
  }

  DatasetReader reader(const Manifest& manifest, const std::vector<NodeName>& without = {}) const {
    Directory up = directory;
    for (const NodeName& node : without) up.erase(node);
    return {manifest, up, key};
  }

  const ClusterKey key{"a key for tests"};
  std::vector<StorageNode> nodes;
  Directory directory;
  bool codes_shards = false;  // otherwise a test can tell their sizes from their boxes

 private:
  ShardRecord write_arrays(const ShardId& id, std::span<const NamedArray> arrays) const {
    const Path own = folder(name(id.rank.value));
    return codes_shards ? write_shard(own, id, arrays) : write_plain_shard(own, id, arrays);
  }

  TemporaryFolder root_;
  std::map<NodeName, std::unique_ptr<Keeper>> keepers_;
};

inline const DatasetId kSave{"job-1", Attempt(2), Step(300)};

// The node and copy of each of a shard's places, the owner's first.
inline std::vector<std::pair<NodeName, Copy>> copies_of(const DatasetId& id,
                                                        const ShardRecord& record) {
  const Copy whole = Copy::whole(id, record);
  std::vector<std::pair<NodeName, Copy>> copies{{record.placement.owner, whole}};
  for (const NodeName& holder : record.placement.holders)
    copies.emplace_back(
        holder, whole.fragment_copy(record.placement.data_fragments, std::ssize(copies) - 1));
  return copies;
}

}  // namespace millrace::inline saving::storage
