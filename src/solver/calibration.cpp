#include "solver/calibration.hpp"

#include <fcntl.h>

#include "base/quantile.hpp"
#include "case/case_file.hpp"
#include "messages/reduction.hpp"
#include "solver/exchange_benchmark.hpp"
#include "solver/step_benchmark.hpp"

namespace millrace::inline solver {
namespace {

// Too large for any cache, like a worker's share of a real job.
constexpr std::string_view kYardstick = R"(
[grid]
size = [12.566, 2.0, 4.189]
cells = [256, 64, 128]
[flow]
re_bulk = 2800
[time]
steps = 100
)";

constexpr Index kTinyBytes = 8;
constexpr Index kTinyRounds = 200;
constexpr Index kBulkBytesPerRound = 16'000'000;
constexpr Index kBulkRounds = 8;
constexpr Index kDiskChunkBytes = Index{4} << 20;
constexpr Index kDiskChunks = 64;

// How much longer a step takes here than the model says that it does on the reference machine.
double arithmetic_slowness() {
  const Case settings = parse_case(kYardstick, "the calibration case");
  const Layout layout = *choose_layout(settings, 1, {});
  double seconds = 0;
  run_in_process(layout, 1, [&](Team& alone) {
    seconds = median(benchmark_steps(settings, alone, {.steps = 15}).step_seconds);
  });
  return seconds / estimate(settings, layout, {}).seconds_per_step;
}

double disk_seconds_per_byte(const Path& folder) {
  File file(folder / ("calibration-" + to_hex(random_bytes(8))), O_WRONLY | O_CREAT | O_EXCL);
  std::filesystem::remove(file.path());
  const Bytes chunk = random_bytes(kDiskChunkBytes);
  const double began = monotonic_seconds();
  for (Index count = 0; count < kDiskChunks; ++count) file.write_at(count * kDiskChunkBytes, chunk);
  file.sync();
  return (monotonic_seconds() - began) / (kDiskChunks * kDiskChunkBytes);
}

}  // namespace

MachineFigures calibrate(Team& team, const Path& disk_folder) {
  MachineFigures figures;
  const auto ranks = static_cast<double>(team.layout.ranks());
  const ExchangeCost neighbours = time_neighbours(team, kTinyBytes, kTinyRounds);
  figures.exchange_seconds = neighbours.seconds;

  // What an all-to-all takes beyond an exchange with neighbours is the price of its extra messages.
  // A few ranks send none extra, but a message costs at least the processor time that it uses.
  const ExchangeCost tiny = time_all_to_all(team, kTinyBytes, kTinyRounds);
  const double extra_messages = std::max(ranks - 3, 1.0);
  figures.message_seconds = std::max((tiny.seconds - neighbours.seconds) / extra_messages,
                                     tiny.processor_seconds / tiny.messages_sent);

  const ExchangeCost bulk =
      time_all_to_all(team, kBulkBytesPerRound / team.layout.ranks(), kBulkRounds);
  figures.network_bytes_per_second = bulk.bytes_sent / bulk.seconds;

  std::array slowness{arithmetic_slowness(), disk_seconds_per_byte(disk_folder)};
  Reduction sum(team, Reduction::Over::job, Reduction::To::all, std::ssize(slowness), 0);
  sum.start(slowness);
  sum.finish(slowness);
  figures.arithmetic_speed = ranks / slowness[0];
  figures.disk_bytes_per_second = ranks / slowness[1];
  return figures;
}

}  // namespace millrace::inline solver
