#include "cli/jobs/foreseen_start.hpp"

#include "base/json.hpp"
#include "case/case_file.hpp"
#include "case/snapshot_times.hpp"

namespace millrace::inline cli {

Case parent_of(Client& client, const Case& child) {
  const Json status = client.get(brief_status_path(child.initial.job));
  Case parent = parse_begun_case(status.at("case").get<std::string>(),
                                 "the case of job " + child.initial.job);
  const Json& end = status.at("end").at("end_time");
  parent.time.steps.reset();
  if (status.at("state") != "finished") status.at("end").at("steps").get_to(parent.time.steps);
  parent.time.end_time =
      end.is_null() || status.at("state") == "finished" ? status.at("time") : end;
  return parent;
}

StartReport foresee_branch(const Case& parent, const Case& child) {
  const double time = time_in_parent(child).value_or(parent.time.end_time.value_or(0));
  Conversion conversion = conversion_between(parent, time, 0, child);
  // The time of a step is not known ahead.
  const bool is_at_a_step = child.initial.step || parent.time.steps;
  if (time_in_parent(child) || !is_at_a_step || !factor_depends_on_time(parent, child))
    require_stated_turn(conversion, child);
  conversion.inherited = {};
  StartReport report = report_on_branch(conversion, parent, child);
  if (phase_depends_on_time(parent, child))
    report.changes.emplace_back(
        "Each periodic drive whose phase is not given goes on from the field's");
  if (factor_depends_on_time(parent, child))
    report.changes.push_back(
        fmt::format("Its factor depends on its time, and is {:.4g} at time {:g}",
                    std::abs(conversion.factor), time));
  return report;
}

}  // namespace millrace::inline cli
