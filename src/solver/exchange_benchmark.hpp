// Measures the message layer alone. Every rank calls each function, and gets the same answer.
#pragma once

#include "messages/team.hpp"

namespace millrace::inline solver {

// A round's means, over the rounds and then over the ranks.
struct ExchangeCost {
  double seconds = 0;
  double processor_seconds = 0;
  double machine_busy_seconds = 0;
  double bytes_sent = 0;
  double messages_sent = 0;
  Index most_peers = 0;
};

// An all-to-all along each row, routed as the team says. It checks what arrives.
ExchangeCost time_all_to_all(Team& team, Index message_bytes, Index rounds);

// A message to each of the two neighbours in the row.
ExchangeCost time_neighbours(Team& team, Index message_bytes, Index rounds);

}  // namespace millrace::inline solver
