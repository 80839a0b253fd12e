// Ranks joined by the TCP mesh without a coordinator, for commands that measure.
#pragma once

#include <functional>

#include "cli/command.hpp"
#include "messages/team.hpp"

namespace millrace::inline cli {

struct RankOptions {
  std::optional<Index> rank;
  std::string peers;
  Index port = 7450;
  Path key_file;
  Index threads = 1;
  std::optional<Index> listener;

  void add_to(std::vector<Option>& options);
  // How many --peers names, if it is given.
  std::optional<Index> peer_count() const;
};

// From "2x4". Throws BadInput.
std::array<Index, 2> parse_shape(const std::string& text);

// A PressureMethod, Scheme or Routing by its name in a case file. Throws BadInput.
template <class Choice>
Choice parse_choice(std::string_view option, const std::string& name);

// With --rank, runs `body` as that rank. Without, starts this same command line once for each rank
// on this machine, and waits for them all.
void run_ranks(const RankOptions& options, const Layout& layout, Routing routing,
               const std::function<void(Team&)>& body);

}  // namespace millrace::inline cli
