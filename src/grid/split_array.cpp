#include "grid/split_array.hpp"

namespace millrace::inline grid {

PackedParts::PackedParts(void* memory, const Box& box, bool is_float)
    : profile(static_cast<double*>(memory), box.y.size()) {
  void* const cells = profile.data() + profile.size();
  if (is_float)
    fluctuation = BasicView<float>::packed(static_cast<float*>(cells), box);
  else
    fluctuation = View::packed(static_cast<double*>(cells), box);
}

Index PackedParts::bytes(const Box& box, bool is_float) {
  return box.y.size() * Index{sizeof(double)} + box.size() * ArrayForm{is_float}.value_bytes();
}

SplitView PackedParts::view(bool has_profile) const {
  const double* by_height =
      has_profile && !profile.empty() ? profile.data() - box_of(fluctuation).y.begin : nullptr;
  return std::visit([&](const auto& cells) { return SplitView(cells, by_height); }, fluctuation);
}

SplitArray::SplitArray(const Box& box, ArrayForm form)
    : box_(box), form_(form), memory_(PackedParts::bytes(box, form.is_float)) {}

SplitArray::SplitArray(const SplitView& original) : SplitArray(original.box(), original.form()) {
  copy_parts(original, parts());
}

}  // namespace millrace::inline grid
