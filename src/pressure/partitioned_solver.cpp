// Each block eliminates all its cells but its *ports*, those that touch another block. The ports of
// a column form a short ladder of their own, which one member solves, and each block then solves
// between its ports.
#include "messages/all_to_all.hpp"
#include "pressure/wall_normal_solver.hpp"

namespace millrace {
namespace {

// The cells of a block that are not ports.
Range interior_of(const Layout& layout, Index row) {
  const Range cells = layout.y_range(row);
  return {cells.begin + (row > 0 ? 1 : 0), cells.end - (row + 1 < layout.rows() ? 1 : 0)};
}

// Ports are numbered upwards: 2 i is just below interface i, and 2 i + 1 just above it.
Range ports_of(const Layout& layout, Index row) {
  return Range{2 * row - 1, 2 * row + 1}.intersect({0, 2 * layout.rows() - 2});
}

Index cell_of(const Layout& layout, Index port) {
  return layout.y_cuts[port / 2 + 1] - 1 + port % 2;
}

// The bundles of a plane of the spectrum are numbered along x first, and shared out in ranges.
class PartitionedSolver final : public WallNormalSolver {
 public:
  PartitionedSolver(const SpectralSystems& systems, const Box& box, Team& team)
      : systems_(systems),
        team_(team),
        layout_(team.layout),
        box_(box),
        interior_(interior_of(layout_, team.row())),
        ports_(2 * layout_.rows() - 2),
        line_bundles_(box.x.size() / kBundle),
        owned_(share_of(team.row())),
        exchange_(team, layout_.column_group(team.rank()),
                  2 * share_of(0).size() * kBundle * Index{sizeof(double)}),
        loops_(team.threads, sweep_scratch_size(interior_.size())),
        factors_(owned_.size() * ports_ * kBundle),
        gathered_(layout_.rows()),
        port_values_(ports_) {
    team.threads.for_each(owned_.size(), [&](Index n, int) { factorise(n); });
  }

  void solve(const View& spectrum) override {
    systems_.for_each_piece(spectrum, interior_.begin, loops_,
                            [&](const Columns& columns, double*) {
                              condense_columns(systems_.y.ladder(interior_), columns);
                            });
    join_ports(spectrum);
    systems_.solve(spectrum, interior_, loops_);
  }

 private:
  Range share_of(Index row) const {
    return Range{0, box_.z.size() * line_bundles_}.part(row, layout_.rows());
  }

  // For each port, the inverse pivots and then the gains towards the next port.
  double* factors(Index n, Index port) { return &factors_[(n * ports_ + port) * kBundle]; }

  void factorise(Index n) {
    const Index bundle = owned_.begin + n;
    const Index first_lane = box_.x.begin / 2 + bundle % line_bundles_ * kLaneCount;
    for (Index lane = 0; lane < kLaneCount; ++lane) {
      const double shift =
          systems_.x_shifts[first_lane + lane] + systems_.z_shifts[bundle / line_bundles_];
      const auto block = [&](Index row) {
        return condense(systems_.y.ladder(interior_of(layout_, row)), shift);
      };
      double leak = block(0).leak_above;
      for (Index port = 0; port < ports_; ++port) {
        const Index j = cell_of(layout_, port);
        const Ladder cell = systems_.y.ladder({j, j + 1});
        const Condensed next = port % 2 == 0 ? Condensed{cell.link[1], 0, 0} : block(port / 2 + 1);
        leak += shift * cell.dy[0] + next.leak_below;
        // Only the last pivot of the mean mode is zero. This pins that port's value.
        const double pivot = leak + next.link, inverse = pivot == 0 ? 0 : 1 / pivot;
        factors(n, port)[lane] = inverse;
        factors(n, port)[kLaneCount + lane] = next.link * inverse;
        leak = next.link * inverse * leak + next.leak_above;
      }
    }
  }

