#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {

std::optional<std::string> label(const Json& body, const char* name) {
  auto text = field<std::string>(body, name);
  if (text && text->size() > kLongestLabel)
    fail<BadInput>("{} may have at most {} bytes, but has {}", name, kLongestLabel, text->size());
  return text;
}

Rejection current_rejection() {
  try {
    throw;
  } catch (const Rejection& error) {
    return error;
  } catch (const Refused& error) {
    return {409, error.what()};
  } catch (const BadInput& error) {
    return {400, error.what()};
  } catch (const Json::exception& error) {
    return {400, fmt::format("the request's body is malformed: {}", error.what())};
  }
}

}  // namespace millrace::leader
