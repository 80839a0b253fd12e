#include "cluster/coordinator/http/message.hpp"

#include "base/json.hpp"

namespace millrace::coordinator {
namespace {

// Copying a JSON value recurses once for each level.
constexpr int kDeepestNesting = 32;

bool is_deeper_than(const Json& value, int levels) {
  if (!value.is_structured()) return false;
  return levels == 0 || std::any_of(value.begin(), value.end(), [&](const Json& member) {
           return is_deeper_than(member, levels - 1);
         });
}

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
  Json body = Json::parse(request.body, nullptr, false);
  if (!body.is_object()) fail<BadInput>("the request's body must be a JSON object, in UTF-8");
  if (is_deeper_than(body, kDeepestNesting))
    fail<BadInput>("the request's body is nested more than {} levels deep", kDeepestNesting);
  return body;
}

}  // namespace millrace::coordinator
