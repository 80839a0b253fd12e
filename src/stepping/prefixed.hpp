// The arrays of a source whose names begin alike, as those of a second flow do in a save.
#pragma once

#include "grid/view.hpp"

namespace millrace::inline stepping {

class Prefixed final : public ArraySource {
 public:
  Prefixed(ArraySource& all, std::string_view prefix) : all_(all), prefix_(prefix) {}

  std::string whole_name(std::string_view name) const { return prefix_ + std::string(name); }

  void read(std::string_view name, const View& into) override { all_.read(whole_name(name), into); }
  WordSum read_summed(std::string_view name, const View& into) override {
    return all_.read_summed(whole_name(name), into);
  }
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override {
    return all_.read_split(whole_name(name), fluctuation, profile);
  }

 private:
  ArraySource& all_;
  std::string prefix_;
};

}  // namespace millrace::inline stepping