  void solve_ports(Index n) {
    const auto add_scaled = [&](Index to, Index from, Index lower_port) {
      const double* gain = factors(n, lower_port) + kLaneCount;
      const double* __restrict source = port_values_[from] + n * kBundle;
      double* __restrict target = port_values_[to] + n * kBundle;
      for (Index part = 0; part < kBundle; part += kLaneCount)
        for (Index lane = 0; lane < kLaneCount; ++lane)
          target[part + lane] += gain[lane] * source[part + lane];
    };
    for (Index port = 1; port < ports_; ++port) add_scaled(port, port - 1, port - 1);
    for (Index port = ports_ - 1; port >= 0; --port) {
      double* __restrict value = port_values_[port] + n * kBundle;
      const double* inverse = factors(n, port);
      for (Index part = 0; part < kBundle; part += kLaneCount)
        for (Index lane = 0; lane < kLaneCount; ++lane) value[part + lane] *= inverse[lane];
      if (port + 1 < ports_) add_scaled(port, port + 1, port);
    }
  }

  // Calls visit(in_spectrum, in_message) for this block's ports in a member's share.
  template <class Visit>
  void for_each_value(const View& spectrum, Index owner, const Message& message, Visit visit) {
    const Range ports = ports_of(layout_, team_.row()), share = share_of(owner);
    double* next = message.doubles().data();
    for (Index port = ports.begin; port < ports.end; ++port)
      for (Index bundle = share.begin; bundle < share.end; ++bundle, next += kBundle)
        visit(spectrum.line(cell_of(layout_, port), bundle / line_bundles_) +
                  bundle % line_bundles_ * kBundle,
              next);
  }

  void join_ports(const View& spectrum) {
    const Profile::Phase phase(team_.profile, "pressure: join blocks");
    const Index rows = layout_.rows(), own_ports = ports_of(layout_, team_.row()).size();
    for (Index turn = 1; turn <= rows; ++turn) {
      const Index owner = (team_.row() + turn) % rows;
      Message message = team_.mesh.allocate_doubles(own_ports * share_of(owner).size() * kBundle);
      for_each_value(spectrum, owner, message,
                     [](const double* held, double* sent) { std::copy_n(held, kBundle, sent); });
      exchange_.send(owner, std::move(message));
    }
    for (Index turn = 0; turn < rows; ++turn) {
      AllToAll::Arrival arrival = exchange_.receive();
      const Range ports = ports_of(layout_, arrival.from);
      for (Index port = ports.begin; port < ports.end; ++port)
        port_values_[port] =
            arrival.message.doubles().data() + (port - ports.begin) * owned_.size() * kBundle;
      gathered_[arrival.from] = std::move(arrival.message);
    }
    constexpr Index kTasks = 64;
    team_.threads.for_each(kTasks, [&](Index task, int) {
      const Range part = Range{0, owned_.size()}.part(task, kTasks);
      for (Index n = part.begin; n < part.end; ++n) solve_ports(n);
    });
    for (Index turn = 1; turn <= rows; ++turn) {
      const Index row = (team_.row() + turn) % rows;
      exchange_.send(row, std::move(gathered_[row]));
    }
    for (Index turn = 0; turn < rows; ++turn) {
      const AllToAll::Arrival arrival = exchange_.receive();
      for_each_value(spectrum, arrival.from, arrival.message,
                     [](double* held, const double* got) { std::copy_n(got, kBundle, held); });
    }
  }

  const SpectralSystems& systems_;
  Team& team_;
  const Layout& layout_;
  Box box_;
  Range interior_;
  Index ports_;
  Index line_bundles_;
  Range owned_;
  AllToAll exchange_;
  ScratchLoops loops_;
  Buffer factors_;
  std::vector<Message> gathered_;     // from each row
  std::vector<double*> port_values_;  // within `gathered_`
};

}  // namespace

std::unique_ptr<WallNormalSolver> make_partitioned_solver(const SpectralSystems& systems,
                                                          const Box& box, Team& team) {
  return std::make_unique<PartitionedSolver>(systems, box, team);
}

}  // namespace millrace
