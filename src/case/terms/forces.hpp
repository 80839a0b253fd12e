// A user's own forces, drags, sources and sinks, from maps that stand in the walls' frame.
// docs/accuracy/equations.md states them.
#pragma once

#include "case/map_keys.hpp"
#include "case/terms/term.hpp"

namespace millrace::inline cases::terms {

// One table of [[forces]].
struct MappedForce {
  NamedMaps maps;       // some of kMapsOfForces
  Polyline factor = 1;  // of them all, in time
  std::string scalar;   // that of the source and the decay; empty if there is neither

  bool moves_fluid() const { return maps.size() > maps.count("source") + maps.count("decay"); }
  bool operator==(const MappedForce&) const = default;
};

MILLRACE_HAS_JSON(MappedForce);

class Forces {
 public:
  struct Settings {
    std::vector<MappedForce> all;
    bool operator==(const Settings&) const = default;
  };

  // In the order of kMapsOfForces.
  enum Kind { kAlongX, kAlongY, kAlongZ, kSource, kLinearDrag, kQuadraticDrag, kDecay };

  // Of all the maps of one kind together, times their factors.
  struct Sizes {
    double greatest = 0;   // anywhere, at any time
    double mean_size = 0;  // over the volume, at any time
  };

  static constexpr Budget kBudget{"forces", 5};

  static KeyTable keys();
  static const std::vector<MappedForce>& of(const Case& settings) {
    return settings.own.of<Settings>().all;
  }
  static bool acts(const Case& settings) { return !of(settings).empty(); }
  static Traits traits(const Case& settings);
  static Limits limits(const Case& settings);
  // Sources and decays count only for the scalar of that name. It does not allocate.
  static Sizes sizes(const Case& settings, Kind kind, std::string_view scalar = {});
  // Of a force or a drag, with its sign: over the volume, and between two times that may be equal.
  // It leaves out the drag that the walls hold.
  static double mean(const Case& settings, Kind kind, double from, double to);
  // Whether the factor of any force or drag varies.
  static bool push_changes(const Case& settings);

  // The cells of a map that one Holder has.
  struct Share {
    MapLines lines;
    Range planes;  // outside which it has none
  };

  // One map.
  struct Plane : PlaneDefaults {
    static constexpr bool kStandsInPlace = true;

    double weight(int field) const {
      if (field == kV && j == 0) return 0;
      if (kind < kLinearDrag) return field == target ? factor : 0;
      return (kind == kDecay ? field == target : field < kComponents) ? -factor : 0;
    }
    template <class Cells>
    MILLRACE_FORMULA auto at(const Cells& cells, int field) const {
      using Value = typename Cells::Value;
      const double place = travelled + (field == kU ? 0.5 : 1);
      const auto ahead = static_cast<Index>(place);
      const double part = place - static_cast<double>(ahead);
      Value value = cells.between(*lines, j, 0, ahead - 1, part);
      if (field == kV || field == kW) {
        const Value behind =
            cells.between(*lines, field == kV ? j - 1 : j, field == kW ? -1 : 0, ahead - 1, part);
        value = multiply_add(field == kV ? share_below : 0.5, behind - value, value);
      }
      if (kind < kLinearDrag) return value;
      if (field >= kComponents) return value * (cells.at(field) + level);
      const Horizontal stream = field == kV ? stream_on_face : stream_at_centre;
      value = value * (cells.at(field) + stream.of(field));
      if (kind == kLinearDrag) return value;
      Value squared = 0;
#pragma GCC unroll 3
      for (int axis = 0; axis < kComponents; ++axis) {
        const Value u = velocity_at(cells, share_below, field, axis) + stream.of(axis);
        squared = multiply_add(u, u, squared);
      }
      return value * sqrt(squared);
    }

    std::optional<Plane> held_by(Holder holder) const {
      if (!shares[holder].planes.contains(j)) return std::nullopt;
      Plane part = *this;
      part.lines = &shares[holder].lines;
      return part;
    }

    const MapLines* lines = nullptr;
    const Share* shares = nullptr;  // by Holder
    Kind kind = kAlongX;
    int target = kU;  // the field of a force, a source or a decay
    Index j = 0;
    double factor = 0;
    double travelled = 0;  // by the grid, in cells
    double share_below = 0;
    Horizontal stream_at_centre, stream_on_face;  // the mean flow, in the walls' frame
    double level = 0;                             // the mean of the scalar that decays
  };

  explicit Forces(const Case& settings);

  void in_plane(const Where& where, const auto& keep) const {
    const Horizontal walls{-settings_->flow.frame_velocity, 0};
    for (const Part& part : parts_)
      if (part.strongest[where.j] != 0)
        keep(Plane{{},
                   &part.lines,
                   part.shares.data(),
                   part.kind,
                   part.target,
                   where.j,
                   part.factor->in_step(where.time, where.step),
                   distance_travelled(*settings_, where.time) / where.grid.dx(),
                   where.share_below(),
                   where.mean_flow(kU) - walls,
                   where.mean_flow(kV) - walls,
                   part.kind == kDecay ? where.mean(part.target) : 0});
  }
  PlaneRates rates(const Survey& plane) const;

 private:
  struct Part {
    MapLines lines;
    std::array<Share, kHolders.size()> shares;
    Kind kind;
    int target;
    const Polyline* factor;
    // For each plane, the greatest size that it takes from the map, times that of the factor.
    Table<double> strongest;
  };

  const Case* settings_;
  Table<Part> parts_;
};

// Of the maps that feed a scalar.
inline Forces::Sizes mapped_sources(const Case& settings, const ScalarSettings& scalar) {
  return Forces::sizes(settings, Forces::kSource, scalar.name);
}

// The highest rate at which the maps remove it.
inline double mapped_decay(const Case& settings, const ScalarSettings& scalar) {
  return Forces::sizes(settings, Forces::kDecay, scalar.name).greatest;
}

}  // namespace millrace::inline cases::terms
