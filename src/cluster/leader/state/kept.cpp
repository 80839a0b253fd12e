#include "cluster/leader/state/kept.hpp"

namespace millrace::leader {

MILLRACE_JSON(KeepTarget, place, every, named, is_marked, former)
MILLRACE_JSON(Generation, number, place, index, save, time, edition, lacks_output, saved_date,
              began, date)
MILLRACE_JSON(KeptRecord, place, begun, begun_step, beginners, generations, owes_scrub, inherited)

}  // namespace millrace::leader
