#include "saving/protection_run.hpp"

#include <spdlog/spdlog.h>

#include <numeric>
#include <random>
#include <thread>

#include "base/error.hpp"
#include "base/wrong_bits.hpp"
#include "saving/coded_shard.hpp"
#include "saving/copy_file.hpp"
#include "saving/dataset_reader.hpp"
#include "saving/fragment_maker.hpp"
#include "saving/joined_shard.hpp"
#include "saving/pace.hpp"
#include "saving/placement.hpp"
#include "saving/rebuilding.hpp"
#include "saving/shard_fetcher.hpp"

namespace millrace::inline saving::storage {
namespace {

// For all of one repair. Its holders would wait for twice this.
constexpr double kLongestYieldSeconds = 1.5 * kStoragePatience.count();
constexpr Seconds kYieldSlice{0.05};
constexpr double kQuickCallSeconds = 0.25;
// Between calls on a holder that is busy, on average.
constexpr Seconds kFirstBackOff{0.02};
constexpr Seconds kLongestBackOff{0.5};
// A crowded keeper hangs up on a caller that is slow to speak.
constexpr Index kMostHangUps = 2;
// Between signs of progress. One batch of chunks may have to wait for every copy in turn.
constexpr double kDiskPatienceSeconds = 1.5 * kStoragePatience.count();
constexpr double kFetchPatienceSeconds = 15 * kStoragePatience.count();

// One node's part in the task.
struct Party {
  NodeName node;
  Copy copy;
  std::stop_token stop;
  std::optional<BlockingLink> link;  // while it wants chunks, or has yet to say that they are safe
  bool is_sound = false;
  bool is_busy = false;  // it is to be called again
  bool is_full = false;
  Index hang_ups = 0;
  Index chunks = 0;                     // in the format that it has or takes, once it has answered
  std::optional<std::uint64_t> digest;  // of the copy that it had, if that passed its own check
  double waited = 0;
  std::string error;

  // Its failure is recorded, and ends only this node's part.
  template <class Action>
  void attempt(const Action& action) {
    const double start = monotonic_seconds();
    try {
      action();
    } catch (const std::exception& failure) {
      error = failure.what();
      link.reset();
    }
    waited += monotonic_seconds() - start;
  }

  // Likewise, for what comes before its verdict. Only silence is final at once.
  template <class Action>
  void attempt_call(const Action& action) {
    attempt([&, start = monotonic_seconds()] {
      try {
        action();
      } catch (const LinkError&) {
        if (monotonic_seconds() - start > kStoragePatience.count() / 2 || ++hang_ups > kMostHangUps)
          throw;
        link.reset();
        is_busy = true;
      }
    });
  }
};

// The time of each phase of a task, for the log.
class Phases {
 public:
  void end(std::string_view phase) {
    const double now = monotonic_seconds();
    text_ += fmt::format("{}{} {:.2f} s", text_.empty() ? "" : ", ", phase, now - last_);
    last_ = now;
  }
  const std::string& text() const { return text_; }

 private:
  double last_ = monotonic_seconds();
  std::string text_;
};

class ProtectionRun {
 public:
  ProtectionRun(const Home& home, const ProtectTask& task, const TaskStops& stops,
                Deadline& deadline, ProtectResult& result)
      : home_(home),
        task_(task),
        placement_(task.record.placement),
        stop_(stops.whole.get_token()),
        deadline_(deadline),
        result_(result),
        whole_(Copy::whole(task.dataset, task.record)),
        owner_{home.name, whole_} {
    for (Index i = 0; i < std::ssize(placement_.holders); ++i)
      if (!placement_.holders[i].empty())
        holders_.push_back({placement_.holders[i],
                            whole_.fragment_copy(placement_.data_fragments, i),
                            stops.holders[i].get_token()});
  }

