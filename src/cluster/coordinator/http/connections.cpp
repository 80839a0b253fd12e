#include "cluster/coordinator/http/connections.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "cluster/coordinator/descriptors.hpp"

namespace millrace::coordinator {
namespace {

// Connections that have given way still hold their descriptors for a moment.
constexpr Index kMostClosing = 16;
constexpr Index kLeastShare = 8;
// Every caller is a stranger until its first head has been read, so they too have a share.
constexpr Index kConnectionsForEachStranger = 8;
constexpr double kCheckSeconds = 0.5;

bool is_closing(const Connection& connection) { return connection.dismissed().stop_requested(); }

}  // namespace

Connection::Connection(Descriptor socket, Serve serve)
    : socket_(std::move(socket)), thread_([this, serve = std::move(serve)] {
        serve(*this);
        close();
        has_finished_ = true;
      }) {}

void Connection::set_caller(Caller caller) {
  const std::lock_guard lock(mutex_);
  caller_ = std::move(caller);
}

Caller Connection::caller() const {
  const std::lock_guard lock(mutex_);
  return caller_;
}

void Connection::close() {
  dismissal_.request_stop();
  ::shutdown(socket(), SHUT_RDWR);
}

// A request that is waiting when its token is revoked has until the next check to say so.
void Connection::close_if_due() {
  if (dismissal_.stop_requested() || monotonic_seconds() > deadline_) return close();
  if (const Caller who = caller(); who.is_revoked && who.is_revoked()) dismissal_.request_stop();
}

Connections::~Connections() {
  for (Connection& connection : all_) connection.close();
}

void Connections::tend() {
  all_.remove_if(std::mem_fn(&Connection::has_finished));
  if (monotonic_seconds() - checked_at_ < kCheckSeconds) return;
  for (Connection& connection : all_) connection.close_if_due();
  checked_at_ = monotonic_seconds();
}

// The oldest of the strangers', if they have more than their share, or else of whoever has most.
Connection* Connections::first_to_give_way() {
  std::map<std::string, std::vector<Connection*>> by_caller;
  for (Connection& connection : all_)
    if (!is_closing(connection)) by_caller[connection.caller().name].push_back(&connection);
  const std::vector<Connection*>* chosen = &by_caller[""];
  if (std::ssize(*chosen) <= std::max(kLeastShare, std::ssize(all_) / kConnectionsForEachStranger))
    for (const auto& [name, own] : by_caller)
      if (own.size() > chosen->size()) chosen = &own;
  return std::ssize(*chosen) > kLeastShare ? chosen->front() : nullptr;
}

void Connections::add(Descriptor socket, const Connection::Serve& serve) {
  const bool is_full = std::ssize(all_) >= most_client_connections();
  if (is_full || !can_spare_a_descriptor()) {
    Connection* const other = first_to_give_way();
    if (other == nullptr || std::ranges::count_if(all_, is_closing) >= kMostClosing) {
      if (is_full) fail("{} are open already", most_client_connections());
      fail("this process is near its limit on open files");
    }
    other->close();
  }
  all_.emplace_back(std::move(socket), serve);
}

}  // namespace millrace::coordinator
