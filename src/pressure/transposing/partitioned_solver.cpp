// Slabs eliminate their interiors, find the values at their ports together, and solve between
// them.
//
// Bundles are numbered by rising shift. At each cut the first few are *shared*: their ports go to
// an owner, who solves for all the slabs. For the rest the cut is isolated, and its two sides swap
// ports once. That is the parallel diagonal dominant method, used only where it is exact.
#include <algorithm>

#include "messages/all_to_all.hpp"
#include "pressure/transposing/port_system.hpp"
#include "pressure/transposing/received.hpp"
#include "pressure/transposing/wall_normal_solver.hpp"

namespace millrace::inline pressure {
namespace {

struct SpectralBundle {
  Index k, offset;  // its line in a plane of the spectrum, and its first double in that line
  const double* x_shifts;
  double z_shift;

  double shift(Index lane = 0) const { return x_shifts[lane] + z_shift; }
};

std::vector<SpectralBundle> bundles_by_shift(const SpectralSystems& systems, const Box& box) {
  std::vector<SpectralBundle> bundles;
  for (Index k = box.z.begin; k < box.z.end; ++k)
    for (Index i = box.x.begin; i < box.x.end; i += kBundle)
      bundles.push_back({k, i - box.x.begin, &systems.x_shifts[i / 2], systems.z_shifts[k]});
  std::stable_sort(bundles.begin(), bundles.end(),
                   [](const auto& a, const auto& b) { return a.shift() < b.shift(); });
  return bundles;
}

std::vector<Index> shared_at_each_cut(const PortSystem& system,
                                      std::span<const SpectralBundle> bundles) {
  std::vector<Index> counts;
  for (Index cut = 0; 2 * cut < system.ports(); ++cut) {
    const auto shared = [&](const auto& bundle) {
      return !system.is_isolated(cut, bundle.shift());
    };
    counts.push_back(std::partition_point(bundles.begin(), bundles.end(), shared) -
                     bundles.begin());
  }
  return counts;
}

class PartitionedSolver final : public WallNormalSolver {
 public:
  PartitionedSolver(const SpectralSystems& systems, const Box& box, Team& team)
      : systems_(systems),
        team_(team),
        system_(systems.y, slab_cuts(systems.y.whole().cells, team.layout.in_x())),
        slabs_(team.layout.in_x()),
        own_ports_(system_.ports_of(team.x_place())),
        bundles_(bundles_by_shift(systems, box)),
        shared_(shared_at_each_cut(system_, bundles_)),
        most_shared_(*std::max_element(shared_.begin(), shared_.end())),
        owners_(team, team.layout.along_x(team.rank()),
                2 * most_shared_ / slabs_ * kBundle * Index{sizeof(double)}),
        pair_tag_(team.mesh.new_tag()),
        loops_(team.threads, std::max(sweep_scratch_size(box.y.size()), system_.ports() * kBundle)),
        gathered_(slabs_),
        gathered_ports_(system_.ports()) {
    const Index owned = owned_among(most_shared_, team.x_place());
    Buffer factors(first_factor_of(owned));
    team.threads.for_each(owned, [&](Index n, int) {
      for (Index lane = 0; lane < kLaneCount; ++lane)
        system_.factorise(bundles_[team.x_place() + n * slabs_].shift(lane),
                          {&factors[first_factor_of(n)]}, lane);
    });
    factors_ = std::move(factors);
    for (Index port = own_ports_.begin; port < own_ports_.end; ++port) weigh_pairs(port);
  }

  void solve(const View& spectrum, RunningSum& sum) override {
    const Range interior = system_.interior_of(team_.x_place());
    systems_.for_each_piece(spectrum, interior.begin, loops_, sum,
                            [&](const SweptLines& lines, double*) {
                              condense_lines(systems_.y.part(interior), lines);
                            });
    join_slabs(spectrum, sum);
    systems_.solve(spectrum, interior, loops_, sum);
  }

 private:
  void join_slabs(const View& spectrum, RunningSum& sum) {
    const Profile::Phase phase(team_.profile, "pressure: join slabs");
    if (most_shared_ > 0) send_to_owners(spectrum);
    for (Index port = own_ports_.begin; port < own_ports_.end; ++port) send_pairs(spectrum, port);
    if (most_shared_ > 0) solve_owned();
    for (Index port = own_ports_.begin; port < own_ports_.end; ++port)
      solve_pairs(spectrum, port, sum);
    if (most_shared_ > 0) receive_from_owners(spectrum, sum);
  }

  double* value(const View& spectrum, Index port, Index bundle) const {
    return spectrum.line(system_.cell_of(port), bundles_[bundle].k) + bundles_[bundle].offset;
  }

  // Ownership goes round the slabs.
  Index owned_among(Index bundles, Index owner) const {
    return ceil_div(Range{owner, bundles}.size(), slabs_);
  }
  Index owned_at(Index port, Index owner) const { return owned_among(shared_[port / 2], owner); }
  // The size of the messages between a slab and an owner, either way.
  Index doubles_between(Index slab, Index owner) const {
    const Range ports = system_.ports_of(slab);
    Index bundles = 0;
    for (Index port = ports.begin; port < ports.end; ++port) bundles += owned_at(port, owner);
    return bundles * kBundle;
  }
  Index first_factor_of(Index n) const { return n * system_.ports() * kBundle; }

  // Calls visit(in_spectrum, in_message) for this slab's ports in the bundles that `owner` has.
  template <class Visit>
  void for_each_shared(const View& spectrum, Index owner, const Message& message, Visit visit) {
    double* next = doubles_in(message, doubles_between(team_.x_place(), owner));
    for (Index port = own_ports_.begin; port < own_ports_.end; ++port)
      for (Index bundle = owner; bundle < shared_[port / 2]; bundle += slabs_, next += kBundle)
        visit(value(spectrum, port, bundle), next);
  }

