// What must hold for any frame that a solver, worker or coordinator is sent.
#pragma once

#include "base/json.hpp"
#include "cluster/protocol/flat.hpp"
#include "cluster/protocol/tree.hpp"

namespace millrace::fuzz {

// It is refused with an exception, or else what was read survives being sent on.
template <class Record, auto read = decode<Record>, auto write = encode<Record>>
bool is_refused_or_stable(ByteView frame) {
  Bytes resent;
  try {
    resent = write(read(frame));
  } catch (const std::exception&) {
    return true;
  }
  return write(read(resent)) == resent;
}

template <class... Records>
bool flat_ones_are_refused_or_stable(ByteView frame) {
  return (is_refused_or_stable<Records, unflatten<Records>, flatten<Records>>(frame) && ...);
}

inline bool control_messages(ByteView frame) {
  return is_refused_or_stable<SolverLaunch>(frame) && is_refused_or_stable<Directive>(frame) &&
         is_refused_or_stable<SolverUpdate>(frame) &&
         flat_ones_are_refused_or_stable<Heartbeat, Lease, Summary, Letter, Post, SheetHead,
                                         CoordinatorReply>(frame);
}

inline std::vector<Bytes> valid_control_messages() {
  const Address address{"host", 1};
  const Assignment assignment{.peers = {{Rank(1), address}},
                              .save = Manifest{.id = {"job"}, .shards = {{}}},
                              .directory = {{"node", address}},
                              .gap = Break{.step = Step(5), .time = 0.5}};
  const SolverUpdate update{.rows = {{}}, .shards = {{}}, .notice = SaveNotice{}};
  const AttemptReport report{.rows = {{}}, .notices = {{}}, .shards = {{}}};
  return {encode(SolverLaunch{assignment}),
          encode(Directive{}),
          encode(update),
          flatten(Heartbeat{.ranks = {report, report}, .inventory = {{{"job"}, {"other"}}}}),
          flatten(Summary{.held = {{{"job", {1, 2}}}}, .reports = {{}, {}}}),
          flatten(Letter{.errands = {.repairs = {{}}, .dead = {{}}}, .relay = address}),
          flatten(Post{.seats = {{.source = {{}}}}, .directory = assignment.directory}),
          flatten(CoordinatorReply{Bulletin{.sheets = {{}}, .envelopes = {{}}}})};
}

}  // namespace millrace::fuzz
