// How the kernels read and write sheets. Highway compiles this once for each target, hence the
// guard.
#if defined(MILLRACE_FLOW_SHEETS) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FLOW_SHEETS
#undef MILLRACE_FLOW_SHEETS
#else
#define MILLRACE_FLOW_SHEETS
#endif

#include "kernels/flow/fetcher.hpp"
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::flow {

template <class Real>
inline constexpr Index kChunk = std::max<Index>(kLanes<Real>, kVectorValues<Real> / 2);

// All that a kernel does to a Ledger's sheets. It settles with the ledger as it ends.
template <class Real>
class Writer {
 public:
  HWY_INLINE explicit Writer(Ledger<Real>& ledger) : ledger_(ledger), growth_(hn::Zero(Words())) {}
  Writer(const Writer&) = delete;
  HWY_INLINE ~Writer() {
    Bits<Real> bits;
    bits.add(hn::BitCast(LanesOf<Real>(), growth_));
    ledger_.enter(bits.total());
  }

  // Where nothing is waiting.
  HWY_INLINE void put(Vector<Real> value, const Real* at) {
    keep(value);
    lay(value, at);
  }
  HWY_INLINE void replace(Vector<Real> old, Vector<Real> value, const Real* at) {
    retire(old);
    put(value, at);
  }
  // For a value that has been read for the last time, or will be very soon.
  HWY_INLINE void retire(Vector<Real> value) {
    growth_ = held(hn::Sub(growth_, hn::BitCast(Words(), value)));
  }
  // The rest of the whole rows, for a kernel that has read the tile's own cells.
  HWY_INLINE void retire_margins(Sheet<Real> sheet, int slots, const Patch& own) {
    const auto retire_cells = [&](Range rows, Range cells) MILLRACE_INLINED {
      for (Index i = cells.begin; i < cells.end; i += kLanes<Real>) {
        const auto inside = hn::FirstN(LanesOf<Real>(), cells.end - i);
        for (Index at = own.place(rows.begin) + i; at < own.place(rows.end) + i; at += own.width) {
#pragma GCC unroll 3
          for (int slot = 0; slot < slots; ++slot)
            retire(hn::IfThenElseZero(inside, load(sheet + slot * kSlotValues<Real> + at)));
        }
      }
    };
    // One row's margin ahead runs into the next one's behind.
    const auto [first, end] = own.rows;
    retire_cells({first, first + 1}, {-kMargin, 0});
    retire_cells({first, end - 1}, {own.cells.end, own.width});
    retire_cells({end - 1, end}, {own.cells.end, own.whole_row().end});
  }
  // For one that is to wait.
  HWY_INLINE void keep(Vector<Real> value) {
    growth_ = held(hn::Add(growth_, hn::BitCast(Words(), value)));
  }
  // Writes one that is used at once, and so has no check.
  static HWY_INLINE void lay(Vector<Real> value, const Real* at) {
    store(value, const_cast<Real*>(at));
  }

 private:
  using Words = hn::RebindToUnsigned<LanesOf<Real>>;

  Ledger<Real>& ledger_;
  hn::Vec<Words> growth_;
};

// A vector of cells of a plane, and what lies around them. It is kAligned if it is one of its row's
// whole vectors, as opposed to those that begin at the tile's first cell.
template <class Real, bool kAligned = true>
struct Cells {
  HWY_INLINE Vector<Real> at(int slot, Shift shift = {}) const {
    const Sheet<Real> sheet = shift.y < 0 ? planes.below : shift.y > 0 ? planes.above : planes.here;
    const Index place = shift.z < 0 ? row.behind : shift.z > 0 ? row.ahead : row.here;
    const Real* const first = sheet + place + i + slot * kSlotValues<Real>;
    return kAligned ? load_shifted(first, shift.x) : load(first + shift.x);
  }
  // A velocity component on the cells' far faces, and its change across them.
  HWY_INLINE Vector<Real> ahead(int component) const { return at(component, along(component)); }
  HWY_INLINE Vector<Real> across(int component) const { return ahead(component) - at(component); }

  HWY_INLINE Vector<Real> divergence(const Triple<Real>& per_length) const {
    return multiply_add(across(kW), per_length[kW],
                        multiply_add(across(kV), per_length[kV], across(kU) * per_length[kU]));
  }

  Stencil<Real> planes;
  RowPlaces row;
  Index i = 0;
};

template <class Real>
using OwnCells = Cells<Real, false>;

// The same for a long loop, which moves it along a row. GCC would spend a score of instructions on
// the addresses of Cells. Here it keeps one pointer for each line that is read.
template <class Real>
class Cursor {
 public:
  HWY_INLINE Cursor(const Stencil<Real>& planes, RowPlaces row, Index i = -kMargin) {
    const std::array sheets{planes.below, planes.here, planes.above};
    const std::array places{row.behind, row.here, row.ahead};
#pragma GCC unroll 9
    for (int n = 0; n < 9; ++n)
      lines_[n] = held_scalar(reinterpret_cast<std::uintptr_t>(sheets[n / 3]) +
                              (places[n % 3] + i) * sizeof(Real));
  }

  // To the next vector.
  HWY_INLINE void move_on() {
    skip();
    hold();
  }
  // A loop that is unrolled skips after each vector, which costs nothing, and holds after the last.
  HWY_INLINE void skip() {
#pragma GCC unroll 9
    for (std::uintptr_t& line : lines_) line += sizeof(Vector<Real>);
  }
  HWY_INLINE void hold() {
#pragma GCC unroll 9
    for (std::uintptr_t& line : lines_) line = held_scalar(line);
  }
  HWY_INLINE std::uintptr_t address() const { return lines_[4]; }
  HWY_INLINE const Real* place(int slot, Shift shift = {}) const {
    // An index that is not yet a constant would keep the lines out of registers.
    const std::uintptr_t line = shift.y < 0   ? in_plane<0>(shift)
                                : shift.y > 0 ? in_plane<6>(shift)
                                              : in_plane<3>(shift);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): a sheet that is not read may be null
    return reinterpret_cast<const Real*>(line) + slot * kSlotValues<Real> + shift.x;
  }
  HWY_INLINE Vector<Real> at(int slot, Shift shift = {}) const { return load(place(slot, shift)); }

 private:
  template <int kFirst>
  HWY_INLINE std::uintptr_t in_plane(Shift shift) const {
    const std::uintptr_t behind = lines_[kFirst], here = lines_[kFirst + 1],
                         ahead = lines_[kFirst + 2];
    return shift.z < 0 ? behind : shift.z > 0 ? ahead : here;
  }

  std::uintptr_t lines_[9];
};

