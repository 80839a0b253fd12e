#include "stepping/band_joints.hpp"

#include "stepping/scheme.hpp"

namespace millrace::inline stepping {
namespace {

Index row_holding(const Layout& layout, Index j) {
  return std::upper_bound(layout.y_cuts.begin(), layout.y_cuts.end(), j) - layout.y_cuts.begin() -
         1;
}

}  // namespace

BandJoints::BandJoints(const Block& block, const Band& band, double longest_step)
    : block_(block),
      band_(band),
      rows_(block.grid.ny()),
      response_(block.grid.ny()),
      substitutions_(block.box.y.size()) {
  const Layout& layout = block.team.layout;
  for (Index row = 1; row < layout.rows(); ++row)
    if (band.joins(layout.y_cuts[row])) cuts_.push_back(layout.y_cuts[row]);

  const double factor = kLargestBandNext * longest_step;
  connect(factor);
  for (const Index cut : cuts_) {
    if (cut != block.box.y.begin && cut != block.box.y.end) continue;
    Joint joint{cut};
    for (const Source source : sources_reaching(cut, factor))
      for (Index n = 0; n < std::ssize(copies_); ++n)
        if (copies_[n].source == source) joint.copies.push_back(n);
    for (auto& sides : joint.weights)
      for (auto& side : sides) side.resize(joint.copies.size());
    const bool below = cut == block.box.y.begin;
    (below ? crossings_.planes_below : crossings_.planes_above) =
        band.system_around(below ? cut : cut - 1, block.box.y).size();
    joints_.push_back(std::move(joint));
  }
  terms_.assign(block.team.threads.size(), std::vector<Term>(copies_.size()));
}

// The solution on `y` when the source's plane is 1 in the row across the joint, and all else is 0.
void BandJoints::respond(int component, double factor, Range y, Source source,
                         std::span<double> x) {
  band_.factorise(component, factor, y, rows_);
  std::fill(x.begin() + y.begin, x.begin() + y.end, 0.0);
  const Elimination& row = rows_[source.across];
  x[source.across] = source.plane < source.across ? row.lower : row.upper;
  solve_rows(rows_, y, x);
}

std::vector<BandJoints::Source> BandJoints::sources_reaching(Index cut, double factor) {
  std::vector<Source> sources;
  for (const Index other : cuts_) {
    for (const Source source : {Source{other - 1, other}, Source{other, other - 1}}) {
      bool reaches = other == cut;
      for (const int c : {kU, kV}) {
        respond(c, factor, block_.grid.cells().y, source, response_);
        reaches = reaches || std::max(response_[cut - 1], response_[cut]) > kNegligible;
      }
      if (reaches) sources.push_back(source);
    }
  }
  return sources;
}

std::vector<BandJoints::Source> BandJoints::sources_for_row(Index row, double factor) {
  const Range y = block_.team.layout.y_range(row);
  std::vector<Source> sources;
  for (const Index cut : cuts_) {
    if (cut != y.begin && cut != y.end) continue;
    for (const Source source : sources_reaching(cut, factor))
      if (std::find(sources.begin(), sources.end(), source) == sources.end())
        sources.push_back(source);
  }
  std::sort(sources.begin(), sources.end(), [](Source a, Source b) { return a.plane < b.plane; });
  return sources;
}

// Planes between two ranks share a tag: both ends go through them from the lowest.
void BandJoints::connect(double factor) {
  Team& team = block_.team;
  const Tag tag = team.mesh.new_tag();
  const auto passage = [&](Index from, Index to, Source source) {
    const Range plane{source.plane, source.plane + 1};
    const Rank peer = team.layout.rank(from == team.row() ? to : from, team.column());
    const auto of = [&](Range z) {
      return Transfer(block_, peer, tag, {{kU, plane, z}, {kV, plane, z}, {kW, plane, z}});
    };
    return std::array{of(block_.half(0)), of(block_.half(1))};
  };
  if (!band_.joins(block_.box.y.begin) && !band_.joins(block_.box.y.end)) return;
  for (Index row = 0; row < team.layout.rows(); ++row) {
    for (const Source source : sources_for_row(row, factor)) {
      const Index owner = row_holding(team.layout, source.plane);
      if (row != team.row()) {
        if (owner == team.row()) departures_.push_back(passage(owner, row, source));
        continue;
      }
      const Box plane{{source.plane, source.plane + 1}, block_.box.z, block_.box.x};
      Copy copy{source, {Lines(plane), Lines(plane), Lines(plane)}};
      for (int c = 0; c < kComponents; ++c) copy.view[c] = copy.lines[c].view();
      if (owner != row) copy.arrivals = passage(owner, row, source);
      copies_.push_back(std::move(copy));
    }
  }
}

void BandJoints::weigh(double factor) {
  for (Joint& joint : joints_) {
    for (int c = 0; c < kComponents; ++c) {
      for (std::size_t n = 0; n < joint.copies.size(); ++n) {
        const Source source = copies_[joint.copies[n]].source;
        respond(c, factor, block_.grid.cells().y, source, response_);
        for (const Index side : {0, 1}) {
          const Index j = joint.cut - 1 + side;
          joint.weights[c][side][n] = response_[j] + (j == source.plane ? 1 : 0);
        }
      }
    }
  }
}

// The ghost plane below would have entered the elimination, and fades as that goes up.
void BandJoints::plan_substitution(double factor) {
  const Range y = block_.box.y;
  for (int c = 0; c < kComponents; ++c) {
    band_.factorise(c, factor, y, rows_);
    double from_ghost = crossings_.planes_below > 0 ? 1 : 0;
    for (Index j = y.begin; j < y.end; ++j) {
      auto& [above, ghost] = substitutions_[j - y.begin].terms;
      from_ghost *= rows_[j].lower * rows_[j].pivot;
      if (from_ghost < kNegligible) from_ghost = 0;
      above.weights[c] = rows_[j].back();
      ghost.weights[c] = from_ghost;
    }
  }
  for (Index j = y.begin; j < y.end; ++j) {
    auto& [terms, count] = substitutions_[j - y.begin];
    const bool waiting =
        j < y.begin + crossings_.planes_below || j >= y.end - crossings_.planes_above;
    const bool has_above = j + 1 < y.end && band_.joins(j + 1);
    const bool has_ghost = terms[1].weights != PlaneTerm().weights;
    terms[0].j = j + 1;
    terms[1].j = y.begin - 1;
    if (!has_above) terms[0] = terms[1];
    count = waiting && !band_.leaves({j, j + 1}, y) ? (has_above ? 1 : 0) + (has_ghost ? 1 : 0) : 0;
  }
}

void BandJoints::sum_at_joints(const View& field, int component, Index k,
                               std::span<Term> terms) const {
  const Index nx = block_.box.x.size();
  for (const Joint& joint : joints_) {
    for (const Index side : {0, 1}) {
      for (std::size_t n = 0; n < joint.copies.size(); ++n) {
        const Copy& copy = copies_[joint.copies[n]];
        terms[n] = {joint.weights[component][side][n],
                    copy.view[component].line(copy.source.plane, k)};
      }
      combine_lines(field.line(joint.cut - 1 + side, k), nx, terms.first(joint.copies.size()));
    }
  }
}

void BandJoints::send(Cargo cargo, int half) const {
  const Profile::Phase phase(block_.team.profile, "halos");
  for (const auto& departure : departures_) departure.at(half).send(cargo);
}

void BandJoints::join(const Velocity& velocity, double factor) {
  if (joints_.empty()) return;
  const Profile::Phase phase(block_.team.profile, "band joints");
  weigh(factor);
  plan_substitution(factor);
  const Box& box = block_.box;
  for (const int half : {0, 1}) {
    for (const Copy& copy : copies_) copy.arrivals.at(half).receive(copy.view);
    const Range z = block_.half(half);
    block_.team.threads.for_each(z.size(), [&](Index line, int thread) {
      const Range k{z.begin + line, z.begin + line + 1};
      for (int c = 0; c < kComponents; ++c) {
        for (const Copy& copy : copies_)
          copy_overlap(velocity[c].sub({box.y, k, box.x}), copy.view[c]);
        sum_at_joints(velocity[c], c, k.begin, terms_[thread]);
      }
      for (Index j = box.y.end - 1; j >= box.y.begin; --j) {
        const Substitution& step = substitutions_[j - box.y.begin];
        add_planes(velocity, {j, k, {box.x}}, std::span(step.terms).first(step.count));
      }
    });
  }
}

}  // namespace millrace::inline stepping
