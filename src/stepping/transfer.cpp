// A message is the place where each run's code ends, and then the codes, all in 64-bit words.
#include "stepping/transfer.hpp"

#include <atomic>
#include <cstring>

#include "base/error.hpp"

namespace millrace {
namespace {

constexpr Index kLongestRun = 32;
constexpr Index kWordBytes = sizeof(std::uint64_t);

std::span<std::uint64_t> words_of(const Message& message) {
  return {reinterpret_cast<std::uint64_t*>(message.bytes().data()), message.doubles().size()};
}

}  // namespace

Transfer::Transfer(const Block& block, Rank peer, Tag tag, const std::vector<Patch>& patches)
    : block_(&block), peer_(peer), tag_(tag), zeros_(line_stride(block.grid.nx)) {
  for (const Patch& patch : patches)
    for (const Range y : split(patch.y, kLongestRun))
      for (const Range z : split(patch.z, kLongestRun)) runs_.push_back({patch.field, y, z});
  room_.push_back(head());
  for (const Patch& run : runs_)
    room_.push_back(room_.back() + longest_code(run.y.size() * run.z.size(), block.grid.nx));
}

Index Transfer::head() const { return round_up(std::ssize(runs_), kVectorDoubles); }

LineRun Transfer::lines_of(const Patch& run, Cargo cargo) const {
  const auto stride = [&](const View& view) {
    return run.y.size() > 1 ? view.stride_y : view.stride_z;
  };
  const View& field = cargo.fields[run.field];
  LineRun lines{field.line(run.y.begin, run.z.begin), stride(field),  zeros_.data(), 0,
                run.y.size() * run.z.size(),          block_->grid.nx};
  if (!cargo.references.empty() && cargo.references[run.field].first != nullptr) {
    lines.reference = cargo.references[run.field].line(run.y.begin, run.z.begin);
    lines.reference_stride = stride(cargo.references[run.field]);
  }
  return lines;
}

void Transfer::send(Cargo cargo) const {
  if (runs_.empty()) return;
  Team& team = block_->team;
  Message message = team.mesh.allocate(room_.back() * kWordBytes);
  const std::span<std::uint64_t> words = words_of(message);
  std::fill_n(words.begin(), head(), 0);
  const auto encode = [&](Index run, Index at) {
    words[run] = encode_lines(lines_of(runs_[run], cargo), &words[at]);
  };
  const bool shared = team.threads.size() > 1;
  if (shared)
    team.threads.for_each(std::ssize(runs_), [&](Index run, int) { encode(run, room_[run]); });
  Index end = head();
  for (Index run = 0; run < std::ssize(runs_); ++run) {
    if (shared) {
      std::memmove(&words[end], &words[room_[run]], words[run] * kWordBytes);
    } else {
      encode(run, end);
    }
    end += static_cast<Index>(words[run]);
    words[run] = end;
  }
  message.shrink(end * kWordBytes);
  team.mesh.send(peer_, tag_, std::move(message));
}

void Transfer::receive(Cargo cargo) const {
  if (runs_.empty()) return;
  const Message message = block_->team.mesh.receive(peer_, tag_);
  const std::span<const std::uint64_t> words = words_of(message);
  std::atomic<bool> sound = std::ssize(words) >= head();
  block_->team.threads.for_each(sound ? std::ssize(runs_) : 0, [&](Index run, int) {
    const std::uint64_t begin = run == 0 ? head() : words[run - 1];
    const std::uint64_t end = words[run];
    if (begin > end || end > words.size() ||
        !decode_lines(lines_of(runs_[run], cargo), words.subspan(begin, end - begin)))
      sound = false;
  });
  if (!sound) fail("rank {} sent a halo that does not fit this block", peer_);
}

}  // namespace millrace
