// The small part of what the observers save.
#pragma once

#include "base/bytes.hpp"
#include "statistics/windows.hpp"

namespace millrace {

struct ObservedSummary {
  Windows windows;
  double mean_pressure = 0;  // over the volume, of the saved p

  Bytes encoded() const;
  // Refuses a newer format.
  static ObservedSummary decoded(ByteView bytes);
};

}  // namespace millrace
