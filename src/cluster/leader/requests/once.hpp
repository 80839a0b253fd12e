// A client sends a request again when it hears nothing, and the first try may arrive at any time
// after that. All tries have the same key, which is stored together with what the order changed.
#pragma once

#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {

// Tells the request from any other. Nothing if it has no key.
std::optional<std::uint64_t> mark_of(const Request& request);
// The same by the body's `request_id`, if it has one, which may stand for several requests.
std::optional<std::uint64_t> mark_by_id(const Request& request);

bool has_mark(const std::vector<std::uint64_t>& marks, std::optional<std::uint64_t> mark);
// The oldest gives way once there are a thousand.
void add_mark(std::vector<std::uint64_t>& marks, std::optional<std::uint64_t> mark);

// A try may also arrive after its client has given up, and after later orders. So it names the turn
// at which it was made, and this throws if what it would change has had an order since, at
// `latest`.
void require_no_order_since(const Cluster& cluster, const Request& request, const Turn& latest);

// Calls `act`, unless another try of the request has been refused. That refusal is thrown again.
// `taken` must be a part of `record`.
void keep_refusal(Cluster& cluster, const Request& request, const RecordId& record,
                  TakenOrders& taken, const std::function<void()>& act);

// Calls `act`, unless another try of the request has been carried out or refused, or a later
// order has. A refusal is thrown again. `taken` must be a part of `record`, which is what `act`
// changes.
void carry_out_once(Cluster& cluster, const Request& request, const RecordId& record,
                    TakenOrders& taken, const std::function<void()>& act);

}  // namespace millrace::leader
