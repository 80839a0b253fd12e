#include "files/export/breaks.hpp"

#include "base/json.hpp"
#include "files/export/additions.hpp"

namespace millrace::inline files {

std::vector<Break> breaks_in(const Json& status) {
  return status.value("breaks", std::vector<Break>());
}

Index realisation_at(std::span<const Break> breaks, Step step) {
  return 1 + std::ranges::count_if(breaks, [&](const Break& gap) { return gap.step < step; });
}

void mark_breaks(const hdf5::Writer& file, std::span<const Break> breaks) {
  if (breaks.empty()) return;
  file.set("realisations", std::ssize(breaks) + 1);
  file.set("breaks", Json(breaks).dump());
}

bool has_breaks(const hdf5::Reader& file, std::span<const Break> breaks) {
  return file.text("breaks").value_or("[]") == Json(breaks).dump();
}

void write_breaks_csv(std::span<const Break> breaks, const Path& folder) {
  const Path path = folder / "breaks.csv";
  if (breaks.empty()) return Additions(folder).set_aside(path);
  std::string text = "realisation,saved_step,saved_time,step,time\n";
  for (const Break& gap : breaks)
    text += fmt::format("{},{},{},{},{}\n", realisation_at(breaks, gap.step + 1), gap.saved_step,
                        gap.saved_time, gap.step, gap.time);
  Additions(folder).keep_columns(path, text);
  write_file_durably(path, bytes_of(text));
}

}  // namespace millrace::inline files
