#include "base/json.hpp"
#include "cli/bench/rank_processes.hpp"
#include "cli/commands.hpp"
#include "solver/exchange_benchmark.hpp"

namespace millrace::inline cli {
namespace {

struct ExchangeOptions {
  std::optional<Index> workers;
  std::vector<Index> bytes{64, 1024, 16384};
  Index rounds = 20;
  std::string exchange = "auto";
  bool neighbours = false;
  bool json = false;
  RankOptions ranks;
};

void print_cost(const ExchangeOptions& options, Index workers, Index bytes,
                const ExchangeCost& cost) {
  if (options.json) {
    const Json line{{"workers", workers},
                    {"exchange", options.neighbours ? "neighbours" : options.exchange},
                    {"message_bytes", bytes},
                    {"seconds", cost.seconds},
                    {"processor_seconds", cost.processor_seconds},
                    {"machine_busy_seconds", cost.machine_busy_seconds},
                    {"bytes_sent", cost.bytes_sent},
                    {"messages_sent", cost.messages_sent},
                    {"peers", cost.most_peers}};
    return fmt::print("{}\n", line.dump());
  }
  fmt::print(
      "{:>9} bytes: {:9.3f} ms a round; a rank uses {:.3f} ms of processor, sends {:.0f} messages "
      "at {:.1f} MB/s, and has {} peers\n",
      bytes, 1e3 * cost.seconds, 1e3 * cost.processor_seconds, cost.messages_sent,
      cost.bytes_sent / cost.seconds / 1e6, cost.most_peers);
}

void bench_exchange(const ExchangeOptions& options) {
  const Index workers = options.workers.value_or(options.ranks.peer_count().value_or(2));
  require_range("--workers", workers, 2, 100'000);
  require_range("--rounds", options.rounds, 1, 100'000'000);
  for (const Index bytes : options.bytes) require_range("--bytes", bytes, 0, Index{1} << 30);
  const auto routing = parse_choice<Routing>("--exchange", options.exchange);
  const auto time = options.neighbours ? time_neighbours : time_all_to_all;
  run_ranks(options.ranks, Layout::of_ranks(workers, 1), routing, [&](Team& team) {
    for (const Index bytes : options.bytes) {
      const ExchangeCost cost = time(team, bytes, options.rounds);
      if (team.rank() == Rank(0)) print_cost(options, workers, bytes, cost);
    }
  });
}

}  // namespace

Command bench_exchange_command() {
  const auto options = std::make_shared<ExchangeOptions>();
  Command command{"bench-exchange",
                  "Time a transpose's all-to-all exchange, without a cluster",
                  {{"--workers", &options->workers, "Ranks, each its own process"},
                   {"--bytes", &options->bytes, "Sizes of the message from one rank to another"},
                   {"--rounds", &options->rounds, "Exchanges to time at each size"},
                   {"--exchange", &options->exchange, "auto, direct or two-level"},
                   {"--neighbours", &options->neighbours, "Exchange only with two neighbours"},
                   {"--json", &options->json, "Print a JSON object for each size"}},
                  [options] { bench_exchange(*options); }};
  options->ranks.add_to(command.options);
  return command;
}

}  // namespace millrace::inline cli
