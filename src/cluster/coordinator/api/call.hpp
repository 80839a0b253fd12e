// One authenticated request of the HTTP API, and the functions that answer them.
#pragma once

#include <charconv>

#include "cluster/coordinator/api/budget.hpp"
#include "cluster/coordinator/api/plot_cache.hpp"
#include "cluster/coordinator/leadership.hpp"
#include "cluster/coordinator/rekeyer.hpp"
#include "cluster/coordinator/store/peers.hpp"

namespace millrace::coordinator {

using leader::Detail, leader::Selected, leader::Selection, leader::WorkerEntry;

inline constexpr const char* kAdministrator = "admin";

inline constexpr std::array kJobStates{"queued",   "running", "recovering", "paused",
                                       "finished", "failed",  "cancelled"};

// Of a dataset's box, or of an uploaded slab.
inline constexpr Index kLargestTransfer = Index{64} << 20;

struct Call {
  const IncomingRequest& request;
  std::vector<std::string> arguments;  // the path's variable parts
  std::string user;
  bool administrator = false;
  Leadership& leadership;
  const Site& site;
  const Peers& peers;
  Rekeyer& rekeyer;
  const ClusterKey& key;
  PlotCache& plots;
  Budget& row_values;

  // Hands a change to the leader, and returns once it is durable or refused.
  Reply ask(const std::string& action, const std::string& target, Json body) const {
    return leadership.submit({user, administrator, action, target, std::move(body), request.key});
  }
};

inline HttpResponse response_for(const Reply& reply) {
  return json_response(reply.body, reply.status);
}

// Throws BadInput, naming `what`, unless `text` is a number from `least` to `most`.
template <class T>
T parse_number(std::string_view what, std::string_view text, T least, T most) {
  T value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() ||
      !(least <= value && value <= most))
    fail<BadInput>("{} must be a number from {} to {}", what, least, most);
  return value;
}

template <class T>
T parameter(const Call& call, const std::string& name, T otherwise, T least, T most) {
  const auto found = call.request.query.find(name);
  return found == call.request.query.end() ? otherwise
                                           : parse_number(name, found->second, least, most);
}

// list_calls.cpp
Selected<Json> jobs_of(const Call& call, const Selection& selection);
Selected<WorkerEntry> workers_of(const Call& call, const Selection& selection);
HttpResponse show_jobs(const Call& call);
HttpResponse show_page_of_jobs(const Call& call);
HttpResponse show_nodes(const Call& call);
HttpResponse show_page_of_nodes(const Call& call);

// job_calls.cpp
Json brief_status_of(const Call& call);
HttpResponse submit_job(const Call& call);
HttpResponse change_job(const Call& call);
HttpResponse show_job(const Call& call);
HttpResponse show_logs(const Call& call);
HttpResponse show_rows(const Call& call);

// plot_call.cpp
HttpResponse show_plots(const Call& call);

// data_calls.cpp
DatasetId dataset_in(const Json& body);
DatasetAccess access_to(const Call& call, const DatasetId& id);
HttpResponse show_header(const Call& call);
HttpResponse read_box(const Call& call);
HttpResponse begin_upload(const Call& call);
HttpResponse upload_slab(const Call& call);
HttpResponse place_slab(const Call& call);
HttpResponse accept_slab(const Call& call);
HttpResponse unpack_job(const Call& call);

// keep_calls.cpp
HttpResponse show_keeping(const Call& call);
HttpResponse try_target(const Call& call);
HttpResponse change_keeping(const Call& call);
HttpResponse fetch_slabs(const Call& call);

// cluster_calls.cpp
Json coordinators_of(const Call& call, Index workers);
HttpResponse drain_node(const Call& call);
HttpResponse remove_node(const Call& call);
HttpResponse accept_loss(const Call& call);
HttpResponse wind_down(const Call& call);
HttpResponse rekey(const Call& call);
HttpResponse show_usage(const Call& call);
HttpResponse show_user(const Call& call);
HttpResponse show_users(const Call& call);
HttpResponse add_user(const Call& call);
HttpResponse remove_user(const Call& call);

}  // namespace millrace::coordinator
