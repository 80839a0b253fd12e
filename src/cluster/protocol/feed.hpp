// A parent's side of its session with one worker. The leader and the relays use it alike.
#pragma once

#include "cluster/protocol/tree.hpp"

namespace millrace::inline protocol {

class Feed {
 public:
  enum class Hearing {
    begun,      // the first of a new session
    continued,  // of the present one
    stale,      // of an earlier one
    unknown,    // it follows one that never came, so the worker must restart
  };

  Hearing hear(double now, const Summary& summary);
  // The leader has had the summaries up to this one. Until the first, nothing is delivered.
  void acknowledge(Index number);
  void deliver(double now, Envelope envelope);
  // Nothing if the worker has all there is to tell.
  std::optional<Bulletin> next(double now, const Common& common, const JobSheets& sheets);

  Index session() const { return session_; }

 private:
  struct Subscription {
    double wanted_at = 0;
    Digest version = 0;  // that the worker holds, with these pages
    std::vector<Digest> pages;
  };

  void subscribe(double now, const JobId& job);

  Digest process_ = 0;
  Index session_ = 0;
  Index last_ = 0;  // the number of the latest summary
  Index heard_ = 0;
  Index bulletins_ = 0;
  bool owes_answer_ = false;
  Common told_;
  std::map<JobId, Subscription> subscriptions_;
  std::vector<Envelope> envelopes_;
};

}  // namespace millrace::inline protocol
