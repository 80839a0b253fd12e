// probes.h5 and probes.csv.
#include <fcntl.h>

#include "files/export/dataset_sequence.hpp"
#include "files/export/series_files.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

using ProbeSeries = SeriesOf<ProbePlaces>;

Index records_at_once(Index values_in_one) {
  return ceil_div(kRecordedValuesAtOnce / 8, values_in_one);
}

// Fills `into`, whose axes are (variable, record, probe).
void read_probes(ArraySource& arrays, const Stretch& stretch, const View& into) {
  const Range records = into.box.z;
  const Index count = into.box.y.size();
  for (const auto& [name, probes] : stretch.index->probe_arrays()) {
    const auto values =
        read_box(arrays, name,
                 {{count * (stretch.first + records.begin), count * (stretch.first + records.end)},
                  {0, 1},
                  {0, std::ssize(probes)}});
    auto value = values.begin();
    for (Index record = records.begin; record < records.end; ++record)
      for (Index variable = 0; variable < count; ++variable)
        for (const Index probe : probes)
          into(variable, record, probe) =
              *value++ -
              (variable == index_of(Variable::p) ? stretch.instants[record].mean_pressure : 0);
  }
}

std::vector<std::string> names_in(const Case& settings) {
  std::vector<std::string> names;
  for (const Variable variable : variables_of(settings))
    names.push_back(name_of(variable, settings));
  return names;
}

// Gives a series' records in order, some at a time.
class ProbeReader {
 public:
  // The axes of `values` are (variable, record, probe).
  using Visitor = std::function<void(std::span<const Instant>, const ConstView& values)>;

  ProbeReader(JobResults& job, const ProbeSeries& series) : job_(job), series_(series) {}

  // Those that the HDF5 file had, from the one with that number on.
  void read_kept(Index first, const Visitor& visit) {
    in_batches(series_.kept, first, visit, [&](const View& into) {
      for (Index variable = 0; const std::string& name : names_)
        dataset_in(*series_.earlier, name)
            .read({into.box.z, into.box.x}, into.line(variable++, into.box.z.begin));
    });
  }

  void read_new(const Visitor& visit) {
    DatasetSequence sources(job_, series_.datasets());
    for (Index number = 0; const Stretch& stretch : series_.stretches) {
      const StoredDataset stored = sources.open(number++);
      in_batches(stretch.instants, 0, visit,
                 [&](const View& into) { read_probes(*stored.arrays, stretch, into); });
    }
  }

 private:
  void in_batches(std::span<const Instant> instants, Index first, const Visitor& visit,
                  const std::function<void(const View&)>& read) {
    Box box{{0, std::ssize(names_)}, {0, 1}, {0, std::ssize(series_.what)}};
    for (const Index at_once = records_at_once(box.size()); first < std::ssize(instants);
         first += at_once) {
      box.z = {first, std::min(first + at_once, std::ssize(instants))};
      buffer_.resize(box.size());
      read(View::packed(buffer_.data(), box));
      const WordSum sum = word_sum(buffer_);
      visit(instants.subspan(first, box.z.size()), View::packed(buffer_.data(), box));
      require_as_read(word_sum(buffer_), sum, "probes");
    }
  }

  JobResults& job_;
  const ProbeSeries& series_;
  std::vector<std::string> names_ = names_in(job_.settings());
  std::vector<double> buffer_;
};

std::string rows_of(std::span<const Instant> instants, const ConstView& values) {
  std::string text;
  for (Index record = values.box.z.begin; const Instant& at : instants) {
    const std::string when = fmt::format("{},{:.17g}", at.step, at.time);
    for (Index probe = 0; probe < values.box.x.end; ++probe) {
      fmt::format_to(std::back_inserter(text), "{},{}", when, probe);
      for (Index variable = 0; variable < values.box.y.end; ++variable)
        fmt::format_to(std::back_inserter(text), ",{:.17g}", values(variable, record, probe));
      text += '\n';
    }
    ++record;
  }
  return text;
}

// The table, ready for the records that the HDF5 file lacks. It grows where it lies if it begins
// and ends as it should, and is otherwise written anew. Its end is checked as far back as the HDF5
// file was compared with the cluster.
class ProbeTable {
 public:
  ProbeTable(const Case& settings, const ProbeSeries& series, ProbeReader& reader,
             const FolderLock& lock)
      : path_(Path(series.path).replace_extension(".csv")), lock_(lock) {
    const std::string heading =
        fmt::format("step,time,probe,{}\n", fmt::join(names_in(settings), ","));
    if (!series.kept.empty() && !series.has_departed &&
        begins_and_ends_with(heading, reader,
                             series.first_compared.value_or(std::ssize(series.kept) - 1))) {
      if (!series.has_changed()) return;
      lock.require_held();
      growing_ = GrowingFile::try_open(path_, static_cast<Index>(fs::file_size(path_)));
      if (growing_) return;
    }
    file_.emplace(pending_.emplace(path_).temporary(), O_WRONLY | O_CREAT | O_TRUNC);
    append(heading);
    reader.read_kept(0, std::bind_front(&ProbeTable::add, this));
  }
  ProbeTable(const ProbeTable&) = delete;
  ProbeTable& operator=(const ProbeTable&) = delete;

