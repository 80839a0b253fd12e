// Tells a stored start that has flowed over the case's ground from one to which that is new.
#pragma once

#include "case/ground.hpp"
#include "stepping/block.hpp"

namespace millrace::inline stepping {

// Whether `u` varies far less within the ground than beside it. Whatever has been added to whole
// planes does not count. Every rank calls it, and gets the same answer on any layout.
template <class Real>
bool has_felt_ground(const Block& block, const Ground& ground, const BasicView<Real>& u);

}  // namespace millrace::inline stepping
