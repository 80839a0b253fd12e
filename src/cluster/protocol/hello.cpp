#include "cluster/protocol/hello.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {
namespace {

// No summary or reply is that short.
constexpr std::string_view kEcho = "?";
constexpr std::string_view kWhoLeads = "!";

Index protocol_in(ByteView frame) { return parse_cbor(frame).value("protocol", Index{1}); }

std::string mismatch(Index workers, Index coordinators) {
  return fmt::format(
      "this worker speaks protocol {}, and a coordinator speaks protocol {}, so they cannot work "
      "together. Install the newer millrace on the {}; docs/operations/upgrading.md has the steps",
      workers, coordinators, workers < coordinators ? "worker" : "coordinators");
}

}  // namespace

MILLRACE_JSON(Caller, name, boot_id, storage)

Bytes workers_hello(const Caller& caller) {
  return encode(Json{{"protocol", kProtocolVersion}, {"caller", caller}});
}

HelloAnswer answer_hello(ByteView hello) {
  const Index workers = protocol_in(hello);
  Json answer{{"protocol", kProtocolVersion}};
  if (workers == kProtocolVersion)
    return {true, encode(answer), parse_cbor(hello).at("caller").get<Caller>()};
  answer["refusal"] = mismatch(workers, kProtocolVersion);
  return {false, encode(answer)};
}

std::optional<std::string> refusal_in(ByteView answer) {
  const Index coordinators = protocol_in(answer);
  if (coordinators == kProtocolVersion) return std::nullopt;
  return mismatch(kProtocolVersion, coordinators);
}

Bytes echo_frame() { return {kEcho.begin(), kEcho.end()}; }
bool is_echo(ByteView frame) { return text_of(frame) == kEcho; }

Bytes who_leads_frame() { return {kWhoLeads.begin(), kWhoLeads.end()}; }
bool asks_who_leads(ByteView frame) { return text_of(frame) == kWhoLeads; }

}  // namespace millrace::inline protocol