  void check() {
    if (!placement_.owner.empty()) holders_.push_back({placement_.owner, whole_, stop_});
    offer();
    move_on();
    std::vector<Party*> wrong;
    if (placement_.owner == home_.name && holders_.back().is_sound) {
      const CopyReader shard(final_path(home_.folder, whole_), whole_);
      wrong = find_wrong_fragments(reading(shard));
    } else if (const Placement sound = sound_places();
               is_readable(sound, std::not_fn(&NodeName::empty))) {
      with_fetched_shard(sound, [&](const Read& read) { wrong = find_wrong_fragments(read); });
    } else {
      for (Party& holder : holders_)
        if (std::exchange(holder.is_sound, false)) result_.unverified.push_back(holder.node);
    }
    for (Party* const holder : wrong) holder->error = wrong_contents(holder->copy);
    report();
  }

  void run() {
    Phases phases;
    move_on();
    if (!task_.parts.empty()) {
      join();
      phases.end("joining");
    }
    const Path unsynced = unsynced_path(home_.folder, whole_);
    const bool is_new = !task_.source && std::filesystem::exists(unsynced);
    if (!is_new) {
      check_own_copy();
      phases.end("checking its own copy");
    }
    CopyReader shard(is_new ? unsynced : final_path(home_.folder, whole_), whole_);
    // Here rather than in the solver, whose job would wait for it.
    if (!task_.source && is_coded(task_.record)) {
      check_code(shard);
      phases.end("decoding it");
    }
    const double called_at = monotonic_seconds();
    offer();
    phases.end("calling holders");
    move_on();
    const bool is_checked = stream(shard, called_at);
    phases.end("sending");
    if (is_new && !is_checked) shard.verify([&] { move_on(); });
    move_on();
    owner_.attempt([&] {
      is_new ? publish(shard.file(), home_.folder, whole_) : sync_name(home_.folder, whole_);
    });
    if (is_new && holders_.empty() && !owner_.error.empty()) write_again(shard, unsynced);
    // The name of a committed copy is durable already, so a read-only disk can vouch for it.
    if (is_expected(home_.name, whole_)) owner_.error.clear();
    owner_.is_sound = owner_.error.empty();
    phases.end("its own sync");
    await_syncs();
    phases.end("holders' syncs");
    if (task_.source) replace_wrong_fragments(shard);
    move_on();
    report();
    if (whole_.is_bulk() && moved_ > 0)
      spdlog::info("{}: {}; moved {} MB, pausing {:.2f} s for the job; waited longest for {}",
                   whole_.name(), phases.text(), moved_ / 1'000'000, seconds_paused(),
                   result_.slowest);
  }

  double seconds_paused() const { return paused_ + yielded_; }

 private:
  using Read = FragmentMaker::Read;

  // Begins the next piece of work, which should end within `seconds`.
  void move_on(double seconds = kDiskPatienceSeconds) {
    if (stop_.stop_requested()) fail("stopped");
    deadline_ = monotonic_seconds() + seconds;
  }

  // Whether a committed manifest says that `node` has `copy`.
  bool is_expected(const NodeName& node, const Copy& copy) const {
    if (!task_.source) return false;
    const Placement& source = *task_.source;
    for (Index i = 0; i < std::ssize(source.holders); ++i)
      if (source.holders[i] == node && whole_.fragment_copy(source.data_fragments, i) == copy)
        return true;
    return source.owner == node && copy == whole_;
  }

  void add_damage(const NodeName& node, const std::string& what) {
    for (const Damage& known : result_.damage)
      if (known.node == node) return;
    result_.damage.push_back({whole_.shard, node, what});
  }

  void join() {
    Pace pace(whole_.shard_bytes, kReadsOfParts * whole_.shard_bytes, monotonic_seconds());
    const auto before_read = [&](Index bytes) {
      keep_pace(pace, bytes);
      move_on(kFetchPatienceSeconds);
    };
    write_joined_shard(home_, task_, before_read, result_);
    owner_.copy = whole_ = Copy::whole(task_.dataset, result_.record);
    for (Party& holder : holders_) holder.copy.shard_checksum = whole_.shard_checksum;
  }

