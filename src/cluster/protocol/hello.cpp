#include "cluster/protocol/hello.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {
namespace {

constexpr std::string_view kEcho = "?";  // no summary or reply is that short

Index protocol_in(ByteView frame) { return parse_cbor(frame).value("protocol", Index{1}); }

std::string mismatch(Index workers, Index coordinators) {
  return fmt::format(
      "this worker speaks protocol {}, and a coordinator speaks protocol {}, so they cannot work "
      "together. Install the newer millrace on the {}; docs/operations/upgrading.md has the steps",
      workers, coordinators, workers < coordinators ? "worker" : "coordinators");
}

}  // namespace

Bytes workers_hello() { return encode(Json{{"protocol", kProtocolVersion}}); }

HelloAnswer answer_hello(ByteView hello) {
  const Index workers = protocol_in(hello);
  Json answer{{"protocol", kProtocolVersion}};
  if (workers != kProtocolVersion) answer["refusal"] = mismatch(workers, kProtocolVersion);
  return {workers == kProtocolVersion, encode(answer)};
}

std::optional<std::string> refusal_in(ByteView answer) {
  const Index coordinators = protocol_in(answer);
  if (coordinators == kProtocolVersion) return std::nullopt;
  return mismatch(kProtocolVersion, coordinators);
}

Bytes echo_frame() { return {kEcho.begin(), kEcho.end()}; }
bool is_echo(ByteView frame) { return text_of(frame) == kEcho; }

}  // namespace millrace::inline protocol
