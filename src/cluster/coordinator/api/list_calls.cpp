#include <fmt/ranges.h>

#include <sstream>

#include "cluster/coordinator/api/call.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kUsualPage = 100;
constexpr Index kLargestPage = 1000;
constexpr std::size_t kMostWords = 16;
constexpr std::array kNodeStates{"idle",    "busy", "suspect", "down",   "draining",
                                 "drained", "slow", "up",      "joining"};

std::string text_parameter(const Call& call, const std::string& name) {
  const auto found = call.request.query.find(name);
  return found == call.request.query.end() ? "" : found->second;
}

std::vector<std::string> words_in(const Call& call, const std::string& name, char separator) {
  std::vector<std::string> words;
  std::istringstream text(text_parameter(call, name));
  for (std::string word; std::getline(text, word, separator);)
    if (!word.empty()) words.push_back(word);
  if (words.size() > kMostWords) fail<BadInput>("{} may have at most {} words", name, kMostWords);
  return words;
}

Selection selection_in(const Call& call, std::span<const char* const> states) {
  Selection selection{.states = words_in(call, "state", ','),
                      .user = text_parameter(call, "user"),
                      .job = text_parameter(call, "job"),
                      .rack = text_parameter(call, "rack"),
                      .words = words_in(call, "search", ' ')};
  for (const std::string& state : selection.states)
    if (std::find(states.begin(), states.end(), state) == states.end())
      fail<BadInput>("there is no state \"{}\"; choose from {}", state, fmt::join(states, ", "));
  return selection;
}

Selection paged(const Call& call, Selection selection) {
  selection.page = {.offset = parameter<Index>(call, "offset", 0, 0, Index{1} << 60),
                    .limit = parameter<Index>(call, "limit", kUsualPage, 0, kLargestPage),
                    .first_user = text_parameter(call, "first")};
  return selection;
}

Json selected_coordinators(const Json& all, const Selection& selection) {
  Json chosen = Json::array();
  for (const Json& node : all) {
    const auto text = [&](const char* name) {
      return node.at(name).is_string() ? node.at(name).get<std::string>() : "";
    };
    if (selection.takes_state(text("state"), !text("slow").empty()) &&
        selection.takes_place("", text("rack")) &&
        selection.finds_words_in(
            {text("name"), text("role"), text("state"), text("rack"), text("note"), text("build")}))
      chosen.push_back(node);
  }
  return chosen;
}

}  // namespace

Selected<Json> jobs_of(const Call& call, const Selection& selection) {
  return call.leadership.view([&](const Leader& leader) { return leader.list_jobs(selection); });
}

Selected<WorkerEntry> workers_of(const Call& call, const Selection& selection) {
  return call.leadership.view([&](const Leader& leader) { return leader.list_workers(selection); });
}

HttpResponse show_jobs(const Call& call) {
  return json_response(jobs_of(call, selection_in(call, kJobStates)).entries);
}

HttpResponse show_page_of_jobs(const Call& call) {
  const Selected<Json> jobs = jobs_of(call, paged(call, selection_in(call, kJobStates)));
  return json_response(
      {{"counts", jobs.counts}, {"matching", jobs.matching}, {"jobs", jobs.entries}});
}

// One object is written again and again, since a tree of them all would take ten times the text.
HttpResponse show_nodes(const Call& call) {
  const Selection selection = selection_in(call, kNodeStates);
  std::string text = "[";
  const auto add = [&](const Json& node) {
    text.append(text.size() > 1 ? "," : "").append(json_response(node).body);
  };
  const Selected<WorkerEntry> workers = workers_of(call, selection);
  for (Json node; const WorkerEntry& worker : workers.entries) {
    to_json(node, worker);
    add(node);
  }
  for (const Json& node : selected_coordinators(coordinators_of(call, workers.total), selection))
    add(node);
  return {200, std::move(text) + "]"};
}

HttpResponse show_page_of_nodes(const Call& call) {
  const Selection selection = paged(call, selection_in(call, kNodeStates));
  const Selected<WorkerEntry> workers = workers_of(call, selection);
  const Json coordinators = coordinators_of(call, workers.total);
  Json nodes =
      selection.page->offset == 0 ? selected_coordinators(coordinators, selection) : Json::array();
  for (const WorkerEntry& worker : workers.entries) nodes.push_back(worker);
  return json_response({{"counts", workers.counts},
                        {"matching", workers.matching},
                        {"nodes", std::move(nodes)},
                        {"coordinators", coordinators}});
}

}  // namespace millrace::coordinator
