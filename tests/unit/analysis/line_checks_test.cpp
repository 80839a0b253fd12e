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

}  // namespace
}  // namespace millrace
