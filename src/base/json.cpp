#include "base/json.hpp"

namespace millrace {
namespace {

constexpr int kDeepestNesting = 64;
constexpr auto kUnknownSize = static_cast<std::size_t>(-1);

// The library's CBOR reader recurses once for each level, so a hostile input could exhaust the
// stack. This builds the same value, and stops at a depth that no record of ours reaches.
class BoundedBuilder : public nlohmann::detail::json_sax_dom_parser<Json> {
 public:
  using json_sax_dom_parser::json_sax_dom_parser;
  bool start_object(std::size_t /*size*/) {
    return ++depth_ <= kDeepestNesting && json_sax_dom_parser::start_object(kUnknownSize);
  }
  bool start_array(std::size_t /*size*/) {
    return ++depth_ <= kDeepestNesting && json_sax_dom_parser::start_array(kUnknownSize);
  }
  bool end_object() { return --depth_, json_sax_dom_parser::end_object(); }
  bool end_array() { return --depth_, json_sax_dom_parser::end_array(); }

 private:
  int depth_ = 0;
};

}  // namespace

Json parse_cbor(ByteView bytes) {
  Json value;
  BoundedBuilder builder(value);
  if (!Json::sax_parse(bytes.begin(), bytes.end(), &builder, Json::input_format_t::cbor))
    fail("a record is nested more than {} levels deep", kDeepestNesting);
  return value;
}

}  // namespace millrace
