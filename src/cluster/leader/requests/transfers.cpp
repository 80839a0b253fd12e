#include "cluster/leader/requests/transfers.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/requests/job_orders.hpp"
#include "cluster/leader/requests/once.hpp"

namespace millrace::leader {
namespace {

constexpr Index kMostTransfers = 16;  // that are remembered for one job and user
constexpr Index kMostFolders = 32;    // for one of those
constexpr Index kMostAtWork = 4 * kMostParts;

// A new leader keeps every dataset for as long as a hold lasts, and presumes clients at work.
TransferLease& lease_of(Job& job, const std::string& name) {
  return job.leases.try_emplace(name, TransferLease{kHoldSeconds, {{"earlier", kHoldSeconds}}})
      .first->second;
}

bool is_complete(const SharedTransfer& transfer) {
  return std::ranges::count(transfer.done, false) == 0;
}

// Each part that began has failed, so there is nothing for another to fit.
bool is_abandoned(const SharedTransfer& transfer) {
  return transfer.at_work.empty() && std::ranges::count(transfer.done, true) == 0;
}

bool has_clients(const Cluster& cluster, const TransferLease& lease) {
  return std::ranges::any_of(lease.clients,
                             [&](const auto& client) { return client.second >= cluster.now; });
}

// Of what ends its id, which all tries of the request for it have in common.
std::uint64_t mark_of_hold(const std::string& hold) {
  return checksum(bytes_of(hold.substr(hold.rfind('.') + 1)));
}

}  // namespace

TransferPart::TransferPart(Cluster& cluster, Job& job, const Request& request)
    : cluster_(cluster),
      job_(job),
      count_(count_field(request.body, "parts", kMostParts)),
      place_(count_field(request.body, "part", count_) - 1),
      user_(request.user),
      is_pack_(request.body.contains("pack")),
      name_(fmt::format("{} parts of {}'s {}", count_, user_, is_pack_ ? "pack" : "export")),
      is_repeat_(field<bool>(request.body, "repeat") == true),
      folder_(field<std::uint64_t>(request.body, "folder")),
      finds_files_(field<bool>(request.body, "finds_files")) {}

SharedTransfer* TransferPart::current() const {
  std::vector<SharedTransfer>& transfers = job_.progress().transfers;
  const auto found = std::ranges::find(transfers, name_, &SharedTransfer::name);
  return found == transfers.end() ? nullptr : &*found;
}

// When all the parts are run again after one has failed, that one may be at work already.
const SharedTransfer* TransferPart::to_join() const {
  const SharedTransfer* const transfer = current();
  if (transfer == nullptr || is_abandoned(*transfer)) return nullptr;
  if (!transfer->done[place_]) return transfer;
  return !is_complete(*transfer) && has_clients(cluster_, lease_of(job_, name_)) ? transfer
                                                                                 : nullptr;
}

bool TransferPart::has_ended(const std::string& hold) const {
  return current() != nullptr && has_mark(current()->ended, mark_of_hold(hold));
}

bool TransferPart::remembers(const std::string& hold, const std::optional<DatasetId>& save,
                             std::optional<std::uint64_t> contents) const {
  const SharedTransfer* const transfer = current();
  return transfer != nullptr &&
         ((transfer->save == save && (!contents || transfer->contents == contents)) ||
          std::ranges::count(transfer->at_work, hold, &PartAtWork::hold) > 0);
}

void TransferPart::refuse_if_late(const SharedTransfer& transfer) const {
  for (const PartAtWork& other : transfer.at_work)
    if (other.place != place_ && other.save == transfer.save) refuse(other.save, other.place);
  const auto done = std::ranges::find(transfer.done, true);
  if (done == transfer.done.end() || transfer.done[place_]) return;
  refuse(transfer.save, done - transfer.done.begin());
}

void TransferPart::refuse_if_in_doubt(std::uint64_t contents) const {
  const SharedTransfer* const transfer = current();
  if (transfer != nullptr && to_join() == nullptr && transfer->contents != contents &&
      finds_files_ == true && !transfer->repeated.empty() && !transfer->repeated.contains(place_))
    refuse(transfer->save, *transfer->repeated.begin());
}

PartlyFilled* TransferPart::own_folder() const {
  SharedTransfer* const transfer = current();
  if (transfer == nullptr || !folder_) return nullptr;
  const auto found = std::ranges::find(transfer->folders, *folder_, &PartlyFilled::folder);
  return found == transfer->folders.end() ? nullptr : &*found;
}

// One user's transfers into two folders have one name, and each may take the other's place.
void TransferPart::refuse_if_apart(const std::optional<DatasetId>& save) const {
  if (current() == nullptr || !folder_) return;
  for (const PartAtWork& other : current()->at_work)
    if (other.place != place_ && other.folder == folder_ && other.save != save)
      refuse(other.save, other.place);
  const PartlyFilled* const own = own_folder();
  if (own != nullptr && finds_files_ == true && own->save != save && !own->parts.empty() &&
      !own->parts.contains(place_))
    refuse(own->save, *own->parts.begin());
}

void TransferPart::enter_folder(const std::optional<DatasetId>& save) const {
  if (PartlyFilled* const own = own_folder(); own != nullptr && own->save != save)
    *own = {own->folder, save};
}

void TransferPart::fill_folder(const std::optional<DatasetId>& save) const {
  if (current() == nullptr || !folder_) return;
  std::vector<PartlyFilled>& folders = current()->folders;
  if (own_folder() == nullptr) {
    if (std::ssize(folders) == kMostFolders) folders.erase(folders.begin());
    folders.push_back({*folder_, save});
  }
  PartlyFilled& own = *own_folder();
  if (own.save != save) return;
  own.parts.insert(place_);
  if (std::ssize(own.parts) == count_) folders.erase(folders.begin() + (&own - folders.data()));
  cluster_.touch(job_.id);
}

void TransferPart::refuse(const std::optional<DatasetId>& save, Index written) const {
  ++lease_of(job_, name_).tries[place_];
  fail<Refused>(
      "part {0}/{1} was written as of step {2}, and the job's data has changed since; the parts "
      "must be of one save, so run part {0}/{1} again, and then all the others within a minute{3}",
      written + 1, count_, save ? save->step : Step(),
      is_pack_ ? ", all into empty folders, since a part does not replace an earlier pack" : "");
}

// A transfer is forgotten only once it is over, and then only for another of the same user.
void TransferPart::make_room() const {
  std::vector<SharedTransfer>& transfers = job_.progress().transfers;
  if (std::ranges::count(transfers, user_, &SharedTransfer::user) < kMostTransfers) return;
  const auto over = std::ranges::find_if(transfers, [&](const SharedTransfer& old) {
    return old.user == user_ && (old.lapsed || is_complete(old));
  });
  if (over == transfers.end())
    fail<Refused>("a user may have {} exports or packs by parts of one job under way",
                  kMostTransfers);
  job_.leases.erase(over->name);
  transfers.erase(over);
}

void TransferPart::begin(const std::string& hold, const std::optional<DatasetId>& save,
                         std::uint64_t contents) {
  SharedTransfer fresh{name_, save, contents, std::vector<bool>(count_), false, user_};
  std::vector<SharedTransfer>& transfers = job_.progress().transfers;
  SharedTransfer* const transfer = current();
  if (transfer != nullptr) {
    if (std::ssize(transfer->at_work) >= kMostAtWork)
      fail<Refused>("at most {} parts of one export or pack may be at work at once", kMostAtWork);
    // Its client may be at work on what an earlier try of this request was given.
    for (const PartAtWork& earlier : transfer->at_work)
      if (mark_of_hold(earlier.hold) == mark_of_hold(hold) && earlier.save != save)
        refuse(earlier.save, place_);
    fresh.folders = transfer->folders;
    fresh.at_work = transfer->at_work;
    fresh.ended = transfer->ended;
  }
  if (transfer == nullptr || transfer->save != save || transfer->contents != contents) {
    std::erase_if(transfers, [&](const SharedTransfer& old) { return old.name == name_; });
    make_room();
    transfers.push_back(fresh);
    job_.leases[name_].clients.clear();
  } else if (transfer->done[place_]) {
    // While the job is at rest, a part that is fetched again may belong with those that were done.
    if (job_.life().is_active() || !job_.has_let_go() || finds_files_ == false)
      *transfer = fresh;
    else
      transfer->repeated.insert(place_);
    if (std::ssize(transfer->repeated) == count_) transfer->repeated.clear();
  }
  TransferLease& lease = lease_of(job_, name_);
  if (!lease.clients.contains(hold)) lease.tries[place_] += is_repeat_ ? 2 : 1;
  // This run of the part takes the place of any that was killed.
  std::erase_if(current()->at_work, [&](const PartAtWork& earlier) {
    return earlier.place == place_ && earlier.folder == folder_;
  });
  current()->at_work.push_back({hold, place_, folder_, save});
  enter_folder(save);
  renew(hold, save);
  cluster_.touch(job_.id);
}

void TransferPart::renew(const std::string& hold, const std::optional<DatasetId>& save) {
  SharedTransfer* const transfer = current();
  if (transfer == nullptr) return;
  TransferLease& lease = lease_of(job_, name_);
  std::erase_if(lease.at_work, [&](const auto& client) { return client.second < cluster_.now; });
  lease.at_work[hold] = cluster_.now + kHoldSeconds;
  if (transfer->save != save) return;
  std::erase_if(lease.clients, [&](const auto& client) { return client.second < cluster_.now; });
  lease.until = lease.clients[hold] = cluster_.now + kHoldSeconds;
  if (std::exchange(transfer->lapsed, false)) cluster_.touch(job_.id);
}

bool TransferPart::release(const std::string& hold, const std::optional<DatasetId>& save,
                           bool is_done) {
  if (is_done) fill_folder(save);
  SharedTransfer* const transfer = current();
  if (transfer == nullptr) return false;
  add_mark(transfer->ended, mark_of_hold(hold));
  cluster_.touch(job_.id);
  renew(hold, save);
  TransferLease& lease = lease_of(job_, name_);
  std::erase_if(transfer->at_work, [&](const PartAtWork& part) { return part.hold == hold; });
  if (transfer->save != save) return false;
  lease.clients.erase(hold);
  if (!is_done) return !is_complete(*transfer);
  transfer->done[place_] = true;
  const bool had_failed = std::exchange(lease.tries[place_], 0) > 1;
  if (!is_complete(*transfer)) return true;
  // It may have been run again by a loop over all the parts. Those that follow it must not begin
  // another transfer, so they count as late for this one.
  if (had_failed) {
    std::fill(transfer->done.begin() + place_ + 1, transfer->done.end(), false);
    transfer->lapsed = true;
  }
  return false;
}

void expire_transfers(Cluster& cluster) {
  for (auto& [id, job] : cluster.jobs) {
    for (SharedTransfer& transfer : job.progress().transfers) {
      const TransferLease& lease = lease_of(job, transfer.name);
      const auto is_silent = [&](const PartAtWork& part) {
        const double* const until = find(lease.at_work, part.hold);
        return (until != nullptr ? *until : kHoldSeconds) < cluster.now;
      };
      if (std::erase_if(transfer.at_work, is_silent) > 0) cluster.touch(id);
      if (transfer.lapsed || lease.until >= cluster.now) continue;
      transfer.lapsed = true;
      cluster.touch(id);
    }
  }
}

}  // namespace millrace::leader
