// A job's plots, for the report and the live page.
#pragma once

#include <string_view>

#include "files/export/export.hpp"

namespace millrace::inline files {

// The figures' data: a few hundred kilobytes, whatever the job's size. It reads the statistics
// and two slices of the latest save, if there is one. It works as well from a sample of the rows.
Json plots_of(JobResults& job);

// JavaScript that defines drawPlots(element, plots), which replaces the element's contents by the
// figures. It needs no style sheet and no other asset, and takes the page's text colour.
std::string_view plot_script();

}  // namespace millrace::inline files
