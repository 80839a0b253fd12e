#include "saving/copy_source.hpp"

#include <algorithm>
#include <future>

#include "base/error.hpp"
#include "saving/copy_file.hpp"

namespace millrace::inline saving::storage {
namespace {

constexpr std::size_t kMostPeers = kMostFragments + 1;

// Walks the fetch's runs. `next(first, most)` gives 1 to `most` chunks from number `first`.
template <class Next>
void take_checked(Fetch& fetch, const Next& next) {
  const Seal seal(fetch.copy);
  for (const Range& run : fetch.runs) {
    for (Index number = run.begin; number < run.end;) {
      const ByteView chunks = next(number, run.end - number);
      for (Index i = 0; i < chunk_count(chunks); ++i, ++number) {
        if (seal.holds(number, chunks_at(chunks, i)))
          fetch.take(number, chunks_at(chunks, i));
        else if (fetch.damage.empty())
          fetch.damage = fmt::format("{} fails its checksum", fetch.copy.name());
      }
    }
  }
}

}  // namespace

void Fetch::want(Index chunk) {
  if (runs.empty() || runs.back().end != chunk) runs.push_back({chunk, chunk});
  ++runs.back().end;
}

CopySource::CopySource(Directory directory, LinkKey key, NodeName here, Path folder,
                       std::stop_token stop)
    : directory_(std::move(directory)),
      key_(std::move(key)),
      here_(folder.empty() ? NodeName() : std::move(here)),
      folder_(std::move(folder)),
      stop_(std::move(stop)) {}

CopySource::Peer& CopySource::peer_for(const NodeName& node, Seconds patience) {
  const auto found = std::find_if(peers_.begin(), peers_.end(), [&](const Peer& peer) {
    return peer.node == node && peer.patience == patience;
  });
  if (found == peers_.end())
    peers_.push_front({node, patience});
  else
    peers_.splice(peers_.begin(), peers_, found);
  if (peers_.size() > kMostPeers) peers_.pop_back();
  return peers_.front();
}

void CopySource::ask(Peer& peer, const Fetch& fetch) const {
  if (!peer.link) {
    peer.is_fresh = true;
    peer.link.emplace(connect_to_keeper(peer.node, directory_, key_, peer.patience, stop_));
  }
  send(*peer.link, StorageRequest{StorageVerb::read, fetch.copy, fetch.runs, {}, peer.node});
}

void CopySource::collect(Peer& peer, Fetch& fetch) {
  fetch.damage = await_reply(*peer.link).damage;
  take_checked(fetch, [&](Index /*first*/, Index most) {
    receive_chunks(*peer.link, most, frame_);
    return ByteView(frame_);
  });
}

void CopySource::read_local(Fetch& fetch) {
  const CopyReader reader(final_path(folder_, fetch.copy), fetch.copy);
  reader.require(fetch.runs);
  fetch.damage = reader.damage();
  take_checked(fetch, [&](Index first, Index most) {
    frame_.resize(std::min(most, kChunksInFrame) * kChunkBytes);
    reader.read(first, frame_);
    return ByteView(frame_);
  });
}

void CopySource::fetch(std::span<Fetch> fetches, Seconds patience) {
  if (stop_.stop_requested()) fail("the reading was stopped");
  // New links are made side by side, so that silent nodes cost one wait between them.
  std::vector<Peer*> peers(fetches.size());
  std::vector<std::future<void>> asked(fetches.size());
  for (std::size_t i = 0; i < fetches.size(); ++i) {
    if (!here_.empty() && fetches[i].node == here_) continue;
    peers[i] = &peer_for(fetches[i].node, patience);
    const bool is_quick = peers[i]->link || fetches.size() == 1;
    asked[i] = std::async(is_quick ? std::launch::deferred : std::launch::async,
                          [&, i] { ask(*peers[i], fetches[i]); });
    if (is_quick) asked[i].wait();
  }

  for (std::size_t i = 0; i < fetches.size(); ++i) {
    Fetch& fetch = fetches[i];
    Peer* const peer = peers[i];
    try {
      if (peer == nullptr) {
        read_local(fetch);
        continue;
      }
      const double start = monotonic_seconds();
      try {
        asked[i].get();
        collect(*peer, fetch);
      } catch (const LinkError&) {
        // A keeper closes links that lie idle, which shows at once.
        if (peer->is_fresh || monotonic_seconds() - start > patience.count() / 2) throw;
        peer->link.reset();
        ask(*peer, fetch);
        collect(*peer, fetch);
      }
      peer->is_fresh = false;
    } catch (const BadCopy& error) {
      fetch.error = fetch.damage = error.what();
    } catch (const NoSuchChunks& error) {
      fetch.error = error.what();
    } catch (const StorageRefusal& error) {
      fetch.error = error.what();
      fetch.damage = error.reply.damage;
      peer->link.reset();
    } catch (const std::exception& error) {
      fetch.error = error.what();
      fetch.silent = true;
      if (peer != nullptr) peer->link.reset();
    }
  }
}

}  // namespace millrace::inline saving::storage
