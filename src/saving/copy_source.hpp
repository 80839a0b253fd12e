// Chunks of copies, from whichever node keeps them.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <stop_token>

#include "saving/storage_link.hpp"

namespace millrace::inline saving::storage {

// Chunks that are wanted from one copy on one node, and what came of asking.
struct Fetch {
  NodeName node;
  Copy copy;
  std::vector<Range> runs;  // rising
  // Called for each chunk that passes its check.
  std::function<void(Index number, ByteView chunk)> take;

  std::string error;    // why the node gave no more
  std::string damage;   // what is wrong with its copy
  bool silent = false;  // the error was the link's

  void want(Index chunk);
};

// Keeps links to the nodes that it has used most recently. For one thread.
class CopySource {
 public:
  // With `here` and `folder`, it reads that node's copies from the disk.
  CopySource(Directory directory, LinkKey key, NodeName here, Path folder,
             std::stop_token stop = {});

  // Asks all the nodes, which must differ, before it reads any answer.
  void fetch(std::span<Fetch> fetches, Seconds patience);

  const NodeName& here() const { return here_; }

 private:
  struct Peer {
    NodeName node;
    Seconds patience;
    std::optional<BlockingLink> link;
    bool is_fresh = true;  // has answered nothing yet
  };

  Peer& peer_for(const NodeName& node, Seconds patience);
  void ask(Peer& peer, const Fetch& fetch) const;
  void collect(Peer& peer, Fetch& fetch);
  void read_local(Fetch& fetch);

  Directory directory_;
  LinkKey key_;
  NodeName here_;
  Path folder_;
  std::stop_token stop_;
  std::list<Peer> peers_;  // the most recently used first
  Bytes frame_;
};

}  // namespace millrace::inline saving::storage
