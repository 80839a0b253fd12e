// Runs a case again and again on real solver processes, whose workers and leader it plays. In each
// trial it flips one random bit of one solver's own memory, at a random moment, or spoils one of
// its instructions. Then it compares all that leaves the solvers with what left them in an
// undisturbed run. See docs/operations/wrong-bits.md.

#include <CLI/CLI.hpp>

#include "case/case_file.hpp"
#include "faulty_instruction.hpp"
#include "solver/stand_in_worker.hpp"

namespace millrace {
namespace {

struct Campaign {
  Path program, case_file;
  std::string precision = "double";
  Index first_seed = 1;
  Index trials = 100;
  Index width = 0;  // if not 0, of rank 0's pencil in x and z, which then takes every flip
  int threads = 1;
  std::optional<double> value;  // each trial then strikes the next of its copies
  bool attributes = false;
  std::optional<ArithmeticFault> fault;  // in place of a flip
};

// After the second, third and fourth, a job goes back to its save.
constexpr std::string_view kHarmless = "harmless", kCaught = "caught", kBlownUp = "blown_up",
                           kCrashed = "crashed", kHung = "hung", kWrong = "wrong";
constexpr std::string_view kLate = "late";          // wrong arithmetic, caught after a wrong row
constexpr std::string_view kMisnamed = "misnamed";  // caught, but only by another solver

// One run of the case.
class Trial {
 public:
  Trial(const Campaign& campaign, const Assignment& assignment)
      : campaign_(campaign),
        workers_(assignment, folder_.path(), std::bind_front(&Trial::start, this),
                 campaign.threads) {
    workers_.run_until([&] {
      return std::ranges::none_of(workers_.statuses, [](const SolverStatus& status) {
        return status.phase == SolverPhase::starting;
      });
    });
    began_ = monotonic_seconds();
  }

  // Since the solvers began to step.
  double seconds() const { return monotonic_seconds() - began_; }

  // Nothing if the run is still going at that time.
  std::optional<std::string_view> run_until(double time) {
    while (!ending() && seconds() < time)
      workers_.run_for(Seconds(std::min(time - seconds(), 0.05)));
    return ending();
  }

  void listen(Seconds time) {
    for (const double end = seconds() + time.count(); seconds() < end;)
      workers_.run_for(Seconds(end - seconds()));
  }

  // Returns the bytes that it chose among.
  Index flip(std::mt19937_64& random, Index seed) {
    const std::size_t rank = choose_rank(random);
    const Stopped stopped(solvers_[rank]);
    const pid_t process = solvers_[rank].pid();
    const std::vector<std::uint64_t> pages = own_pages(process);
    const std::uint64_t page = pages[random() % pages.size()];
    std::uint64_t address = page + random() % kPageBytes;
    if (campaign_.value) {
      constexpr int kHighByteOfFraction = 5;
      const std::vector<std::uint64_t> copies = copies_of(*campaign_.value, process, pages);
      if (copies.empty()) fail("the solver's memory does not hold {}", *campaign_.value);
      address = copies[seed % copies.size()] + kHighByteOfFraction;
    }
    if (campaign_.attributes) flipped_.emplace(process, address, notes_of(rank));
    flip_bit(process, address, static_cast<int>(random() % 8));
    return std::ssize(pages) * Index{kPageBytes};
  }

  // Returns its place, or nothing if the run ends first.
  std::optional<std::string> spoil(const FaultyInstructions& instructions, ArithmeticFault fault,
                                   std::mt19937_64& random) {
    Child& solver = solvers_[choose_rank(random)];
    while (!run_until(seconds() + 0.002))
      if (auto place = instructions.spoil(solver, fault, random, folder_.path())) return place;
    return std::nullopt;
  }

  // Whether the solver that was struck raised an alarm. It then gives no shard to the save.
  bool names_the_struck() const {
    return workers_.statuses[struck_].phase == SolverPhase::wrong_bits;
  }