  void send_to_owners(const View& spectrum) {
    for (Index turn = 1; turn <= slabs_; ++turn) {
      const Index owner = (team_.x_place() + turn) % slabs_;
      Message message = team_.mesh.allocate_doubles(doubles_between(team_.x_place(), owner));
      for_each_shared(spectrum, owner, message,
                      [](const double* held, double* sent) { std::copy_n(held, kBundle, sent); });
      owners_.send(owner, std::move(message));
    }
  }

  void solve_owned() {
    for (Index turn = 0; turn < slabs_; ++turn) {
      AllToAll::Arrival arrival = owners_.receive();
      const Range ports = system_.ports_of(arrival.from);
      Bundles next{doubles_in(arrival.message, doubles_between(arrival.from, team_.x_place()))};
      for (Index port = ports.begin; port < ports.end; ++port) {
        gathered_ports_[port] = {next, owned_at(port, team_.x_place())};
        next = next.from(gathered_ports_[port].count);
      }
      gathered_[arrival.from] = std::move(arrival.message);
    }
    constexpr Index kTasks = 64;
    loops_.for_each(kTasks, [&](Index task, double* scratch) {
      const Range part = Range{0, owned_among(most_shared_, team_.x_place())}.part(task, kTasks);
      for (Index n = part.begin; n < part.end; ++n) solve_owned(n, {scratch});
    });
    for (Index turn = 1; turn <= slabs_; ++turn) {
      const Index slab = (team_.x_place() + turn) % slabs_;
      owners_.send(slab, std::move(gathered_[slab]));
    }
  }

  // The ports of an isolated cut are absent, and zero does as well: they affect no others.
  void solve_owned(Index n, Bundles values) {
    for (Index port = 0; port < std::ssize(gathered_ports_); ++port) {
      if (n < gathered_ports_[port].count) {
        std::copy_n(gathered_ports_[port].values[n], kBundle, values[port]);
      } else {
        std::fill_n(values[port], kBundle, 0.0);
      }
    }
    system_.solve({&factors_[first_factor_of(n)]}, values);
    for (Index port = 0; port < std::ssize(gathered_ports_); ++port)
      if (n < gathered_ports_[port].count)
        std::copy_n(values[port], kBundle, gathered_ports_[port].values[n]);
  }

  void receive_from_owners(const View& spectrum, RunningSum& sum) {
    for (Index turn = 0; turn < slabs_; ++turn) {
      const AllToAll::Arrival arrival = owners_.receive();
      for_each_shared(spectrum, arrival.from, arrival.message,
                      [&](double* held, const double* got) {
                        sum.change({held, kBundle}, [&] { std::copy_n(got, kBundle, held); });
                      });
    }
  }

  Range paired_at(Index port) const { return {shared_[port / 2], std::ssize(bundles_)}; }
  Rank across(Index port) const {
    return team_.layout.rank(team_.x_place() + (port % 2 == 0 ? 1 : -1), team_.z_place());
  }

  void weigh_pairs(Index port) {
    const Range paired = paired_at(port);
    Buffer weights(paired.size() * kBundle);
    team_.threads.for_each(paired.size(), [&](Index n, int) {
      for (Index lane = 0; lane < kLaneCount; ++lane) {
        const auto found = system_.pair_weights(port, bundles_[paired.begin + n].shift(lane));
        weights[n * kBundle + lane] = found.both;
        weights[n * kBundle + kLaneCount + lane] = found.own;
      }
    });
    pair_weights_[port % 2] = std::move(weights);
  }

  void send_pairs(const View& spectrum, Index port) {
    const Range paired = paired_at(port);
    if (paired.empty()) return;
    Message message = team_.mesh.allocate_doubles(paired.size() * kBundle);
    for (Index n = 0; n < paired.size(); ++n)
      std::copy_n(value(spectrum, port, paired.begin + n), kBundle,
                  &message.doubles()[n * kBundle]);
    team_.mesh.send(across(port), pair_tag_, std::move(message));
  }

  void solve_pairs(const View& spectrum, Index port, RunningSum& sum) {
    const Range paired = paired_at(port);
    if (paired.empty()) return;
    const Message message = team_.mesh.receive(across(port), pair_tag_);
    const Bundles others{doubles_in(message, paired.size() * kBundle)};
    for (Index n = 0; n < paired.size(); ++n) {
      double* const own = value(spectrum, port, paired.begin + n);
      const double* const other = others[n];
      const double* const weights = &pair_weights_[port % 2][n * kBundle];
      sum.change({own, kBundle}, [&] {
        for_each_double([&](Index at, Index lane) {
          own[at] = weights[lane] * (own[at] + other[at]) + weights[kLaneCount + lane] * own[at];
        });
      });
    }
  }

  struct GatheredPort {
    Bundles values;  // within `gathered_`
    Index count = 0;
  };

  const SpectralSystems& systems_;
  Team& team_;
  PortSystem system_;
  Index slabs_;
  Range own_ports_;
  Table<SpectralBundle> bundles_;
  Table<Index> shared_;  // how many bundles, at each cut
  Index most_shared_;
  AllToAll owners_;
  Tag pair_tag_;
  ScratchLoops loops_;
  Table<double> factors_;
  Table<double> pair_weights_[2];
  std::vector<Message> gathered_;  // from each slab, and later back to it
  std::vector<GatheredPort> gathered_ports_;
};

}  // namespace

std::unique_ptr<WallNormalSolver> make_partitioned_solver(const SpectralSystems& systems,
                                                          const Box& box, Team& team) {
  return std::make_unique<PartitionedSolver>(systems, box, team);
}

}  // namespace millrace::inline pressure
