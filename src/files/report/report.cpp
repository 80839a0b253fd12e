// report.html: the page, its script and its data in one file.
#include "base/json.hpp"
#include "files/export/writers.hpp"
#include "files/page_text.hpp"
#include "files/report/plots.hpp"

namespace millrace::inline files {
namespace {

// Users' text is among the data, and must not be able to end the script that holds it.
std::string as_script_literal(const Json& data) {
  std::string literal;
  for (const char letter : data.dump(-1, ' ', false, Json::error_handler_t::replace)) {
    if (letter == '<')
      literal += "\\u003c";
    else
      literal += letter;
  }
  return literal;
}

void fill_in(std::string& page, std::string_view marker, std::string_view text) {
  page.replace(page.find(marker), marker.size(), text);
}

}  // namespace

std::string_view plot_script() { return kPlotScript; }

std::string report_page(std::string_view title, const std::vector<Json>& summaries,
                        const Json& plots) {
  std::string page(kReportPage);
  // The data go last, since they could hold a marker.
  fill_in(page, "/*PLOT_SCRIPT*/", kPlotScript);
  fill_in(page, "/*DATA*/",
          as_script_literal({{"title", title}, {"summaries", summaries}, {"plots", plots}}));
  return page;
}

}  // namespace millrace::inline files
