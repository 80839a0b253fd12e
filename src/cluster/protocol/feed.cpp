#include "cluster/protocol/feed.hpp"

#include "base/json.hpp"

namespace millrace::inline protocol {
namespace {

// Each report renews its worker's.
constexpr double kSubscriptionSeconds = 30;

}  // namespace

MILLRACE_JSON_ENUM(BulletinKind, {BulletinKind::orders, "orders"}, {BulletinKind::wait, "wait"},
                   {BulletinKind::restart, "restart"}, {BulletinKind::summons, "summons"})

Feed::Hearing Feed::hear(double now, const Summary& summary) {
  const bool is_new = summary.process != process_ || summary.session > session_;
  if (!is_new && summary.session < session_) return Hearing::stale;
  if (is_new ? !summary.held : summary.after > last_) return Hearing::unknown;
  if (is_new) {
    *this = {};
    process_ = summary.process;
    session_ = summary.session;
    for (const auto& [job, pages] : *summary.held)
      subscriptions_[job] = {now, version_of(pages), pages};
  }
  last_ = std::max(last_, summary.number);
  for (const Report& report : summary.reports) subscribe(now, report.job);
  return is_new ? Hearing::begun : Hearing::continued;
}

void Feed::subscribe(double now, const JobId& job) {
  if (!job.empty()) subscriptions_[job].wanted_at = now;
}

void Feed::acknowledge(Index number) {
  heard_ = std::max(heard_, number);
  owes_answer_ = true;
}

void Feed::deliver(double now, Envelope envelope) {
  if (heard_ == 0) return;  // it may be older than what the worker holds
  subscribe(now, envelope.job);
  envelopes_.push_back(std::move(envelope));
}

std::optional<Bulletin> Feed::next(double now, const Common& common, const JobSheets& sheets) {
  if (heard_ == 0) return std::nullopt;
  bool has_news = owes_answer_ || !envelopes_.empty() || common.is_news_after(told_);
  // Only a worker that reports can show what it has ceased to want.
  if (std::exchange(owes_answer_, false))
    std::erase_if(subscriptions_, [&](const auto& entry) {
      return now - entry.second.wanted_at > kSubscriptionSeconds + 4 * common.backlog;
    });
  std::vector<SheetChange> changes;
  for (auto& [job, held] : subscriptions_) {
    if (common.is_listening) break;
    const auto found = sheets.find(job);
    if (found == sheets.end()) {
      has_news = has_news || !held.pages.empty();
      held = {held.wanted_at};
      continue;
    }
    const JobSheet& sheet = *found->second;
    SheetChange& change =
        changes.emplace_back(SheetChange{job, sheet.version(), std::ssize(sheet.pages())});
    if (held.version == sheet.version()) continue;
    for (Index place = 0; const auto& page : sheet.pages()) {
      if (place >= std::ssize(held.pages) || held.pages[place] != page->digest)
        change.changed[place] = page->bytes;
      ++place;
    }
    held = {held.wanted_at, sheet.version(), sheet.page_digests()};
    has_news = true;
  }
  if (!has_news) return std::nullopt;
  told_ = common;
  return Bulletin{.session = session_,
                  .common = common,
                  .number = ++bulletins_,
                  .heard = heard_,
                  .sheets = std::move(changes),
                  .envelopes = std::exchange(envelopes_, {})};
}

}  // namespace millrace::inline protocol
