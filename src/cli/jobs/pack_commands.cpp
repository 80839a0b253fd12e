#include <fmt/ranges.h>

#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cli/jobs/output_folder.hpp"
#include "cli/jobs/part_tries.hpp"
#include "cli/text.hpp"
#include "cluster/client/packing.hpp"

namespace millrace::inline cli {
namespace {

struct PackOptions {
  std::string job;
  Path folder;
  std::string place;
  std::string part;
  std::optional<Index> workers;
};

void pack(const Client& client, const PackOptions& options) {
  const Part part = options.part.empty() ? Part{} : Part::parse(options.part);
  create_output_folder(options.folder);
  Step step;
  try_part(options.folder, part,
           [&](Try turn) { step = pack_job(client, options.job, options.folder, part, turn); });
  fmt::print("Packed {}job {} as of step {}\n",
             part.count > 1 ? fmt::format("part {} of ", options.part) : "", options.job, step);
}

void unpack(const Client& client, const PackOptions& options) {
  const auto only = options.part.empty() ? std::nullopt : std::optional(Part::parse(options.part));
  const std::string address = place_address(options.place);
  const bool is_kept = is_kept_copy(address);
  if (is_kept && only) throw BadInput("a kept copy has no parts; leave out --part");
  const Unpacked made = is_kept ? unpack_kept_copy(client, address, options.workers)
                                : unpack_folder(client, options.place, only, options.workers);
  if (made.is_whole)
    remark_warnings(made.warnings);
  else
    remark(fmt::format("Job {} waits for the pack's other parts: {}", made.job,
                       fmt::join(made.missing, ", ")));
  fmt::print("{}\n", made.job);
  std::fflush(stdout);
  if (only) return;
  try {
    close_unpacking(client, made.job);
  } catch (const std::runtime_error& error) {
    remark(fmt::format("The next `unpack` of this pack may give the same job: {}", error.what()));
  }
}

}  // namespace

std::vector<Command> pack_commands() {
  const auto options = std::make_shared<PackOptions>();
  return {client_command("pack", "Write all that a job needs to go on in another cluster",
                         {job_option(options->job),
                          {"--out", &options->folder, "The folder to write into", kRequired},
                          {"--part", &options->part, "K/N: only part K of N"}},
                         [options](Client& client) { pack(client, *options); }),
          client_command("unpack", "Make a pack a job of this cluster, and print its id",
                         {{"PLACE", &options->place,
                           "The folder that pack wrote, or a kept copy's place", kRequired},
                          {"--part", &options->part, "K/N: send only that part, as it was packed"},
                          workers_option(options->workers)},
                         [options](Client& client) { unpack(client, *options); })};
}

}  // namespace millrace::inline cli
