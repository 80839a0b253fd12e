// The formats that a start field may have.
#pragma once

#include "case/conversion.hpp"
#include "case/relief.hpp"
#include "files/import/cans_checkpoint.hpp"
#include "files/import/start_field.hpp"

namespace millrace::inline files {

// A file that claims more is refused before anything is allocated for it.
inline constexpr Index kMostCellsInStartField = Index{1} << 17;  // along an axis

class StoredVelocity : public ArraySource {
 public:
  // Throws the cause if the files show that a part is absent, or is of another time.
  virtual void require_whole() const = 0;
  // Whether a part of that array that was never written could read as 0.
  virtual bool fills_with_zeros(std::string_view /*name*/) const { return true; }
  // As in StartField.
  virtual Index heights_at_once() const { return std::numeric_limits<Index>::max(); }
};

struct FoundField {
  Grid grid;  // not yet checked
  std::shared_ptr<StoredVelocity> arrays;
  std::vector<std::string> scalars;  // the arrays of those of the case's that it holds
  Conversion conversion;
  bool knows_its_case = false;  // so that the conversion brings it to the right units and frame
  std::vector<std::string> changes;         // that `arrays` has made, as in StartReport
  bool has_left_its_frame = false;          // which is one of those
  std::array<bool, 2> has_settled_frame{};  // along x and z, by what its files say or show
  bool states_centres = false;              // its coordinates put u or w at the cells' centres
  Relief relief{};                          // the solid ground of its own case
};

// Each throws the cause, in words that follow the file's name.
FoundField open_field_file(const Path& path, const Case& settings);
FoundField open_cans_restart(const CansCheckpoint& checkpoint, const Case& settings);

// But for rounding to single precision.
bool same_positions(const std::vector<double>& a, const std::vector<double>& b);

}  // namespace millrace::inline files
