#include "cluster/coordinator/http/message.hpp"

#include "base/json.hpp"

namespace millrace::coordinator {
namespace {

// Copying a JSON value recurses once for each level.
constexpr int kDeepestNesting = 32;

// As many as 1 MiB can hold. Each takes up to 100 bytes of a tree.
constexpr Index kMostValues = Index{1} << 19;

// Refuses a text that is past the limits before any tree is built of it.
class Limits : public Json::json_sax_t {
 public:
  bool null() override { return count(); }
  bool boolean(bool /*value*/) override { return count(); }
  bool number_integer(number_integer_t /*value*/) override { return count(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return count(); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return count(); }
  bool string(string_t& /*value*/) override { return count(); }
  bool binary(binary_t& /*value*/) override { return count(); }
  bool key(string_t& /*name*/) override { return count(); }
  bool start_object(std::size_t /*size*/) override { return descend(); }
  bool start_array(std::size_t /*size*/) override { return descend(); }
  bool end_object() override { return depth_-- > 0; }
  bool end_array() override { return depth_-- > 0; }
  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& /*error*/) override {
    return false;
  }

 private:
  bool count() {
    if (++values_ > kMostValues)
      fail<BadInput>("the request's body has more than {} values", kMostValues);
    return true;
  }
  bool descend() {
    if (++depth_ > kDeepestNesting)
      fail<BadInput>("the request's body is nested more than {} levels deep", kDeepestNesting);
    return count();
  }

  Index values_ = 0;
  int depth_ = 0;
};

}  // namespace

HttpResponse json_response(const Json& body, int status) {
  return {status, body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

HttpResponse cbor_response(const Json& body) {
  HttpResponse response{.content_type = "application/cbor"};
  Json::to_cbor(body, response.body);
  return response;
}

HttpResponse error_response() {
  const auto with = [](int status, const std::string& sentence) {
    return json_response({{"error", sentence}}, status);
  };
  try {
    throw;
  } catch (const EarlyAnswer& answer) {
    return {answer.status, answer.what()};
  } catch (const HttpError& error) {
    return with(error.status, error.what());
  } catch (const BadInput& error) {
    return with(400, error.what());
  } catch (const Json::exception& error) {
    return with(400, fmt::format("the request's body is not as documented: {}", error.what()));
  } catch (const Refused& error) {
    return with(409, error.what());
  } catch (const Unavailable& error) {
    return with(503, error.what());
  } catch (const std::exception& error) {
    return with(500, error.what());
  }
}

Json json_body(const IncomingRequest& request) {
  if (request.body.empty()) return Json::object();
  Limits limits;
  Json body = Json::sax_parse(request.body, &limits) ? Json::parse(request.body) : Json();
  if (!body.is_object()) fail<BadInput>("the request's body must be a JSON object, in UTF-8");
  return body;
}

}  // namespace millrace::coordinator
