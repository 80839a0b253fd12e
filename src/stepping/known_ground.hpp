// Tells a stored start that has flowed over the case's ground from one to which that is new.
#pragma once

#include "case/ground.hpp"
#include "stepping/block.hpp"

namespace millrace::inline stepping {

// Whether the flow varies far less within the ground than from there to the points next to it.
// Whatever has been added to whole planes does not count. All ranks call it, and agree on any
// layout.
template <class Real>
bool has_felt_ground(const Block& block, const Ground& ground, const BasicView<Real>& u,
                     const BasicView<Real>& v);

}  // namespace millrace::inline stepping
