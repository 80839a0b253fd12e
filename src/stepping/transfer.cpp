#include "stepping/transfer.hpp"

namespace millrace {

Transfer::Transfer(Team& team, Rank peer, Tag tag, const std::vector<Patch>& patches)
    : team_(&team), peer_(peer), tag_(tag) {
  for (const Patch& patch : patches)
    for (Index j = patch.y.begin; j < patch.y.end; ++j)
      for (Index k = patch.z.begin; k < patch.z.end; ++k) lines_.push_back({patch.field, j, k});
}

void Transfer::send(std::span<const View> fields) const {
  if (lines_.empty()) return;
  const Index nx = fields[0].box.x.size();
  Message message = team_->mesh.allocate_doubles(std::ssize(lines_) * nx);
  team_->threads.for_each(std::ssize(lines_), [&](Index n, int) {
    const Line& line = lines_[n];
    std::copy_n(fields[line.field].line(line.j, line.k), nx, &message.doubles()[n * nx]);
  });
  team_->mesh.send(peer_, tag_, std::move(message));
}

void Transfer::receive(std::span<const View> fields) const {
  if (lines_.empty()) return;
  const Index nx = fields[0].box.x.size();
  const Message message = team_->mesh.receive(peer_, tag_);
  team_->threads.for_each(std::ssize(lines_), [&](Index n, int) {
    const Line& line = lines_[n];
    double* to = fields[line.field].line(line.j, line.k);
    std::copy_n(&message.doubles()[n * nx], nx, to);
    wrap_line(to, nx);
  });
}

}  // namespace millrace
