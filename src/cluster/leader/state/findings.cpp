#include "cluster/leader/state/findings.hpp"

#include "base/json.hpp"

namespace millrace::leader {

MILLRACE_JSON_ENUM(FindingKind, {FindingKind::exact_alarm, "exact_alarm"},
                   {FindingKind::inexact_alarm, "inexact_alarm"}, {FindingKind::blow_up, "blow_up"},
                   {FindingKind::departure, "departure"})
MILLRACE_JSON(Suspects, name, text)
MILLRACE_JSON(Finding, kind, attempt, step, reason, evidence, recipe, seating, suspects)
MILLRACE_JSON(FirstShowing, attempt, last_step, machines)
MILLRACE_JSON(Inquiry, findings, showings, excused_until, excused_steps)

}  // namespace millrace::leader