  // The leader gives up a save whose code is wrong, so a slip in the decoding must not pass for
  // that.
  void check_code(const CopyReader& shard) {
    const auto decode = [&] { verify_code(shard, task_.record, [&] { move_on(); }); };
    try {
      decode();
    } catch (const WrongBits&) {
      result_.has_slipped = true;
      decode();
    }
  }

  void check_own_copy() {
    try {
      yield_if_repair();
      verify_on_disk(home_.folder, whole_, [&] { yield_if_repair(); });
    } catch (const BadCopy& error) {
      if (may_exist(final_path(home_.folder, whole_)) || is_expected(home_.name, whole_))
        add_damage(home_.name, error.what());
      if (salvage_own_copy()) return;
      rebuild_own_copy();
      // Only now, since the solver of a rebuild may be writing that file while the shard is lost.
      std::error_code ignored;  // it goes with its dataset
      std::filesystem::remove(unsynced_path(home_.folder, whole_), ignored);
    }
  }

  // A file whose sync has failed is removed, and with no holder there is no other copy. It is still
  // open, so the next try gets a new file with its bytes. That try checks them.
  void write_again(const CopyReader& shard, const Path& unsynced) {
    if (may_exist(unsynced) || may_exist(final_path(home_.folder, whole_))) return;
    File file = create_copy_file(home_.folder, unsynced, whole_, task_.purpose);
    Bytes buffer(kChunksInFrame * kChunkBytes);
    for (Index first = 0; first < whole_.chunks(); first += kChunksInFrame) {
      const Chunks chunks =
          chunks_at(Chunks(buffer), 0, std::min(kChunksInFrame, whole_.chunks() - first));
      shard.read(first, chunks);
      file.write_at(kCopyHeaderBytes + first * kChunkBytes, chunks);
      move_on();
    }
    file.write_at(0, whole_.header());
  }

  // A disk that has gone back in time may have the shard as its solver left it, whole or not.
  bool salvage_own_copy() {
    const Path unsynced = unsynced_path(home_.folder, whole_);
    try {
      CopyReader shard(unsynced, whole_);
      shard.verify([&] { yield_if_repair(); });
      publish(shard.file(), home_.folder, whole_);
      return true;
    } catch (const BadCopy&) {
      return false;
    }
  }

  // Gives `use` a way to read the shard from the copies in those places.
  void with_fetched_shard(const Placement& places, const std::function<void(const Read&)>& use) {
    ShardFetcher fetcher(CopySource(task_.directory, home_.key, home_.name, home_.folder, stop_));
    const auto add_fetchers_damage = [&] {
      for (const Damage& damage : fetcher.damage()) add_damage(damage.node, damage.what);
    };
    const Seal seal(whole_);
    Pace pace(whole_.shard_bytes, whole_.file_bytes(), monotonic_seconds());
    try {
      use([&](Index first, Chunks into) {
        std::vector<Index> numbers(chunk_count(into));
        std::iota(numbers.begin(), numbers.end(), first);
        move_on(kFetchPatienceSeconds);
        std::ranges::copy(fetcher.fetch(whole_, places, numbers), into.begin());
        seal.apply(first, into);
        keep_pace(pace, std::ssize(into));
      });
    } catch (const std::exception&) {
      add_fetchers_damage();
      throw;
    }
    add_fetchers_damage();
  }

  void rebuild_own_copy() {
    CopyWriter writer(home_.folder, whole_, task_.purpose);
    std::uint64_t sum = 0;
    with_fetched_shard(task_.source.value_or(placement_), [&](const Read& read) {
      const Index most = std::min(ShardFetcher::kBatchChunks, whole_.chunks());
      Bytes buffer(most * kChunkBytes);
      for (Index first = 0; first < whole_.chunks(); first += most) {
        const Chunks chunks = chunks_at(Chunks(buffer), 0, std::min(most, whole_.chunks() - first));
        read(first, chunks);
        sum = add_to_digest(sum, chunks);
        writer.append(chunks);
      }
    });
    if (sum != whole_.shard_checksum)
      fail<Unreadable>("the rebuilt {} does not have its checksum", whole_.name());
    writer.finish();
  }

