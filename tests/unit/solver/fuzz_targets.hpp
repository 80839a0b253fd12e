// What must hold for any frame that a solver, worker or coordinator is sent.
#pragma once

#include "base/json.hpp"
#include "cluster/protocol/heartbeat_reader.hpp"

namespace millrace::fuzz {

// It is refused with an exception, or else what was read survives being sent on.
template <class Record, auto read = decode<Record>>
bool is_refused_or_stable(ByteView frame) {
  Bytes resent;
  try {
    resent = encode(read(frame));
  } catch (const std::exception&) {
    return true;
  }
  return encode(decode<Record>(resent)) == resent;
}

inline bool control_messages(ByteView frame) {
  return is_refused_or_stable<SolverLaunch>(frame) && is_refused_or_stable<Directive>(frame) &&
         is_refused_or_stable<SolverUpdate>(frame) &&
         is_refused_or_stable<Heartbeat, decode_heartbeat>(frame) &&
         is_refused_or_stable<CoordinatorReply>(frame);
}

inline std::vector<Bytes> valid_control_messages() {
  const Address address{"host", 1};
  const Assignment assignment{.peers = {{Rank(1), address}},
                              .save = Manifest{.id = {"job"}, .shards = {{}}},
                              .directory = {{"node", address}},
                              .gap = Break{.step = Step(5), .time = 0.5}};
  const SolverUpdate update{.rows = {{}}, .shards = {{}}, .notice = SaveNotice{}};
  const AttemptReport report{.rows = {{}}, .notices = {{}}, .shards = {{}}};
  const Orders orders{.duties = {{.assignment = assignment}, {}}, .repairs = {{}}, .dead = {{}}};
  return {encode(SolverLaunch{assignment}), encode(Directive{}), encode(update),
          encode(Heartbeat{.ranks = {report, report}, .inventory = {{{"job"}, {"other"}}}}),
          encode(CoordinatorReply{orders})};
}

}  // namespace millrace::fuzz
