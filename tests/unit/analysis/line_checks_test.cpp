#include <gmock/gmock.h>
#include <sys/mman.h>

#include <csignal>
#include <future>
#include <latch>

#include "analysis/observed_run.hpp"
#include "analysis/sampling/line_shifter.hpp"
#include "analysis/sampling/line_spectra.hpp"
#include "analysis/sampling/summed_rows.hpp"
#include "base/wrong_bits.hpp"
#include "flipped_bit.hpp"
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

enum class Struck { nothing, copied_line, message_out, message_back, shifted_line, cell_after };

// Rank 0 sends to rank 1 and then to itself, twice. Its own message waits meanwhile.
// The ranks share a pool, so a strike hits rank 1's messages too. That rank stands still from then
// on, and it is what rank 0 finds that is thrown.
template <class Real>
void shift_lines(Struck struck) {
  const Case settings = small_channel("");
  const Layout layout = Layout::even(settings.grid, 2, 1, PressureMethod::surface, Scheme::rk3);
  std::latch stocked(2), at_struck_send(2);
  std::promise<void> outcome;
  const std::shared_future<void> ended = outcome.get_future();
  const auto shift = [&](Team& team) {
    const bool is_first = team.rank() == Rank(0);
    const auto is = [&](Struck what) { return struck == what && is_first; };
    LineShifter shifter(settings, team, 1000);
    shifter.set_time(0.3);
    const BasicView<Real> lines = shifter.room_for<Real>(4 * kBundleOf<Real>);
    const Range x = lines.box.x;
    for (Index k = 0; k < lines.box.z.end; ++k)
      std::iota(lines.line(0, k), lines.line(0, k) + x.size(), static_cast<Real>(k));
    const BitSum<Real> written = bit_sum(lines, {0, 1});
    const auto buffers =
        is_first ? next_buffers(team.mesh) : std::vector<std::span<std::uint8_t>>();
    stocked.arrive_and_wait();
    const int struck_send = struck == Struck::message_out    ? 1
                            : struck == Struck::message_back ? 3
                                                             : 0;
    team.mesh.trace([&, sends = 0](const MeshEvent& event) mutable {
      if (event.kind != MeshEvent::Kind::sent || ++sends != struck_send) return;
      at_struck_send.arrive_and_wait();
      if (!is_first) ended.wait_for(std::chrono::seconds(20));
      for (const std::span<std::uint8_t> buffer : buffers)
        if (std::ssize(buffer) < 2 * event.bytes) buffer[64] ^= 1;
    });
    std::optional<FlippedBit> flipped;
    if (is(Struck::copied_line)) flipped.emplace(lines(0, 5, x.begin));
    shifter.shift(lines, written);
    if (is(Struck::shifted_line)) flipped.emplace(lines(0, 5, x.begin));
    if (is(Struck::cell_after)) flipped.emplace(lines(0, 5, x.end));
    shifter.verify<Real>();
  };
  try {
    run_in_process(layout, 1, [&](Team& team) {
      if (team.rank() != Rank(0)) return shift(team);
      try {
        shift(team);
        outcome.set_value();
      } catch (...) {
        outcome.set_exception(std::current_exception());
        throw;
      }
    });
  } catch (const std::exception&) {
    ended.get();
    throw;
  }
}

TEST(LineShifter, AFlipInItsLinesOrInAMessageThatWaitsIsFound) {
  for (const auto shift : {shift_lines<double>, shift_lines<float>}) {
    EXPECT_NO_THROW(shift(Struck::nothing));
    for (const Struck struck : {Struck::copied_line, Struck::message_out, Struck::message_back,
                                Struck::shifted_line, Struck::cell_after})
      EXPECT_THROW(shift(struck), WrongBits) << static_cast<int>(struck);
  }
}

TEST(SummedRows, AFlipCountsOnlyBetweenARowsWritingAndItsRelease) {
  SummedRows rows;
  rows.reshape({{4, 6}, {0, 2}, {1, 3}}, 3);
  const auto write = [&](Index j) {
    for (const Index k : {0, 1}) rows.write(j, k, [](double* row) { row[2] += 7; });
  };
  const FlippedBit early(rows.view()(4, 1, 4));
  write(4);
  write(5);
  EXPECT_EQ(rows.view()(4, 1, 4), 0);
  const FlippedBit late(rows.view()(5, 1, 4));
  EXPECT_NO_THROW(rows.release(4));
  EXPECT_THROW(rows.release(5), WrongBits);
}

// The flip comes before the mesh takes its own checksum. Only a rank's own message accuses it.
TEST(SummedRound, AFlipBetweenAMessagesWritingAndItsSendingIsFound) {
  const auto send_rows = [](std::optional<Index> struck) {
    const Grid grid = small_channel("").grid;
    run_in_process(Layout::even(grid, 2, 1, PressureMethod::surface, Scheme::rk3), 1,
                   [&](Team& team) {
                     AllToAll exchange(team, team.layout.along_x(team.rank()), 1000);
                     SummedRows rows;
                     rows.reshape({{0, 1}, {0, 1}, {0, 9}}, 1);
                     rows.write(0, 0, [](double* row) { row[2] = 7; });
                     send_to_each(exchange, [&](Index member) {
                       Message message = rows.message_of({0, 1}, team.mesh);
                       if (team.rank() == Rank(0) && member == struck) message.bytes()[20] ^= 1;
                       return message;
                     });
                     SummedRound round;
                     round.receive<double>(exchange);
                     round.release<double>();
                   });
  };
  EXPECT_NO_THROW(send_rows(std::nullopt));
  EXPECT_THROW(send_rows(0), WrongBits);
  EXPECT_THAT([&] { send_rows(1); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("between two ranks")));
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