  // Whether all that users could have seen is the same in `sound`. A save needs every rank's shard.
  bool agrees_with(const Trial& sound) const {
    const StandInWorkers& right = sound.workers_;
    const auto is_same = [](const Row& a, const Row& b) { return a.hash() == b.hash(); };
    if (std::ranges::mismatch(workers_.rows, right.rows, is_same).in1 != workers_.rows.end())
      return false;
    if (workers_.checksums.size() < right.checksums.size()) return ending_ != kHarmless;
    return workers_.checksums == right.checksums && workers_.rows.size() == right.rows.size() &&
           encode(workers_.notices) == encode(right.notices);
  }

  // Of all that has left the solvers. Two programs that give the same bits have the same.
  std::uint64_t digest() const {
    std::uint64_t sum = checksum(encode(workers_.notices), checksum(encode(workers_.rows)));
    for (const auto& [shard, of_shard] : workers_.checksums) sum += of_shard;
    return sum;
  }

  // The first that a solver gave.
  std::string reason() const {
    for (const SolverStatus& status : workers_.statuses)
      if (!status.reason.empty()) return status.reason;
    return "";
  }
  std::string place() const { return flipped_ ? flipped_->describe(campaign_.program) : ""; }

  // Gives back the memory and the disk.
  void clear() {
    solvers_.clear();
    std::filesystem::remove_all(folder_.path());
  }

 private:
  std::size_t choose_rank(std::mt19937_64& random) {
    return struck_ = campaign_.width > 0 ? 0 : random() % solvers_.size();
  }

  Path notes_of(std::size_t rank) const {
    return folder_.path() / fmt::format("allocations_{}", rank);
  }

  void start(Descriptor worker_socket, Descriptor port) {
    Launch launch{.program = campaign_.program,
                  .arguments = {"solver"},
                  .descriptors = {worker_socket.get(), port.get()},
                  .log = folder_.path() / "log"};
    if (campaign_.attributes && !campaign_.fault)
      launch.environment = {"LD_PRELOAD=" NOTE_ALLOCATIONS,
                            "ALLOCATIONS=" + notes_of(solvers_.size()).string()};
    solvers_.emplace_back(launch);
  }

  std::optional<std::string_view> ending() {
    const auto count = [&](SolverPhase phase) {
      return std::ranges::count(workers_.statuses, phase, &SolverStatus::phase);
    };
    const bool has_died = std::ranges::any_of(solvers_, [](Child& it) { return it.status() > 0; });
    if (count(SolverPhase::done) == std::ssize(solvers_)) return ending_ = kHarmless;
    if (count(SolverPhase::wrong_bits) > 0) return ending_ = kCaught;
    if (count(SolverPhase::blown_up) > 0) return ending_ = kBlownUp;
    if (has_died || count(SolverPhase::broken) + count(SolverPhase::crashed) > 0)
      return ending_ = kCrashed;
    return std::nullopt;
  }

