// Times the pressure solve of one case, with every rank on threads of this process, or one rank
// alone, which gives the cost of a rank in a job of any size.
#include <algorithm>
#include <cstdlib>
#include <map>
#include <random>
#include <set>

#include "base/buffer.hpp"
#include "base/error.hpp"
#include "base/json.hpp"
#include "base/vector_width.hpp"
#include "kernels/fft/bundle.hpp"
#include "messages/packing.hpp"
#include "pressure/pressure_solver.hpp"

namespace millrace {
namespace {

constexpr int kSolves = 11;

struct Measured {
  double set_up_seconds = 0;
  std::vector<double> seconds;
  std::vector<Profile::Total> phases;
  Traffic traffic;
};

// For a rank in column 0. Answers each message with a copy from its receiver's mirror image in z,
// made longer since the true one may be. The solution is then meaningless, but the work is that of
// the surface method with direct routing.
class EchoMesh final : public Mesh {
 public:
  EchoMesh(const Layout& layout, Rank rank, Profile& profile)
      : Mesh(rank, std::make_shared<MessagePool>()), layout_(layout), profile_(profile) {}

 private:
  void transmit(Rank to, Tag tag, Message message) override {
    const Profile::Phase phase(profile_, "echo");
    peers_.insert(to);
    const Message sent = unpacked(*this, std::move(message));
    const std::span<const double> values = sent.doubles();
    // What comes back from an owner is as long as what first went to it.
    const Index first_size = first_sizes_.try_emplace({to, tag}, std::ssize(values)).first->second;
    Message answer =
        allocate_doubles(std::max(round_up(5 * std::ssize(values) / 4, kBundle), first_size));
    for (std::span room = answer.doubles(); !room.empty();) {
      if (values.empty()) fail("--alone needs a bundle of wavenumbers for each row");
      const std::size_t count = std::min(room.size(), values.size());
      std::ranges::copy(values.first(count), room.begin());
      room = room.subspan(count);
    }
    deliver(layout_.rank(layout_.row_of(to), -layout_.column_of(to)), tag,
            packed(*this, std::move(answer)));
  }
  Index peers() const override { return std::ssize(peers_); }

  const Layout& layout_;
  Profile& profile_;
  std::set<Rank> peers_;
  std::map<std::pair<Rank, Tag>, Index> first_sizes_;
};

// The time so far, without what an echo took.
double own_seconds(const Profile& profile) {
  const auto echo = std::ranges::find(profile.totals(), "echo", &Profile::Total::phase);
  return monotonic_seconds() - (echo != profile.totals().end() ? echo->seconds : 0);
}

Measured measure(const Grid& grid, Team& team) {
  const Box box = team.layout.block(team.rank(), grid.nx);
  const Index line = line_capacity(grid.nx), plane = (box.z.size() + 2) * line;
  Buffer storage((box.y.size() + 1) * plane);
  const View field{storage.data() + plane + line, box, plane, line};
  std::vector<double> noise(plane + box.y.size());
  std::mt19937_64 random(team.rank().value);
  for (double& value : noise) value = std::uniform_real_distribution<double>(-1, 1)(random);

  Measured measured;
  const double start = monotonic_seconds();
  const auto solver = make_pressure_solver(grid, team);
  measured.set_up_seconds = monotonic_seconds() - start;
  solver->solve(field);  // touches the memory
  team.profile.reset();
  for (int solve = 0; solve < kSolves; ++solve) {
    team.threads.for_each(box.y.size(), [&](Index j, int) {
      std::copy_n(&noise[j], plane, &storage[(j + 1) * plane]);
    });
    const double before = own_seconds(team.profile);
    solver->solve(field);
    measured.seconds.push_back(own_seconds(team.profile) - before);
  }
  std::sort(measured.seconds.begin(), measured.seconds.end());
  measured.phases.assign(team.profile.totals().begin(), team.profile.totals().end());
  measured.traffic = team.mesh.traffic();
  return measured;
}

std::vector<Measured> measure_all(const Grid& grid, const Layout& layout, int threads) {
  std::vector<Measured> ranks(layout.ranks());
  run_in_process(layout, threads,
                 [&](Team& team) { ranks[team.rank().value] = measure(grid, team); });
  return ranks;
}

std::vector<Measured> measure_one(const Grid& grid, const Layout& layout, int threads) {
  if (layout.ranks() > 1 && (layout.pressure != PressureMethod::surface || layout.columns() == 1))
    fail("--alone needs the surface method and more than one column");
  Profile profile;
  EchoMesh mesh(layout, layout.rank(layout.rows() / 2, 0), profile);
  ThreadPool pool(threads);
  Team team{layout, mesh, pool, profile, Routing::direct};
  return {measure(grid, team)};
}

void report(const Grid& grid, const Layout& layout, int threads, bool alone) {
  const std::vector<Measured> ranks = (alone ? measure_one : measure_all)(grid, layout, threads);
  const double points = static_cast<double>(grid.points()) / static_cast<double>(layout.ranks());
  const double core_ns = 1e9 * threads / points;
  const Measured& first = ranks.front();
  fmt::print("set-up {:.2f} s; core-ns a point: median {:.2f}, best {:.2f}, worst {:.2f}\n",
             first.set_up_seconds, first.seconds[kSolves / 2] * core_ns,
             first.seconds.front() * core_ns, first.seconds.back() * core_ns);
  for (const Profile::Total& phase : first.phases)
    fmt::print("  {:28}{:6.2f}\n", phase.phase, phase.seconds / kSolves * core_ns);
  Traffic most;
  for (const Measured& rank : ranks)
    most = {std::max(most.bytes_sent, rank.traffic.bytes_sent),
            std::max(most.messages_sent, rank.traffic.messages_sent),
            std::max(most.peers, rank.traffic.peers)};
  fmt::print("busiest rank: {:.3f} bytes a point, {} messages, {} peers\n",
             static_cast<double>(most.bytes_sent) / (kSolves + 1) / points,
             most.messages_sent / (kSolves + 1), most.peers);
}

}  // namespace
}  // namespace millrace

int main(int count, char** words) {
  using namespace millrace;
  const bool alone = std::string_view(words[count - 1]) == "--alone";
  if (alone) --count;
  if (count < 7) {
    fmt::print(stderr, "usage: {} METHOD NX NY NZ ROWS COLUMNS [THREADS [VECTOR_BITS]] [--alone]\n",
               words[0]);
    return 2;
  }
  const auto number = [&](int n, int fallback = 0) {
    return n < count ? std::stoi(words[n]) : fallback;
  };
  limit_vector_width(number(8, 512));
  // Cells in the proportions of a resolved channel: dx = 2 dz, and dy about dz at the centre.
  const double dz = 4.0 / number(3);
  const Grid grid{2 * dz * number(2), dz * number(4), number(2), number(4),
                  tanh_faces(number(3), 2.2)};
  const auto method = Json(words[1]).get<PressureMethod>();
  report(grid, Layout::even(grid, number(5), number(6), method, Scheme::rk3), number(7, 1), alone);
}
