#include "cli/commands.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "base/printable.hpp"
#include "cli/text.hpp"
#include "files/report/comparison.hpp"

namespace millrace::inline cli {
namespace {

constexpr std::size_t kMostSources = 24;

struct CompareRequest {
  Repeated sources;
  Path out;
};

void compare(const CompareRequest& request) {
  const std::vector<Path> sources(request.sources.words.begin(), request.sources.words.end());
  if (sources.size() > kMostSources)
    fail<BadInput>("one page can compare {} sources, but {} were given", kMostSources,
                   sources.size());
  if (request.out.extension() != ".html")
    fail<BadInput>("--out must name a page, such as comparison.html");
  for (const std::string& warning : write_comparison(sources, request.out))
    remark("Warning: " + printable(warning));
  fmt::print("Wrote {}\n", request.out.string());
}

}  // namespace

Command compare_command() {
  const auto request = std::make_shared<CompareRequest>();
  return {"compare",
          "Overlay the profiles of several results, and reference data, on one page",
          {{"SOURCES", &request->sources, "Folders of results, and tables of reference data",
            kRequired},
           {"--out", &request->out, "The page to write", kRequired}},
          [request] { compare(*request); }};
}

}  // namespace millrace::inline cli
