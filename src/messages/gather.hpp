// Collecting something small from every rank, for reports.
#pragma once

#include <vector>

#include "messages/team.hpp"

namespace millrace::inline messages {

// On rank 0, every rank's `part` in order; elsewhere, nothing. It takes a tag, so it is not for
// steps.
std::vector<Bytes> gather(Team& team, ByteView part);

}  // namespace millrace::inline messages
