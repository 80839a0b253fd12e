// The first frame each way between a worker and a coordinator. It is CBOR in every release, so that
// nodes which cannot work together can still say why.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "base/numbers.hpp"
#include "messages/address.hpp"
#include "saving/dataset.hpp"

namespace millrace::inline protocol {

// Nodes talk only if theirs are equal. Releases up to 0.3.0 name none, and count as 1. It rises
// with each release whose messages, cases or datasets the one before would misread.
inline constexpr Index kProtocolVersion = 4;

// A worker that reports by a relay may never say more on its link.
struct Caller {
  NodeName name;
  std::string boot_id;
  Address storage;
};
Bytes workers_hello(const Caller& caller);

struct HelloAnswer {
  bool is_welcome = false;
  Bytes frame;
  Caller caller;  // if it is welcome
};
HelloAnswer answer_hello(ByteView hello);

// Why the worker cannot work with the coordinator that gave this answer, if it cannot.
std::optional<std::string> refusal_in(ByteView answer);

// A coordinator may send this at any later time, and the worker sends it back.
Bytes echo_frame();
bool is_echo(ByteView frame);

// A worker may send this at any later time, and gets CoordinatorReply::leads_in.
Bytes who_leads_frame();
bool asks_who_leads(ByteView frame);

}  // namespace millrace::inline protocol