  // Of the copies that have passed their holders' own checks.
  Placement sound_places() const {
    return only_where(placement_, [&](const NodeName& node) {
      return std::ranges::any_of(
          holders_, [&](const Party& holder) { return holder.node == node && holder.is_sound; });
    });
  }

  void offer() {
    ask(holders_that([](const Party&) { return true; }), false);
  }

  // Owners that kept their places with some holders while they waited for others could deadlock. So
  // it gives them all up, waits for one that is busy, and calls the rest again.
  void ask(std::vector<Party*> parties, bool is_known_bad) {
    const double start = monotonic_seconds();
    call_each(parties, is_known_bad);
    // A holder that wants chunks hangs up if the others take long to check theirs.
    bool is_stale = monotonic_seconds() - start >= kStoragePatience.count();
    Seconds back_off = kFirstBackOff;
    while (std::exchange(is_stale, false) || std::ranges::any_of(parties, &Party::is_busy)) {
      std::erase_if(parties, [](const Party* holder) { return !holder->link && !holder->is_busy; });
      for (Party* const holder : parties) holder->link.reset();
      // Owners that share their holders then wait for the same one.
      std::ranges::sort(parties, {}, &Party::node);
      std::vector<Party*> rest = parties;
      if (const auto busy = std::ranges::find_if(rest, &Party::is_busy); busy != rest.end()) {
        while ((*busy)->is_busy) {
          wait_about(std::exchange(back_off, std::min(2 * back_off, kLongestBackOff)));
          call_each({&*busy, 1}, is_known_bad);
        }
        rest.erase(busy);
      }
      call_each(rest, is_known_bad);
    }
  }

  void wait_about(Seconds time) {
    thread_local std::minstd_rand lots(std::random_device{}());
    time *= std::uniform_real_distribution(0.5, 1.5)(lots);
    std::this_thread::sleep_for(time);
    paused_ += time.count();
  }

  // One that has answered before is known to lack a sound copy.
  void call_each(std::span<Party* const> parties, bool is_known_bad) {
    move_on(kNoDeadline);
    const auto call = [&](Party& holder) {
      holder.is_busy = false;
      holder.attempt_call([&] {
        holder.link.emplace(connect_to_keeper(holder.node, task_.directory, home_.key,
                                              kStoragePatience, holder.stop));
        lower_link_priority(*holder.link);
        send(*holder.link, StorageRequest{.verb = StorageVerb::store,
                                          .copy = holder.copy,
                                          .addressee = holder.node,
                                          .is_committed = is_expected(holder.node, holder.copy),
                                          .only_checks = task_.only_checks,
                                          .is_known_bad = is_known_bad || holder.chunks > 0,
                                          .can_call_again = true,
                                          .purpose = task_.purpose});
      });
    };
    // On a large network, a link that has lain idle can take seconds to wake, so calls go side by
    // side. Small shards are spared the threads for as long as their calls are quick.
    std::vector<std::jthread> callers;
    bool is_quick = !whole_.is_bulk();
    for (Party* const holder : parties) {
      if (is_quick) {
        call(*holder);
        is_quick = holder->waited < kQuickCallSeconds;
      } else {
        callers.emplace_back(call, std::ref(*holder));
      }
    }
    callers.clear();
    for (Party* const holder : parties)
      if (holder->link) holder->attempt_call([&] { await_verdict(*holder); });
  }

