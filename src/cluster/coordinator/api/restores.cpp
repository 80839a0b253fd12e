#include "cluster/coordinator/api/restores.hpp"

#include <spdlog/spdlog.h>

#include "base/json.hpp"
#include "cluster/coordinator/store/advice.hpp"

namespace millrace::coordinator {

Restores::Outcome Restores::ask(const IncomingRequest& request) {
  const Json body = json_body(request);
  const Assembly view = peers_.view();
  if (body.value("if_all_are_copies", false)) {
    const bool are_copies = std::ranges::all_of(view.answering, [](const auto& each) {
      return each.second.is_copy || !each.second.has_records;
    });
    if (are_copies) follow_advice();
    return are_copies || peers_.own().awaits_restore_from.empty() ? Outcome::pending
                                                                  : Outcome::declined;
  }
  const auto source = body.value("from", std::string());
  const bool discards_newer = body.value("discard_newer", false);
  if (!site_.find(source)) fail<BadInput>("the cluster has no coordinator named '{}'", source);
  if (site_.alone())
    throw BadInput(
        "a lone coordinator goes on from whatever data folder it has. If its volume has been "
        "rolled back, stop it, and give this command with --data");
  if (source != site_.own.name) return Outcome::pending;

  const std::lock_guard lock(mutex_);
  const Contender& own = view.answering.at(source);
  if (own.order || own.disk.founding) {
    taken_ = request.key;
    return Outcome::pending;
  }
  if (taken_ == request.key && has_majority_quorum(view, source)) return Outcome::done;
  if (const auto objection = objection_to_restore(view, discards_newer))
    fail<BadInput>("nothing was done, because {}", *objection);
  const auto latest = latest_of(view);
  if (!latest || !peers_.has_asked_all() || std::ssize(view.answering) < site_.majority())
    return Outcome::pending;
  spdlog::warn("the administrator restores the cluster from this coordinator's records");
  taken_ = request.key;
  peers_.give_order(
      {.gives_up = discards_newer ? *view.answering.at(*latest).progress : LastChange{}});
  return Outcome::pending;
}

void Restores::follow_advice() {
  if (peers_.own().awaits_restore_from == site_.own.name) peers_.give_order({});
}

}  // namespace millrace::coordinator
