#include "cli/jobs/archived_flow.hpp"

#include "base/error.hpp"
#include "files/export/history_note.hpp"

namespace millrace::inline cli {
namespace {

Step step_of(const Json& note) { return note.at("saved_step"); }

}  // namespace

ArchivedFlow::ArchivedFlow(const S3Output& s3, std::function<Json()> latest_status)
    : address_(s3.address()),
      place_(s3.open_within(".millrace-histories")),
      latest_status_(std::move(latest_status)) {
  read_notes();
}

// One that has gone since the listing has been replaced, by one that the listing may lack.
void ArchivedFlow::read_notes() {
  for (bool is_whole = false; !std::exchange(is_whole, true);) {
    for (const auto& [name, size] : place_->list()) {
      if (notes_.contains(name)) continue;
      if (const std::optional<Bytes> text = place_->read_if_there(name); !text)
        is_whole = false;
      else if (Json note = note_in(text_of(*text)); !note.is_null())
        notes_[name] = std::move(note);
      else
        fail<BadInput>("{} has a damaged note of the job's history; name another --out", address_);
    }
  }
}

// Another writer's note may only be newer than the status.
void ArchivedFlow::require_same(const Json& status) const {
  for (const auto& [name, note] : notes_) {
    if (!has_gone_back(status, note)) continue;
    const Json latest = latest_status_(), then = note_of(status);
    if (has_gone_back(latest, note) || (!then.is_null() && has_gone_back(latest, then)))
      fail<BadInput>(
          "job {} has been put back to an earlier save since {} got its output up to step {}, "
          "which may have no other copy; name another --out",
          status.at("job").get<std::string>(), address_, step_of(note));
  }
}

void ArchivedFlow::note(Step step, const Json& status) {
  require_same(status);
  const Json own = note_up_to(step, status);
  if (own.is_null() || noted_ >= step) return;
  const std::string text = own.dump() + "\n";
  const std::string name = fmt::format("{:09}-{:016x}", step.value, checksum(bytes_of(text)));
  place_->write_whole(name, bytes_of(text));
  notes_[name] = own;
  read_notes();
  require_same(status);
  noted_ = step;
  try {
    for (const auto& [other, note] : std::map(notes_)) {
      if (!may_remove_ || step_of(note) >= step) continue;
      place_->remove(other);
      notes_.erase(other);
    }
  } catch (const std::runtime_error&) {
    may_remove_ = false;  // an archive's keys may well lack that right
  }
}

}  // namespace millrace::inline cli
