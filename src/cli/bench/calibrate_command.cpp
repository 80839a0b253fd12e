#include "base/json.hpp"
#include "cli/bench/rank_processes.hpp"
#include "cli/commands.hpp"
#include "cluster/protocol/cluster_settings.hpp"
#include "solver/calibration.hpp"

namespace millrace::inline cli {
namespace {

constexpr Index kMostRanks = 64;

struct CalibrateOptions {
  Path cluster;
  Path data_folder;
  std::optional<Index> workers;
  bool json = false;
  RankOptions ranks;
};

void print_figures(const MachineFigures& figures) {
  fmt::print(
      "arithmetic  {:.2f} times the reference core\nnetwork     {:.0f} MB/s out of each machine\n"
      "a message   {:.3f} ms\nan exchange {:.3f} ms\ndisk        {:.0f} MB/s\n",
      figures.arithmetic_speed, figures.network_bytes_per_second / 1e6,
      1e3 * figures.message_seconds, 1e3 * figures.exchange_seconds,
      figures.disk_bytes_per_second / 1e6);
}

void run_calibration(CalibrateOptions options) {
  const Index workers = options.workers.value_or(options.ranks.peer_count().value_or(4));
  require_range("the number of ranks", workers, 2, kMostRanks);
  const ClusterFolder folder{options.cluster};
  std::optional<ClusterSettings> settings;
  if (!options.cluster.empty()) {
    settings = folder.settings();
    if (options.ranks.rank && options.ranks.key_file.empty())
      options.ranks.key_file = folder.key_file();
  }
  if (options.data_folder.empty()) options.data_folder = settings ? options.cluster : ".";
  if (!std::filesystem::is_directory(options.data_folder))
    fail<BadInput>("--data-dir must be a folder, but is {}", options.data_folder.string());

  run_ranks(options.ranks, Layout::of_ranks(workers, 1), Routing::direct, [&](Team& team) {
    const MachineFigures figures = calibrate(team, options.data_folder);
    if (team.rank() != Rank(0)) return;
    options.json ? fmt::print("{}\n", Json(figures).dump()) : print_figures(figures);
    if (!settings) return;
    settings->machine = figures;
    folder.write_settings(*settings);
    fmt::print(stderr, "Written to {}. Coordinators read their copy of it when they start.\n",
               folder.settings_file().string());
  });
}

}  // namespace

Command calibrate_command() {
  const auto options = std::make_shared<CalibrateOptions>();
  Command command{
      "calibrate",
      "Measure idle machines for the cost model that chooses layouts",
      {{"--cluster", &options->cluster, "The cluster folder in which rank 0 stores the figures"},
       {"--data-dir", &options->data_folder, "A folder on the disk that takes saves"},
       {"--workers", &options->workers, "Ranks on this machine, unless --peers names others"},
       {"--json", &options->json, "Print JSON"}},
      [options] { run_calibration(*options); }};
  options->ranks.add_to(command.options);
  return command;
}

}  // namespace millrace::inline cli
