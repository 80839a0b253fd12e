// A map's values may leave open what it means. A new job is then refused until its case says. A
// stored job goes on with the meaning that it began with, so reading a case only notes the doubts.
#pragma once

#include "case/key.hpp"
#include "case/map_keys.hpp"

namespace millrace::inline cases {

// Reads the key `tile` of the `section` that has these maps. `table` is its name, as "forces[0]".
void note_doubt_of_tile(const Section& section, std::string_view table, const NamedMaps& maps,
                        Case& settings);

// For heights without the key `taper`: the ground may break off where the map repeats.
void note_doubt_of_edges(const CellMap& heights, Case& settings);

// For heights without the key `heights`: a crest of one cell may be a peak or a block.
void note_doubt_of_crests(const CellMap& heights, Case& settings);

// Takes the doubts to the leader with a submitted case. No job that it accepts has any.
Setting doubts_of_maps();

// Throws BadInput, with each doubt and the key that settles it.
void require_no_doubt_of_maps(const Case& settings);

}  // namespace millrace::inline cases
