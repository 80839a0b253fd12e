// After the transform in x, each bundle of wavenumbers is a problem in y and z, and has an *owner*
// in every column. It takes three exchanges:
//
//   1. Each block solves in isolation, and sends its faces to the owner.
//   2. The owner joins the column's blocks in y, and exchanges the modes of the traces along the
//   row.
//   3. The owner sends each block its true surroundings, with which the block solves again.
#include "pressure/surface/surface_solver.hpp"

#include <deque>

#include "pressure/ghost_lines.hpp"
#include "pressure/received.hpp"
#include "pressure/streamwise_transform.hpp"
#include "pressure/surface/row_coupling.hpp"
#include "pressure/surface/surface_sweeps.hpp"

namespace millrace::inline pressure {
namespace {

// A chunk more is worth its messages only while each of them, in the column, stays this large.
constexpr Index kLeastChunkBytes = 256 << 10;
constexpr Index kMostChunks = 4;

// The bundles that each row owns. The lowest wavenumbers reach farthest along a row, which takes
// most messages, so they go to the rows at the walls, which have a neighbour fewer.
std::vector<Range> owned_bundles(Index bundles, Index rows) {
  std::vector<Range> owned(rows);
  for (Index turn = 0, first = 0; turn < rows; ++turn) {
    const Index count = ceil_div(bundles - first, rows - turn);
    owned[turn % 2 == 0 ? turn / 2 : rows - 1 - turn / 2] = {first, first + count};
    first += count;
  }
  return owned;
}

// A part of each owner's bundles that goes through the exchanges on its own, so that one chunk's
// messages travel while another is computed.
class Chunk {
 public:
  Chunk(Team& team, const SurfaceSweeps& sweeps, std::span<SurfaceSweeps::Workspace> workspaces,
        std::vector<Range> bundles, double dz, Index message_bytes)
      : team_(team),
        sweeps_(sweeps),
        workspaces_(workspaces),
        bundles_(std::move(bundles)),
        rows_(team.layout.rows()),
        owned_(count_of(team.row())),
        most_owned_(std::ranges::max(bundles_, {}, &Range::size).size()),
        column_(team, team.layout.column_group(team.rank()), message_bytes),
        coupling_(team, dz, sweeps.eigenvalues(), sweeps.lane_shifts(bundles_[team.row()])),
        messages_(rows_),
        owned_faces_(owned_ * rows_) {}

  void send_faces() {
    const Profile::Phase phase(team_.profile, "pressure: blocks");
    for (Index turn = 1; turn <= rows_; ++turn) {
      const Index owner = (team_.row() + turn) % rows_;
      messages_[owner] = team_.mesh.allocate_doubles(count_of(owner) * own_faces_size());
      if (!add_to_batch(owner, turn)) continue;
      for_each_in_batch(&SurfaceSweeps::isolate_block);
      for (const Index done : batch_) send_in_column(done);
      batch_.clear();
    }
  }

  void send_traces() {
    for (Index turn = 0; turn < rows_; ++turn) {
      AllToAll::Arrival arrival = receive_in_column();
      const Index size = sweeps_.faces_size(arrival.from);
      messages_[arrival.from] = first_doubles(std::move(arrival.message), owned_ * size);
      for (Index n = 0; n < owned_; ++n)
        owned_faces_[n * rows_ + arrival.from] = &messages_[arrival.from].doubles()[n * size];
    }
    coupling_.begin();
    for_each_owned([&](Index n, Index bundle, SurfaceSweeps::Workspace& work) {
      sweeps_.find_traces(bundle, faces_of(n), work);
      coupling_.emit(n, work.modes.data());
    });
    const Profile::Phase phase(team_.profile, "pressure: row exchange");
    coupling_.send();
  }

  void send_answers() {
    const Profile::Phase exchange(team_.profile, "pressure: row exchange");
    coupling_.receive();
    for_each_owned([&](Index n, Index bundle, SurfaceSweeps::Workspace& work) {
      coupling_.absorb(n, work.modes.data());
      sweeps_.answer_blocks(bundle, faces_of(n), work);
    });
    coupling_.end();
    for (Index turn = 0; turn < rows_; ++turn) {
      const Index row = (team_.row() + 1 + turn) % rows_;
      send_in_column(row);
    }
  }

  void finish() {
    const Profile::Phase phase(team_.profile, "pressure: blocks");
    for (Index turn = 1; turn <= rows_; ++turn) {
      AllToAll::Arrival arrival = receive_in_column();
      messages_[arrival.from] =
          first_doubles(std::move(arrival.message), count_of(arrival.from) * own_faces_size());
      if (!add_to_batch(arrival.from, turn)) continue;
      for_each_in_batch(&SurfaceSweeps::finish_block);
      for (const Index done : batch_) messages_[done] = {};
      batch_.clear();
    }
  }

 private:
  Index count_of(Index owner) const { return bundles_[owner].size(); }
  Index own_faces_size() const { return sweeps_.faces_size(team_.row()); }
  std::span<double* const> faces_of(Index n) const {
    return std::span(owned_faces_).subspan(n * rows_, rows_);
  }

  template <class Body>
  void for_each_owned(const Body& body) {
    const Profile::Phase phase(team_.profile, "pressure: owned lines");
    team_.threads.for_each(owned_, [&](Index n, int thread) {
      body(n, bundles_[team_.row()].begin + n, workspaces_[thread]);
    });
  }

