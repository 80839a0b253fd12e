// Keeps a worker's testimony, its receipts and its place in the tree on its disk.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/file.hpp"
#include "cluster/protocol/receipts.hpp"
#include "cluster/protocol/testimony.hpp"
#include "cluster/worker/tree_node.hpp"
#include "messages/cluster_key.hpp"

namespace millrace::inline worker {

// For one thread. Only the constructor waits for the disk.
class Witness {
 public:
  // A file that is missing, damaged or another cluster's testifies to nothing.
  Witness(Path file, const ClusterKey& key);

  const Testimony& testimony() const { return latest_; }
  // The disk has it within a few seconds, or at once if it is the first, a new term's first, or
  // has another token.
  void note(const Mark& mark, const DiskAges& ages, const RevokedTokens& revoked = {});
  // Calls `act`, from another thread, once the disk has all that was noted. So a worker that has
  // deleted a save remembers why, even after a power cut.
  void when_durable(std::function<void()> act);

  const Receipts& receipts() const { return receipts_; }
  // They are written after the acts that are waiting, which may make the room for them.
  void keep(const Receipts& receipts);

  // It only hastens the next start, so nothing is lost with it.
  const std::optional<TreePlace>& place() const { return place_; }
  void keep(const std::optional<TreePlace>& place);

 private:
  bool is_urgent() const;
  void keep_writing(const std::stop_token& stop);
  void write(const Testimony& testimony) const;
  void write(const Path& file, const char* name, const Json& contents) const;

  Path file_;
  std::uint64_t cluster_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Testimony latest_;
  Testimony stored_;
  Receipts receipts_;
  std::optional<TreePlace> place_;
  std::vector<std::function<void()>> waiting_;
  std::jthread writer_;
};

}  // namespace millrace::inline worker
