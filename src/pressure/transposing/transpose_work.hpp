// The cost of transpose4 and transpose2.
#pragma once

#include "pressure/pressure_work.hpp"

namespace millrace::inline pressure {

PressureWork transpose_work(const Grid& grid, const Layout& layout, Routing routing);

}  // namespace millrace::inline pressure