// Calls body(cursor, inside) for each vector of the tile's own cells in a row, as along_line does.
template <class Real, class Body>
HWY_INLINE void along_own_cells(const Stencil<Real>& planes, const Patch& own, Index row,
                                const Body& body) {
  Cursor<Real> cells(planes, own.around(row), 0);
  along_cache_lines<Real>(own.cells.size(), [&](Index, const auto& each) MILLRACE_INLINED {
    each([&](Index, auto inside) MILLRACE_INLINED {
      body(cells, inside);
      cells.skip();
    });
    cells.hold();
  });
}

// Of p, or else of p_before. It cannot be shifted upwards.
template <class Real>
HWY_INLINE Vector<Real> pressure_at(const PressurePlanes<Real>& planes, int which, Index row,
                                    Index i, Shift shift = {}) {
  return load(planes.first[which] + (shift.y < 0 ? planes.below : 0) +
              (row + shift.z) * planes.pitch + i + shift.x);
}

template <class Real>
HWY_INLINE Vector<Real> bend_at(const BendSheets<Real>& sheets, int slot, Index place) {
  const Spread<Real> all;
  const Index at = slot * kSlotValues<Real> + place;
  const Vector<Real> second = load(sheets.second + at);
  return multiply_add(all(sheets.on_third), load(sheets.third + at) - second,
                      all(sheets.on_first) * (load(sheets.first + at) - second));
}

// Calls body(i) for each vector of a whole row.
template <class Real, class Body>
HWY_INLINE void along_row(const Patch& patch, const Body& body) {
  const Range row = patch.whole_row();
  for (Index i = row.begin; i < row.end; i += kLanes<Real>) body(i);
}

// Calls body(i) for each vector of some places. It is for a short body, whose loop would cost as
// much as itself.
template <class Real, class Body>
HWY_INLINE void unrolled(Range places, const Body& body) {
  Index i = places.begin;
  for (; i + 4 * kLanes<Real> <= places.end; i += 4 * kLanes<Real>) {
#pragma GCC unroll 4
    for (Index n = 0; n < 4; ++n) body(i + n * kLanes<Real>);
  }
  for (; i < places.end; i += kLanes<Real>) body(i);
}

// Calls body() for each vector of the patch's whole rows, and moves the cursors on. For each byte
// of a slot it fetches kPace of the next inputs.
template <class Real, Index kPace, class Body, class... Cursors>
HWY_INLINE void while_fetching(const Patch& patch, Fetcher& fetcher, const Body& body,
                               Cursors&... cursors) {
  constexpr Index kLine = 64, kVectors = sizeof(Vector<Real>) == kLine / 2 ? 2 : 1;
  constexpr Index kFetched = kPace * kVectors * sizeof(Vector<Real>);
  const Index vectors = patch.whole_rows().size() / kLanes<Real>;
  for (Index left = vectors / kVectors; left > 0;) {
    Fetcher::Run run = fetcher.next();
    if (run.bytes <= 0)
      run = {(cursors.address(), ...), left * kFetched};  // which it is about to use
    const Index rounds = std::min(left, ceil_div(run.bytes, kFetched));
    fetcher.note_fetched(rounds * kFetched);
    left -= rounds;
    for (const std::uintptr_t end = run.first + rounds * kFetched; run.first != end;
         run.first += kFetched) {
#pragma GCC unroll 2
      for (Index line = 0; line < kFetched; line += kLine)
        fetch(
            reinterpret_cast<const void*>(run.first + line));  // NOLINT(performance-no-int-to-ptr)
#pragma GCC unroll 2
      for (Index n = 0; n < kVectors; ++n) {
        body();
        (cursors.skip(), ...);
      }
      (cursors.hold(), ...);
    }
  }
  if (vectors % kVectors != 0) body();
}

// Calls body(row, places, i) for each vector of the patch's whole rows.
template <class Real, class Body>
HWY_INLINE void for_each_vector(Patch patch, const Body& body) {
  for (Index row = patch.rows.begin; row < patch.rows.end; ++row) {
    const RowPlaces places = patch.around(row);
    along_row<Real>(patch, [&](Index i) MILLRACE_INLINED { body(row, places, i); });
  }
}

// Calls body(rows, group) for each group of a tile's own rows.
template <class Body>
HWY_INLINE void for_each_group(const Patch& own, const Body& body) {
  const Range groups = groups_of(own);
  for (Index group = groups.begin; group < groups.end; ++group)
    body(group_of(own, group).rows, group);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
