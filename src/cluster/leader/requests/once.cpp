#include "cluster/leader/requests/once.hpp"

namespace millrace::leader {
namespace {

constexpr std::size_t kMostMarks = 1000;
constexpr std::size_t kLongestRefusal = 2000;

}  // namespace

std::optional<std::uint64_t> mark_of(const Request& request) {
  if (request.key.empty()) return std::nullopt;
  return checksum(encode(std::array{request.user, request.action, request.target, request.key}));
}

std::optional<std::uint64_t> mark_by_id(const Request& request) {
  const std::string id = field<std::string>(request.body, "request_id").value_or("");
  if (id.empty()) return mark_of(request);
  return checksum(encode(std::array{request.user, request.target, id}));
}

bool has_mark(const std::vector<std::uint64_t>& marks, std::optional<std::uint64_t> mark) {
  return mark && std::ranges::count(marks, *mark) > 0;
}

void add_mark(std::vector<std::uint64_t>& marks, std::optional<std::uint64_t> mark) {
  if (!mark) return;
  if (marks.size() >= kMostMarks) marks.erase(marks.begin());
  marks.push_back(*mark);
}

void require_no_order_since(const Cluster& cluster, const Request& request, const Turn& latest) {
  const auto made = field<Turn>(request.body, "turn");
  // A turn that has yet to come is of terms that a loss of records has undone.
  if (made && *made < latest && latest <= cluster.turn())
    throw Rejection(412, "another order has been carried out since this one was made");
}

void keep_refusal(Cluster& cluster, const Request& request, const RecordId& record,
                  TakenOrders& taken, const std::function<void()>& act) {
  const auto mark = mark_of(request);
  if (!mark) return act();
  if (has_mark(taken.refused, mark)) {
    if (taken.refused.back() == *mark) throw Rejection(taken.last_status, taken.last_refusal);
    throw BadInput("an earlier try of this request was refused; make it anew to see why");
  }
  try {
    act();
  } catch (...) {
    const Rejection refusal = current_rejection();
    if (refusal.status == 503) throw;  // which asks for another try
    add_mark(taken.refused, mark);
    taken.last_status = refusal.status;
    taken.last_refusal = fmt::format("{:.{}}", refusal.what(), kLongestRefusal);
    cluster.touch(record);
    throw;
  }
}

void carry_out_once(Cluster& cluster, const Request& request, const RecordId& record,
                    TakenOrders& taken, const std::function<void()>& act) {
  const auto mark = mark_of(request);
  if (has_mark(taken.done, mark)) return;
  require_no_order_since(cluster, request, taken.turn);
  keep_refusal(cluster, request, record, taken, act);
  add_mark(taken.done, mark);
  taken.turn = cluster.turn();
  cluster.touch(record);
}

}  // namespace millrace::leader
