// The one etcd key that says who leads and fences every change.
//
// Each transaction requires the head to be as its author last left it, and advances it. So a
// deposed leader can commit nothing, a transaction can be sent twice and happen once, and a head
// that stands still shows that its leader has gone.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "cluster/coordinator/shared_result.hpp"
#include "cluster/coordinator/store/etcd_client.hpp"
#include "cluster/coordinator/store/history.hpp"

namespace millrace::coordinator {

inline constexpr std::string_view kNoQuorum =
    "there is no quorum: a majority of the coordinators must be up and reach each other";

inline constexpr std::string_view kNoAnswerYet = "this coordinator's etcd does not answer yet";

// Of every key in etcd. A leader reads earlier formats, and its claim raises the store to this one.
inline constexpr Index kStoreFormat = 6;
inline constexpr Index kFirstFormatWithChanges = 6;

inline constexpr const char* kHeadKey = "head";

struct Head {
  std::string leader;
  Index term = 0;
  Index sequence = 0;  // of transactions, over all terms
  Index format = kStoreFormat;
  std::optional<std::uint64_t> digest;  // as in seals.hpp, once every entry has its seal
  std::vector<Index> granted_pleas;     // as in Greeting: the workers have vouched for this history
  LastChange changed;
  bool operator==(const Head&) const = default;
};

// Each member judges a transaction by its own copy of the head. So one whose head is damaged takes
// no more changes, and any that it made would be made there alone.
struct HeadDamaged : Unavailable {
  HeadDamaged() : Unavailable("this coordinator's record of the leadership is damaged") {}
};

// Throws HeadDamaged, or BadInput if the store has a newer format.
Head head_in(const std::string& text);

// Perhaps a moment old. Nothing in a new cluster. Throws as `head_in` does.
std::optional<Head> read_head(EtcdClient& etcd, Seconds patience);

// For a lone coordinator whose head is damaged or gone, and that is known to have got as far as
// `known`. The new one has no digest.
Head replace_head(EtcdClient& etcd, const Head& known);

// Begins the next term, unless the head is no longer `seen`.
std::optional<Head> claim_head(EtcdClient& etcd, const std::optional<Head>& seen,
                               const std::string& name, double slowness = 1);

// One leader's right to change the store.
class Term {
 public:
  // A commit whose outcome stays unknown for `patience` ends the term. So does one that finds
  // fewer than `least_voters` in etcd, where a member that has gone on alone is a quorum.
  Term(EtcdClient& etcd, Head claimed, Seconds patience, bool has_rivals = true,
       Index least_voters = 1)
      : etcd_(etcd),
        patience_(patience),
        has_rivals_(has_rivals),
        least_voters_(least_voters),
        number_(claimed.term),
        head_(std::move(claimed)),
        voters_(least_voters) {}

  Index number() const { return number_; }
  bool is_over() const { return over_; }
  void end() { over_ = true; }
  // Stretches its patience, as Peers::slowness says.
  void set_slowness(double slowness) { slowness_ = slowness; }
  double slowness() const { return slowness_; }
  // For how long the commit in flight, if any, has been waiting.
  double stalled_seconds() const;
  // The last moment at which a commit has shown that it lasted.
  double lasted_at() const { return lasted_at_; }
  // Most of so many members have the last commit.
  Index voters() const { return voters_; }

  Head next_head() const;
  // For one thread at a time. Returns once the changes are durable, or ends the term and throws
  // Unavailable. The head keeps its digest unless it is given another.
  void commit(const Changes& changes, std::optional<std::uint64_t> digest = std::nullopt);
  // While it has an epoch, its commits are changes that people or workers may be told of.
  void count_changes_in(std::optional<Index> epoch);
  // The heads of later commits have these.
  void grant(std::vector<Index> pleas);

  // Returns once a quorum has shown that the term still lasted at some moment after this call
  // began, or throws Unavailable. No clock is trusted. Threads that call together share one read.
  void confirm();
  // The same by what this process knows, with no read.
  void require_lasting() const;

 private:
  // Their ids, unless any number will do. Ends the term and throws if they are too few.
  std::set<std::string> require_voters();

  EtcdClient& etcd_;
  Seconds patience_;
  bool has_rivals_;  // there are other coordinators
  Index least_voters_;
  Index number_;
  mutable std::mutex mutex_;  // of the next three: one thread loads the store while another commits
  Head head_;
  std::vector<Index> granted_pleas_;
  std::optional<Index> changes_in_;
  std::atomic<Index> voters_;
  std::atomic<bool> over_ = false;
  std::atomic<double> slowness_ = 1;
  std::atomic<double> commit_began_ = 0;  // 0 between commits
  std::atomic<double> lasted_at_ = monotonic_seconds();
  SharedResult<bool> check_;
};

}  // namespace millrace::coordinator