  void await_verdict(Party& holder) {
    const auto take_damage = [&](const StorageReply& reply) {
      if (!reply.damage.empty() && (!reply.missing || is_expected(holder.node, holder.copy)))
        add_damage(holder.node, reply.damage);
    };
    try {
      const StorageReply reply = await_reply(*holder.link);
      take_damage(reply);
      holder.is_sound = reply.outcome == StorageOutcome::done;
      holder.is_busy = reply.outcome == StorageOutcome::busy;
      holder.hang_ups = 0;
      holder.chunks = holder.copy.with_list(reply.lists_sums).chunks();
      holder.digest = reply.digest;
    } catch (const StorageRefusal& refusal) {
      take_damage(refusal.reply);
      holder.is_full = refusal.reply.is_full;
      throw;
    }
    if (holder.is_sound || holder.is_busy) holder.link.reset();
  }

  Read reading(const CopyReader& shard) {
    return [this, &shard](Index first, Chunks into) {
      owner_.attempt([&] {
        shard.read(first, into);
        shard.begin_sync(first, chunk_count(into));
      });
    };
  }

  FragmentMaker maker_for(std::span<Party* const> parties, Read read) {
    std::vector<Index> fragments;
    fragments.reserve(parties.size());
    for (const Party* const holder : parties) fragments.push_back(holder->copy.fragment);
    return {whole_, placement_.data_fragments, fragments, std::move(read),
            [this] { result_.has_slipped = true; }};
  }

  std::vector<Party*> holders_that(const std::function<bool(const Party&)>& qualify) {
    std::vector<Party*> parties;
    for (Party& holder : holders_)
      if (qualify(holder)) parties.push_back(&holder);
    return parties;
  }

  // Reads the shard once, a few stripes at a time, and gives each holder its chunks of them.
  // Returns whether it has read and checked all of it.
  bool stream(const CopyReader& shard, double called_at) {
    const auto wants_chunks = [](const Party& holder) { return holder.link.has_value(); };
    const std::vector<Party*> takers = holders_that(wants_chunks);
    if (takers.empty()) return false;
    Pace pace(whole_.shard_bytes,
              std::ssize(holders_) * holders_.front().copy.chunks() * kChunkBytes, called_at);
    for (FragmentMaker maker = maker_for(takers, reading(shard)); maker.advance();) {
      for (Party* const holder : takers) {
        if (!holder->link || maker.first() >= holder->chunks) continue;
        const ByteView frame = maker.chunks_of(holder->copy.fragment);
        holder->attempt([&] { holder->link->send(frame); });
        keep_pace(pace, std::ssize(frame));
      }
      if (std::ranges::none_of(holders_, wants_chunks)) return false;
    }
    return shard.damage().empty();
  }

  void await_syncs() {
    move_on(kNoDeadline);
    for (Party& holder : holders_) {
      if (!holder.link) continue;
      holder.attempt([&] { await_reply(*holder.link); });
      holder.link.reset();
      holder.is_sound = holder.error.empty();
    }
  }

  // A holder can tell only that its fragment is as it was made. Whether it was made rightly shows
  // by making it again.
  std::vector<Party*> find_wrong_fragments(const Read& read) {
    std::vector<Party*> parties = holders_that(
        [](const Party& holder) { return holder.digest && holder.copy.data_fragments > 1; });
    if (parties.empty()) return {};
    std::map<const Party*, std::uint64_t> digests;
    for (FragmentMaker maker = maker_for(parties, read); maker.advance(); yield_if_repair())
      for (const Party* const holder : parties)
        if (maker.first() < holder->chunks)
          digests[holder] = add_to_digest(digests[holder], maker.chunks_of(holder->copy.fragment));
    std::erase_if(parties, [&](const Party* holder) { return holder->digest == digests[holder]; });
    for (Party* const holder : parties) {
      holder->is_sound = false;
      add_damage(holder->node, wrong_contents(holder->copy));
    }
    return parties;
  }

  void replace_wrong_fragments(const CopyReader& shard) {
    move_on();
    const std::vector<Party*> wrong = find_wrong_fragments(reading(shard));
    ask(wrong, true);
    move_on();
    stream(shard, monotonic_seconds());
    await_syncs();
  }