  // A block works for one owner at a time, or for as many as keep its threads busy. Returns whether
  // the batch is ready.
  bool add_to_batch(Index owner, Index turn) {
    constexpr Index kTasksPerThread = 4;
    batch_.push_back(owner);
    return turn == rows_ ||
           std::ssize(batch_) * most_owned_ >= kTasksPerThread * (team_.threads.size() - 1);
  }

  void for_each_in_batch(decltype(&SurfaceSweeps::isolate_block) step) {
    team_.threads.for_each(std::ssize(batch_) * most_owned_, [&](Index task, int thread) {
      const Index owner = batch_[task / most_owned_], n = task % most_owned_;
      if (n >= count_of(owner)) return;
      (sweeps_.*step)(bundles_[owner].begin + n, &messages_[owner].doubles()[n * own_faces_size()],
                      workspaces_[thread]);
    });
  }

  void send_in_column(Index row) {
    const Profile::Phase phase(team_.profile, "pressure: column exchange");
    column_.send(row, std::move(messages_[row]));
  }

  AllToAll::Arrival receive_in_column() {
    const Profile::Phase phase(team_.profile, "pressure: column exchange");
    return column_.receive();
  }

  Team& team_;
  const SurfaceSweeps& sweeps_;
  std::span<SurfaceSweeps::Workspace> workspaces_;
  std::vector<Range> bundles_;  // of each owner
  Index rows_, owned_, most_owned_;
  AllToAll column_;
  RowCoupling coupling_;
  std::vector<Message> messages_;     // to or from each row
  std::vector<double*> owned_faces_;  // within those, by owned bundle and then row
  std::vector<Index> batch_;          // of owners
};

// Room for a block's spectrum in which each bundle's cells are adjacent, and closed in z.
class SpectrumStorage {
 public:
  explicit SpectrumStorage(const Box& box) {
    const Index row = (BlockClosure(box.z.size()).period + 1) * kBundle;
    // An odd number of eight lines apart, bundles spread over all the sets of a cache.
    constexpr Index kEightLines = kLaneCount * kBundle;
    const Index strip = (ceil_div((box.y.size() + 1) * row, kEightLines) | 1) * kEightLines;
    values_ = Buffer(spectrum_bundles(box.x.size()) * strip);
    spectrum_ = {values_.data() + row + kBundle, box, strip, row, kBundle};
  }

  const Spectrum& spectrum() const { return spectrum_; }
  // A large one has left the caches before it is read again, and so has the field.
  RealFft::Stores stores() const {
    constexpr Index kLargestCached = (8 << 20) / sizeof(double);
    return values_.size() > kLargestCached ? RealFft::Stores::streamed : RealFft::Stores::cached;
  }

 private:
  Buffer values_;
  Spectrum spectrum_{};
};

class SurfaceSolver final : public PressureSolver {
 public:
  SurfaceSolver(const Grid& grid, Team& team)
      : team_(team),
        storage_(team.layout.block(team.rank(), grid.nx)),
        x_transform_(grid.nx, team.threads, storage_.stores()),
        ghosts_(team, GhostLines::Side::behind),
        sweeps_(grid, team.layout, team.rank(), storage_.spectrum()) {
    for (int thread = 0; thread < team.threads.size(); ++thread)
      workspaces_.push_back(sweeps_.make_workspace());
    const Layout& layout = team.layout;
    const Index bundles = spectrum_bundles(grid.nx);
    const Index bytes = bundles * 2 * (grid.ny() / layout.rows() + grid.nz / layout.columns()) *
                        kBundle * Index{sizeof(double)} / layout.rows();
    const Index chunks = std::clamp<Index>(bytes / kLeastChunkBytes, 1, kMostChunks);
    for (Index chunk = 0; chunk < chunks; ++chunk) {
      std::vector<Range> parts = owned_bundles(bundles, layout.rows());
      for (Range& part : parts) part = part.part(chunk, chunks);
      chunks_.emplace_back(team, sweeps_, workspaces_, std::move(parts), grid.dz(), bytes / chunks);
    }
  }

  void solve(const View& field) override {
    const Profile::Phase phase(team_.profile, "pressure: transform");
    const Spectrum& spectrum = storage_.spectrum();
    const auto [y, z, x] = field.box;
    x_transform_.apply(Direction::forward, field, spectrum);
    for (Chunk& chunk : chunks_) chunk.send_faces();
    for (Chunk& chunk : chunks_) chunk.send_traces();
    for (Chunk& chunk : chunks_) chunk.send_answers();
    for (Chunk& chunk : chunks_) chunk.finish();
    ghosts_.send(spectrum);
    const Range with_ghosts{std::max<Index>(y.begin - 1, 0), y.end};
    x_transform_.apply(Direction::inverse, field.sub({with_ghosts, z, x}), spectrum);
    ghosts_.receive(spectrum);
    x_transform_.apply(Direction::inverse, field.sub({y, {z.begin - 1, z.begin}, x}), spectrum);
  }

 private:
  Team& team_;
  SpectrumStorage storage_;
  StreamwiseTransform x_transform_;
  GhostLines ghosts_;
  SurfaceSweeps sweeps_;
  std::vector<SurfaceSweeps::Workspace> workspaces_;
  std::deque<Chunk> chunks_;
};

}  // namespace

std::unique_ptr<PressureSolver> make_surface_solver(const Grid& grid, Team& team) {
  return std::make_unique<SurfaceSolver>(grid, team);
}

}  // namespace millrace::inline pressure