  const Campaign& campaign_;
  TemporaryFolder folder_;
  std::deque<Child> solvers_;
  StandInWorkers workers_;
  double began_ = 0;
  std::size_t struck_ = 0;
  std::optional<Whereabouts> flipped_;
  std::string_view ending_;
};

Assignment assignment_for(const Campaign& campaign) {
  const std::string name = campaign.case_file;
  const std::string text = with_key(read_file(name), name, "solver.precision", campaign.precision);
  Assignment assignment{.id = {"flips", Attempt(1)}, .settings = parse_case(text, name)};
  const Case& settings = assignment.settings;
  const auto [in_x, in_z] = settings.resources.layout.value_or(std::array<Index, 2>{1, 1});
  assignment.layout = Layout::even(settings.grid, in_x, in_z,
                                   settings.solver.pressure.value_or(PressureMethod::surface),
                                   settings.solver.scheme.value_or(Scheme::rk3_one_solve));
  if (campaign.width == 0) return assignment;
  for (auto* cuts : {&assignment.layout.x_cuts, &assignment.layout.z_cuts}) {
    if (cuts->size() == 2) continue;
    if (cuts->size() > 3 || campaign.width >= cuts->back())
      fail("--width needs at most two pencils each way, and a grid that is wider");
    (*cuts)[1] = campaign.width;
  }
  return assignment;
}

// Prints lines of JSON: for the undisturbed run, for each trial, and with the counts.
void run(const Campaign& campaign) {
  constexpr double kForEver = 1e9;
  constexpr double kSecondsOfGrace =
      0.1;  // for what other ranks still send after the first failure
  const Assignment assignment = assignment_for(campaign);
  Trial sound(campaign, assignment);
  if (sound.run_until(kForEver) != kHarmless)
    fail("the undisturbed run failed: {}", sound.reason());
  const double duration = sound.seconds();
  sound.clear();
  fmt::print("{}\n", Json{{"seconds", duration}, {"digest", sound.digest()}}.dump());

  std::optional<FaultyInstructions> instructions;
  if (campaign.fault) instructions.emplace(campaign.program);
  std::map<std::string_view, Index> counts;
  for (Index seed = campaign.first_seed; seed < campaign.first_seed + campaign.trials; ++seed) {
    std::mt19937_64 random(seed);
    std::optional<Trial> trial;
    double moment = 0;
    std::optional<std::string> spoilt;
    do {
      moment = std::uniform_real_distribution(0.0, duration)(random);
      trial.emplace(campaign, assignment);
    } while (trial->run_until(moment) ||
             (campaign.fault && !(spoilt = trial->spoil(*instructions, *campaign.fault, random))));
    const Index bytes = spoilt ? 0 : trial->flip(random, seed);
    std::string_view outcome = trial->run_until(20 + 10 * duration).value_or(kHung);
    if (outcome != kHarmless) trial->listen(Seconds(kSecondsOfGrace));
    if (!trial->agrees_with(sound)) outcome = spoilt && trial->names_the_struck() ? kLate : kWrong;
    if (outcome == kCaught && spoilt && !trial->names_the_struck()) outcome = kMisnamed;
    ++counts[outcome];
    const bool is_miss = outcome == kWrong || outcome == kLate || outcome == kHung;
    fmt::print("{}\n",
               Json{{"seed", seed},
                    {"outcome", outcome},
                    {"moment", moment / duration},
                    {"bytes", bytes},
                    {"reason", trial->reason()},
                    {"place", spoilt && campaign.attributes ? instructions->describe(*spoilt)
                              : is_miss                     ? trial->place()
                                                            : ""}}
                   .dump(-1, ' ', false, Json::error_handler_t::replace));
    std::fflush(stdout);
  }
  fmt::print("{}\n", Json(counts).dump());
}

}  // namespace
}  // namespace millrace

int main(int count, char** arguments) try {
  millrace::Campaign campaign;
  CLI::App options("Flips random bits in solvers' memory, and counts what follows.");
  options.add_option("program", campaign.program, "the millrace to try")->required();
  options.add_option("case", campaign.case_file, "with one save, at its end")->required();
  options.add_option("--precision", campaign.precision, "double or mixed");
  options.add_option("--seed", campaign.first_seed, "of the first trial; each has the next");
  options.add_option("--trials", campaign.trials);
  options.add_option("--width", campaign.width, "of the first pencil, which then takes every flip");
  options.add_option("--threads", campaign.threads, "of each solver");
  options.add_option("--value", campaign.value, "strike the copies of this double in turn");
  using millrace::ArithmeticFault;
  const std::map<std::string, ArithmeticFault> faults{{"once", ArithmeticFault::once},
                                                      {"always", ArithmeticFault::always},
                                                      {"operands", ArithmeticFault::operands}};
  options.add_option("--fault", campaign.fault, "spoil an instruction: once, always or operands")
      ->transform(CLI::CheckedTransformer(faults));
  options.add_flag("--attribute", campaign.attributes, "name the allocation of each miss");
  CLI11_PARSE(options, count, arguments);
  campaign.program = std::filesystem::canonical(campaign.program);
  std::signal(SIGPIPE, SIG_IGN);
  millrace::run(campaign);
} catch (const std::exception& error) {
  std::fprintf(stderr, "random_flips: %s\n", error.what());
  return 1;
}
