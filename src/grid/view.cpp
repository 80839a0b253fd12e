#include "grid/view.hpp"

#include "base/bit_sum.hpp"
#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/wrong_bits.hpp"

namespace millrace::inline grid {

AnyView sub_view(const AnyView& any, const Box& part) {
  return std::visit([&](const auto& view) { return AnyView(view.sub(part)); }, any);
}

void copy_overlap(const SplitView& from, const View& to) {
  const Box shared = from.box().intersect(to.box);
  if (shared.empty()) return;
  for (Index j = shared.y.begin; j < shared.y.end; ++j) {
    const View plane = to.sub({{j, j + 1}, shared.z, shared.x});
    std::visit([&](const auto& view) { copy_overlap(view, plane); }, from.fluctuation);
    if (from.profile == nullptr) continue;
    for (Index k = shared.z.begin; k < shared.z.end; ++k)
      for (double& value : std::span(plane.line(j, k), shared.x.size())) value += from.profile[j];
  }
}

void copy_parts(const SplitView& from, const AnyView& fluctuation, std::span<double> profile) {
  const Box& box = box_of(fluctuation);
  const Box shared = from.box().intersect(box);
  if (shared.empty()) return;
  std::visit(
      [&]<class Real>(const BasicView<Real>& to) {
        const auto* values = std::get_if<BasicView<const Real>>(&from.fluctuation);
        if (values == nullptr) fail("an array cannot be copied exactly into the other precision");
        if (values->sub(shared).first != to.sub(shared).first) copy_overlap(*values, to);
      },
      fluctuation);
  for (Index j = shared.y.begin; j < shared.y.end; ++j)
    profile[j - box.y.begin] = from.profile != nullptr ? from.profile[j] : 0;
}

WordSum word_sum(ByteView bytes) {
  return bit_sum(reinterpret_cast<const float*>(bytes.data()),
                 std::ssize(bytes) / Index{sizeof(float)});
}

WordSum word_sum(std::span<const double> values) { return word_sum(bytes_of(values)); }

WordSum word_sum(const AnyView& cells, std::span<const double> profile) {
  const Box& box = box_of(cells);
  WordSum sum = word_sum(profile);
  if (box.empty()) return sum;
  std::visit(
      [&]<class Real>(const BasicView<Real>& view) {
        constexpr Index kWords = std::is_same_v<Real, double> ? 2 : 1;
        for (Index j = box.y.begin; j < box.y.end; ++j)
          sum += bit_sum(reinterpret_cast<const float*>(view.line(j, box.z.begin)),
                         kWords * box.x.size(), box.z.size(), kWords * view.stride_z);
      },
      cells);
  return sum;
}

void require_as_read(WordSum found, WordSum read, std::string_view name) {
  if (found != read) throw WrongBits(fmt::format("\"{}\", after it was read", name));
}

WordSum ArraySource::read_summed(std::string_view name, const View& into) {
  read(name, into);
  return word_sum(into);
}

void SummingSource::read(std::string_view name, const View& into) {
  const WordSum sum = read_summed(name, into);
  require_as_read(word_sum(into), sum, name);
}

WordSum ArraySource::read_split(std::string_view name, const AnyView&, std::span<double>) {
  fail("\"{}\" is not stored as a profile and a fluctuation", name);
}

}  // namespace millrace::inline grid