  void keep_pace(Pace& pace, Index bytes) {
    moved_ += bytes;
    move_on();
    if (!whole_.is_bulk()) return;
    const double pause = pace.pause_after(bytes, home_.foreground.step_seconds, monotonic_seconds(),
                                          home_.foreground.stretch);
    std::this_thread::sleep_for(Seconds(pause));
    paused_ += pause;
    yield_if_repair();
  }

  // The job waits for a restore or a last save, and any save makes the repair of the one before
  // needless.
  void yield_if_repair() {
    move_on();
    if (!task_.source || !whole_.is_bulk()) return;
    while (home_.foreground.is_moving_state && yielded_ < kLongestYieldSeconds) {
      std::this_thread::sleep_for(kYieldSlice);
      yielded_ += kYieldSlice.count();
      move_on();
    }
  }

  void report() {
    const Party* slowest = &owner_;
    const auto add = [&](const Party& party) {
      if (party.waited > slowest->waited) slowest = &party;
      if (party.is_sound) result_.sound.push_back(party.node);
      if (party.error.empty()) return;
      result_.failed.push_back(party.node);
      if (party.is_full) result_.full.push_back(party.node);
      if (!result_.error.empty()) return;
      result_.culprit = party.node;
      result_.error = fmt::format("cannot {} a copy on {}: {}",
                                  task_.only_checks ? "check" : "store", party.node, party.error);
    };
    add(owner_);
    std::ranges::for_each(holders_, add);
    result_.slowest = slowest->node;
  }

  const Home& home_;
  const ProtectTask& task_;
  const Placement& placement_;
  std::stop_token stop_;
  Deadline& deadline_;
  ProtectResult& result_;
  Copy whole_;
  Party owner_;
  std::vector<Party> holders_;
  Index moved_ = 0;
  double paused_ = 0;
  double yielded_ = 0;
};

void check_task(const Home& home, const ProtectTask& task) {
  validate(task.record);
  Copy::whole(task.dataset, task.record).validate();
  if (task.source) validate(*task.source);
  if (!task.only_checks && task.record.placement.owner != home.name)
    fail("the shard belongs to {}", task.record.placement.owner);
}

}  // namespace

ProtectResult run_protection(const Home& home, const ProtectTask& task, const TaskStops& stops,
                             Deadline& deadline) {
  const std::stop_callback with_the_whole(stops.whole.get_token(), [&] {
    for (const std::stop_source& holder : stops.holders) std::stop_source(holder).request_stop();
  });
  const double start = monotonic_seconds();
  ProtectResult result{task.dataset, task.record};
  double paused = 0;
  try {
    if (task.manifest) {
      deadline = start + kDiskPatienceSeconds;
      result.manifest = keep_manifest(home, task);
      return result;
    }
    check_task(home, task);
    ProtectionRun run(home, task, stops, deadline, result);
    task.only_checks ? run.check() : run.run();
    paused = run.seconds_paused();
  } catch (const Unreadable& error) {
    result.error = error.what();
  } catch (const std::exception& error) {
    result.error = fmt::format("cannot store a copy on {}: {}", home.name, error.what());
    result.culprit = home.name;
    result.failed = {home.name};
    if (dynamic_cast<const NoRoom*>(&error) != nullptr) result.full = {home.name};
    if (dynamic_cast<const WrongBits*>(&error) != nullptr) result.has_slipped = true;
  }
  const bool is_cut_short = stops.whole.stop_requested() ||
                            std::ranges::any_of(stops.holders, &std::stop_source::stop_requested);
  if (is_cut_short && !result.error.empty()) {
    result.error = "the task was cancelled";
    result.culprit.clear();
    result.failed.clear();
    result.full.clear();
  }
  result.seconds = monotonic_seconds() - start - paused;
  return result;
}

}  // namespace millrace::inline saving::storage
