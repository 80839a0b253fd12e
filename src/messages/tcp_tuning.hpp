// What the mesh asks of Linux's TCP and scheduler, and reads back from them. Each request only
// affects speed, so one that the system refuses is done without.
#pragma once

#include "base/numbers.hpp"

namespace millrace::inline messages {

// For a connection that sends bursts of megabytes between idle spells.
void tune_for_bursts(int socket);

// The socket counts as readable only once this much has come.
void set_low_water_mark(int socket, Index bytes);

// Lets the calling thread, when it wakes, interrupt one that is computing on its core.
void prefer_short_turns();

// Since the connection opened.
struct TcpProgress {
  Index bytes_received = 0;
  Index bytes_delivered = 0;
  double seconds_sending = 0;  // with data unacknowledged, though the receiver had room for it
  Index packets_sent = 0;
  Index bare_acknowledgements_sent = 0;
  Index bytes_resent = 0;
};
TcpProgress progress_of(int socket);

}  // namespace millrace::inline messages