  void add(std::span<const Instant> instants, const ConstView& values) {
    append(rows_of(instants, values));
  }

  void commit() {
    lock_.require_held();
    if (growing_) growing_->commit();
    if (!pending_) return;
    pending_->commit(Additions(lock_.results()));
    GrowingFile::remove_note(path_);
  }

  void abandon() {
    if (growing_) lock_.is_held() ? growing_->abandon() : growing_->leave();
  }

 private:
  bool begins_and_ends_with(const std::string& heading, ProbeReader& reader, Index first) const {
    if (!fs::exists(path_)) return false;
    const File file(path_, O_RDONLY);
    const auto has = [&](Index offset, const std::string& text) {
      Bytes found(text.size());
      file.read_at(offset, found);
      return text_of(found) == text;
    };
    Index offset = file.size();
    reader.read_kept(
        first, [&](auto some, const auto& values) { offset -= std::ssize(rows_of(some, values)); });
    if (offset < std::ssize(heading) || !has(0, heading) || !has(offset - 1, "\n")) return false;
    bool has_all = true;
    reader.read_kept(first, [&](auto some, const auto& values) {
      const std::string rows = rows_of(some, values);
      has_all = has_all && has(offset, rows);
      offset += std::ssize(rows);
    });
    return has_all;
  }

  void append(const std::string& text) {
    growing_ ? growing_->write_at(growing_->size(), bytes_of(text), 0)
             : file_->write_at(file_->size(), bytes_of(text));
  }

  Path path_;
  const FolderLock& lock_;
  std::unique_ptr<GrowingFile> growing_;
  std::optional<PendingFile> pending_;  // with `file_`, if it is written anew
  std::optional<File> file_;
};

std::vector<hdf5::Dataset> add_probe_axis(const ProbePlaces& places, const hdf5::Writer& file) {
  const auto probe = file.axis("probe", evenly_spaced(0, 1, {0, std::ssize(places)}),
                               hdf5::Writer::Numbers::whole);
  for (const int axis : {0, 1, 2}) {
    std::vector<double> coordinates;
    for (const auto& place : places) coordinates.push_back(place[axis]);
    file.add(std::string(1, "xyz"[axis]), {probe}, coordinates);
  }
  return {probe};
}

}  // namespace

ProbePlaces probes_in(const hdf5::Reader& file) {
  ProbePlaces places(dataset_in(file, "probe").shape().at(0));
  for (const int axis : {0, 1, 2})
    for (Index probe = 0; const double at : dataset_in(file, {"xyz"[axis]}).read_all())
      places.at(probe++)[axis] = at;
  return places;
}

void compare_probes(JobResults& job, SeriesOf<ProbePlaces>& series) {
  const Range probes{0, std::ssize(series.what)};
  const std::vector<Variable> variables = variables_of(job.settings());
  const Index at_once = records_at_once(std::ssize(variables) * probes.size());
  series.compare(job, [&](ArraySource& arrays, const Stretch& stretch, Range records, Index kept) {
    for (Index first = records.begin; first < records.end; first += at_once, kept += at_once) {
      const Box box{
          {0, std::ssize(variables)}, records.intersect({first, first + at_once}), probes};
      std::vector<double> values(box.size()), old(box.size());
      read_probes(arrays, stretch, View::packed(values.data(), box));
      for (const Variable variable : variables)
        dataset_in(*series.earlier, name_of(variable, job.settings()))
            .read({{kept, kept + box.z.size()}, probes},
                  View::packed(old.data(), box).line(index_of(variable), first));
      if (!series.matches(values, old)) return false;
    }
    return true;
  });
}

// After a crash between the two files, the table does not end as it should, and is written anew.
void update_probes(JobResults& job, const ProbeSeries& series, const FolderLock& lock) {
  ProbeReader reader(job, series);
  ProbeTable table(job.settings(), series, reader, lock);
  SeriesContents contents{names_in(job.settings()), {std::ssize(series.what)}};
  contents.least_bytes_to_grow = 2 << 20;  // as each export adds little
  contents.lay_out = [&](const hdf5::Writer& file) {
    return std::vector(contents.variables.size(), add_probe_axis(series.what, file));
  };
  bool is_table_whole = false;
  contents.write_new_records = [&](const std::vector<hdf5::Dataset>& datasets) {
    Range records{0, std::ssize(series.kept)};
    reader.read_new([&](std::span<const Instant> instants, const ConstView& values) {
      records = {records.end, records.end + std::ssize(instants)};
      for (Index variable = 0; const hdf5::Dataset& dataset : datasets)
        dataset.write({records, values.box.x}, values.line(variable++, values.box.z.begin));
      if (!is_table_whole) table.add(instants, values);
    });
    is_table_whole = true;
  };
  try {
    update_file(job, series, contents, lock);
  } catch (...) {
    table.abandon();
    throw;
  }
  table.commit();
}

}  // namespace millrace::inline files
