#include "cluster/leader/state/kept.hpp"

namespace millrace::leader {

MILLRACE_JSON(KeepTarget, place, every, named)
MILLRACE_JSON(Generation, number, place, index, save, time, edition, lacks_output, saved_date,
              began, date)
MILLRACE_JSON(KeptRecord, place, begun, begun_step, authors, generations, owes_scrub)

}  // namespace millrace::leader
