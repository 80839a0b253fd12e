// Settings that are declared in the file that uses them, so that Case need not name them.
#pragma once

#include <algorithm>
#include <any>
#include <vector>

namespace millrace::inline cases {

// Holds one value of each type, which is that type's default until it is edited.
class OwnSettings {
 public:
  template <class Settings>
  const Settings& of() const {
    static const Settings kDefault{};
    for (const Held& held : held_)
      if (const auto* value = std::any_cast<Settings>(&held.value)) return *value;
    return kDefault;
  }

  // Valid until the next call.
  template <class Settings>
  Settings& edit() {
    for (Held& held : held_)
      if (auto* value = std::any_cast<Settings>(&held.value)) return *value;
    held_.push_back({Settings{}, [](const OwnSettings& a, const OwnSettings& b) {
                       return a.of<Settings>() == b.of<Settings>();
                     }});
    return std::any_cast<Settings&>(held_.back().value);
  }

  bool operator==(const OwnSettings& other) const {
    const auto agrees = [&](const Held& held) { return held.agrees(*this, other); };
    return std::ranges::all_of(held_, agrees) && std::ranges::all_of(other.held_, agrees);
  }

 private:
  struct Held {
    std::any value;
    bool (*agrees)(const OwnSettings&, const OwnSettings&);  // on the value of its type
  };

  std::vector<Held> held_;
};

}  // namespace millrace::inline cases
