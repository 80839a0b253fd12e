#include "messages/two_level.hpp"

#include <algorithm>
#include <mutex>

#include "grid/routing.hpp"
#include "messages/bundle.hpp"

namespace millrace::inline messages {
namespace {

bool all_have_mail(const auto& queues, std::span<const Index> places) {
  return std::ranges::none_of(places, [&](Index place) { return queues[place].empty(); });
}

std::vector<Rank> ranks_at(const std::vector<Rank>& group, std::span<const Index> places) {
  std::vector<Rank> ranks;
  for (const Index place : places) ranks.push_back(group[place]);
  return ranks;
}

}  // namespace

// Shared with the mesh's handler. It sends while locked, so that rounds leave in order.
struct TwoLevelExchange::Router {
  Router(Mesh& carrier, const std::vector<Rank>& members, Index own_place, Tag first_hop,
         Tag last_hop)
      : mesh(carrier),
        to_relay(first_hop),
        from_relay(last_hop),
        group(members),
        table(std::ssize(members)),
        place(own_place),
        senders(table.senders_through(place)),
        outgoing(group.size()),
        passing(group.size()),
        bundles(senders.size()),
        unread(senders.size()),
        passing_parts(senders.size()) {
    for (Index file = 0; file < table.width(); ++file) files.push_back(table.members_of(file));
  }

  void send(Index to, Message message) {
    const std::lock_guard lock(sending);
    outgoing[to].push(message.allocated() ? std::move(message) : mesh.allocate(0));
    const std::vector<Index>& receivers = files[table.file_of(to)];
    if (!all_have_mail(outgoing, receivers)) return;
    MessageQueue parts;
    Index size = 0;
    for (const Index receiver : receivers) {
      Message part = outgoing[receiver].pop();
      size += bundled_size(part.bytes());
      parts.push(std::move(part));
    }
    Message bundle = mesh.allocate(size);
    for (std::span room = bundle.bytes(); !parts.empty();)
      room = put_part(room, parts.pop().bytes());
    mesh.send(group[table.relay(place, to)], to_relay, std::move(bundle));
  }

  void relay(Rank from, Message arrived) {
    const std::lock_guard lock(relaying);
    passing.at(std::ranges::find(group, from) - group.begin()).push(std::move(arrived));
    if (!all_have_mail(passing, senders)) return;
    for (std::size_t i = 0; i < senders.size(); ++i) {
      bundles[i] = passing[senders[i]].pop();
      unread[i] = bundles[i].bytes();
    }
    for (const Index receiver : files[table.file_of(place)]) pass_on_to(group[receiver]);
    for (Message& bundle : bundles) bundle = {};
  }

  void pass_on_to(Rank receiver) {
    Index size = 0;
    for (std::size_t i = 0; i < senders.size(); ++i) {
      passing_parts[i] = take_part(unread[i]);
      size += bundled_size(passing_parts[i]);
    }
    Message bundle = mesh.allocate(size);
    std::span room = bundle.bytes();
    for (const ByteView part : passing_parts) room = put_part(room, part);
    mesh.send(receiver, from_relay, std::move(bundle));
  }

  Mesh& mesh;
  const Tag to_relay;
  const Tag from_relay;
  const std::vector<Rank> group;
  const RelayTable table;
  const Index place;
  const std::vector<Index> senders;  // whose messages pass through this member
  std::vector<std::vector<Index>> files;

  std::mutex sending;
  std::vector<MessageQueue> outgoing;  // by receiver

  std::mutex relaying;
  std::vector<CheckedQueue> passing;  // by sender
  std::vector<Message> bundles;
  std::vector<ByteView> unread;
  std::vector<ByteView> passing_parts;
};

TwoLevelExchange::TwoLevelExchange(Mesh& mesh, const std::vector<Rank>& group, Index place,
                                   Tag to_relay, Tag from_relay)
    : mesh_(mesh),
      router_(std::make_shared<Router>(mesh, group, place, to_relay, from_relay)),
      from_relays_(mesh, ranks_at(group, router_->files[router_->table.file_of(place)]),
                   router_->from_relay) {
  for (const Index relay : router_->files[router_->table.file_of(place)])
    senders_.push_back(router_->table.senders_through(relay));
  for (const Index sender : router_->senders) mesh.prepare(group[sender], router_->to_relay);
  mesh.on_arrival(router_->to_relay, [router = router_](Rank from, Message bundle) {
    router->relay(from, std::move(bundle));
  });
}

void TwoLevelExchange::send(Index to, Message message) { router_->send(to, std::move(message)); }

Arrival TwoLevelExchange::receive() {
  if (unread_senders_.empty()) {
    Arrival arrival = from_relays_.receive();
    bundle_ = std::move(arrival.message);
    unread_ = bundle_.bytes();
    unread_senders_ = senders_[arrival.from];
  }
  const ByteView part = take_part(unread_);
  Arrival arrival{unread_senders_.front(), mesh_.allocate(std::ssize(part))};
  std::copy(part.begin(), part.end(), arrival.message.bytes().begin());
  unread_senders_ = unread_senders_.subspan(1);
  if (unread_senders_.empty()) bundle_ = {};
  return arrival;
}

}  // namespace millrace::inline messages
