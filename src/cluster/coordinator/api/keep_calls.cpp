// Credentials go no further than these calls before they are encrypted.
#include "cluster/coordinator/api/call.hpp"
#include "files/pack/kept_pack.hpp"

namespace millrace::coordinator {
namespace {

// A parser's own message would quote the text, which has the credentials.
Json secret_body(const Call& call) {
  try {
    return json_body(call.request);
  } catch (const std::exception&) {
    throw BadInput("the request's body must be a JSON object");
  }
}

Json administrators_body(const Call& call) {
  if (!call.administrator)
    throw HttpError(403, "only the administrator may change where jobs are kept");
  return secret_body(call);
}

KeptPlace place_in(const Call& call, const Json& body, const char* name) {
  const std::string given = body.at(name);
  const std::string address = place_address(given);
  if (!is_in_s3(given) && (!given.starts_with('/') || address == "/"))
    fail<BadInput>("{} must be s3://BUCKET/PREFIX, or the absolute path of a folder", name);
  return KeptPlace::of({address, body.value("s3", S3Settings())}, call.key);
}

}  // namespace

HttpResponse show_keeping(const Call& call) {
  return json_response(call.leadership.view(std::mem_fn(&Leader::keeping)));
}

HttpResponse try_target(const Call& call) {
  const PlaceAccess target = place_in(call, administrators_body(call), "target").access(call.key);
  try {
    const auto place = Place::open(target);
    const std::string folder = "trial-" + to_hex(random_bytes(8)), name = folder + "/file";
    place->create();
    place->write_whole(name, bytes_of(name));
    if (text_of(place->read_whole(name)) != name)
      fail("a file does not read back as it was written");
    Place::open(target.inside(folder))->list();
    place->remove(name);
    if (!is_in_s3(target.address)) mark_target(*place);
  } catch (const std::runtime_error& error) {
    fail<BadInput>("the leading coordinator cannot use that target: {}", error.what());
  }
  return json_response(Json::object());
}

HttpResponse change_keeping(const Call& call) {
  const Json body = administrators_body(call);
  Json order = Json::object();
  for (const char* const name : {"every", "off", "turn", "tried"})
    if (body.contains(name)) order[name] = body[name];
  if (body.contains("target")) order["place"] = place_in(call, body, "target");
  return response_for(call.ask("keep", "", std::move(order)));
}

HttpResponse fetch_slabs(const Call& call) {
  const Json body = secret_body(call);
  return response_for(call.ask("keep_unpack", call.arguments.at(0),
                               {{"place", place_in(call, body, "place")},
                                {"source", dataset_in(body)},
                                {"shards", body.at("shards")}}));
}

}  // namespace millrace::coordinator
