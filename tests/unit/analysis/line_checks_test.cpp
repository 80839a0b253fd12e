#include <sys/mman.h>

#include <csignal>

#include "analysis/observed_run.hpp"
#include "analysis/sampling/line_spectra.hpp"
#include "base/wrong_bits.hpp"
#include "next_buffers.hpp"

namespace millrace {
namespace {

// Two pages of zeros. The first read of the second flips a bit in each of the targets.
class Tripwire {
 public:
  static constexpr Index kPage = 1 << 16;

  explicit Tripwire(std::vector<std::span<std::uint8_t>> targets) : targets_(std::move(targets)) {
    armed_ = this;
    struct sigaction action {};
    action.sa_handler = [](int) {
      for (const std::span<std::uint8_t> target : armed_->targets_) target[0] ^= 1;
      ::mprotect(armed_->pages_, 2 * kPage, PROT_READ);
      ::sigaction(SIGSEGV, &armed_->before_, nullptr);
    };
    ::sigaction(SIGSEGV, &action, &before_);
    ::mprotect(pages_, kPage, PROT_READ);
  }
  ~Tripwire() { ::munmap(pages_, 2 * kPage); }

  const double* values() const { return static_cast<const double*>(pages_); }

 private:
  static inline Tripwire* armed_ = nullptr;
  std::vector<std::span<std::uint8_t>> targets_;
  void* pages_ = ::mmap(nullptr, 2 * kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct sigaction before_ {};
};

void send_lines(bool is_struck) {
  const Case settings = small_channel("");
  const Grid& grid = settings.grid;
  run_in_process(
      Layout::even(grid, 1, 1, PressureMethod::surface, Scheme::rk3), 1, [&](Team& team) {
        LineSpectra spectra(
            {Statistic::spectra, Table<LineSignal>(std::vector<LineSignal>{{Variable::u}}),
             Table<SignalProduct>(std::vector<SignalProduct>{{0, 0, 0}})},
            Along::x, settings, team, 2);
        spectra.clear_lines(1);
        for (const Index j : {0, 1}) spectra.choose_lines(0, j, {0, 1});
        const Tripwire wire(is_struck ? next_buffers(team.mesh)
                                      : std::vector<std::span<std::uint8_t>>());
        Flow flow;
        flow.u.fluctuation =
            ConstView{wire.values(), {{0, 2}, {0, 1}, {0, grid.nx}}, Tripwire::kPage / 8, grid.nx};
        spectra.read(flow);
        spectra.send();
      });
}

TEST(LineSpectra, AFlipInALineWhileLaterOnesAreCopiedIsFound) {
  EXPECT_NO_THROW(send_lines(false));
  EXPECT_THROW(send_lines(true), WrongBits);
}

TEST(LineSpectra, AFlipInALineThatWaitsForItsTransformIsFound) {
  const RealFft fft(8);
  FftWorkspace work{std::vector(80, 1.0), std::vector<std::complex<double>>(50)};
  const BitSum<double> written = bit_sum(work.lines);
  work.transform(fft, 80, written, work.modes);
  EXPECT_NO_THROW(work.verify());
  work.lines.back() = 0.5;
  work.transform(fft, 80, written, work.modes);
  EXPECT_THROW(work.verify(), WrongBits);
}

// Its first message is struck while the second is awaited.
struct SlowMember {
  static Index size() { return 2; }
  Arrival receive() {
    Arrival arrival{first.empty() ? 1 : 0, mesh.copy_of(std::vector(4, 1.0))};
    if (first.empty())
      first = arrival.message.bytes();
    else if (is_struck)
      first[3] ^= 1;
    return arrival;
  }

  Mesh& mesh;
  bool is_struck;
  std::span<std::uint8_t> first;
};

TEST(WholeRound, AFlipInAMessageThatWaitsForASlowMemberIsFound) {
  const auto use_round = [](bool is_struck) {
    run_in_process(Layout::even(small_channel("").grid, 1, 1, PressureMethod::surface, Scheme::rk3),
                   1, [&](Team& team) {
                     SlowMember exchange{team.mesh, is_struck};
                     WholeRound round;
                     round.receive(exchange);
                     round.release();
                   });
  };
  EXPECT_NO_THROW(use_round(false));
  EXPECT_THROW(use_round(true), WrongBits);
}

}  // namespace
}  // namespace millrace
