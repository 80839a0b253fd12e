#include "cli/jobs/progress.hpp"

#include <sys/ioctl.h>
#include <unistd.h>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "cli/jobs/status_text.hpp"
#include "cli/text.hpp"
#include "cluster/client/row_stream.hpp"

namespace millrace::inline cli {
namespace {

constexpr double kRedrawSeconds = 0.5;
constexpr double kShortestLogSeconds = 5;
constexpr double kLongestLogSeconds = 300;

std::size_t terminal_width() {
  winsize size{};
  return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

std::string line_for(const Json& status, const Row& latest) {
  std::string line = fmt::format("{}  step {}  t {:.5g}", percent_text(status),
                                 status.at("step").get<Index>(), status.at("time").get<double>());
  line += fmt::format("  Re_tau {:.1f}", latest.re_tau);
  if (const Json& left = status.at("seconds_left"); left.is_number())
    line += fmt::format("  {} left", duration_text(left));
  if (const Json& save = status.at("last_save"); save.is_object())
    line += fmt::format("  saved {}", save.at("step").get<Index>());
  else
    line += "  not saved yet";
  if (const Json& cost = status.at("seconds_per_step"); cost.is_number())
    line += fmt::format("  {}/step", duration_text(cost));
  return line;
}

// A warning that only its figures have changed is not news.
std::string without_digits(std::string text) {
  std::erase_if(text, [](unsigned char letter) { return std::isdigit(letter) || letter == '.'; });
  return text;
}

}  // namespace

ProgressLine::ProgressLine()
    : on_terminal_(::isatty(STDERR_FILENO)), began_at_(monotonic_seconds()) {}

bool ProgressLine::is_due() const { return monotonic_seconds() >= shown_at_ + kRedrawSeconds; }

void ProgressLine::show(const Json& status, const std::optional<Row>& latest) {
  const double now = shown_at_ = monotonic_seconds();
  std::vector<std::string> warnings = status.at("warnings");
  for (const Json& straggler : status.at("stragglers"))
    warnings.push_back(straggler_text(straggler));
  for (const std::string& warning : warnings) {
    if (!warned_.insert(without_digits(warning)).second) continue;
    clear();
    remark("Warning: " + warning);
  }

  const std::string state = status.at("state");
  if (state != "running") {
    if (!has_ended(state) && state_text(status) != state)
      announce("The job is " + state_text(status));
    return;
  }
  news_.clear();
  if (!latest) return;
  line_ = line_for(status, *latest);
  if (on_terminal_) {
    redraw();
  } else if (now - logged_at_ >=
             std::clamp((now - began_at_) / 20, kShortestLogSeconds, kLongestLogSeconds)) {
    remark(line_);
    logged_at_ = now;
  }
}

void ProgressLine::announce(const std::string& news) {
  if (without_digits(news) == news_) return;
  news_ = without_digits(news);
  clear();
  remark(news);
}

void ProgressLine::redraw() {
  if (!on_terminal_) return;
  // A line that wrapped could not be drawn over, so it loses its last parts.
  const std::size_t width = terminal_width();
  const std::string fitted = line_.substr(
      0, line_.size() < width ? width : std::min(line_.rfind("  ", width - 1), width - 1));
  std::fprintf(stderr, "\r%s\033[K", fitted.c_str());
  drawn_ = true;
}

void ProgressLine::clear() {
  if (std::exchange(drawn_, false)) std::fputs("\r\033[K", stderr);
}

}  // namespace millrace::inline cli
