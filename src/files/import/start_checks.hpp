// What a start must be like to be taken for a flow of the case. Each check throws the cause, in
// words that follow the start's name.
#pragma once

#include "case/case.hpp"
#include "files/import/survey.hpp"

namespace millrace::inline files {

// `survey` is of the field before initial.scale, but after a conversion by `factor`, which that
// scale would replace.
void require_plausible(const Survey& survey, const Case& settings, double factor);

// Coordinates that are said to be the centres pass only if the field is free of divergence as it
// is.
void require_staggering(const Survey& survey, bool states_centres);

// For a field of unknown units and frame, where the bulk velocity cannot tell them.
void require_fit_to_walls_and_wind(const Survey& survey, const Case& settings);

// For a field of unknown axes and frame, on `grid`.
void require_flow_along_drive(const Survey& survey, const Grid& grid, const Case& settings);

// For a field that is to fill an open channel.
void require_lid(const Survey& survey, const Case& settings);

// The part of that which needs only the bulk velocity, also before initial.scale.
void require_right_units(double bulk_velocity, const Case& settings, double factor = 1);

}  // namespace millrace::inline files
