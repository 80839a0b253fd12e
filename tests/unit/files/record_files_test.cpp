#include <dlfcn.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <hdf5.h>

#include "analysis/observers.hpp"
#include "analysis/records/records.hpp"
#include "base/json.hpp"
#include "base/wrong_bits.hpp"
#include "files/export/additions.hpp"
#include "files/export/writers.hpp"

namespace {
bool strikes_next_record = false;
}  // namespace

// Stands in for the library's.
extern "C" herr_t H5Dwrite(hid_t dset_id, hid_t mem_type_id, hid_t mem_space_id,
                           hid_t file_space_id, hid_t dxpl_id, const void* buf) {
  if (strikes_next_record && H5Sget_simple_extent_ndims(file_space_id) == 3) {
    strikes_next_record = false;
    *static_cast<char*>(const_cast<void*>(buf)) ^= 1;
  }
  return reinterpret_cast<decltype(&H5Dwrite)>(::dlsym(RTLD_NEXT, "H5Dwrite"))(
      dset_id, mem_type_id, mem_space_id, file_space_id, dxpl_id, buf);
}

namespace millrace::inline files {
namespace {

using Positions = std::vector<double>;

class Uniform : public ArraySource {
 public:
  explicit Uniform(double value) : value_(value) {}

  void read(std::string_view /*name*/, const View& into) override {
    for (Index j = into.box.y.begin; j < into.box.y.end; ++j)
      for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
        std::fill_n(into.line(j, k), into.box.x.size(), value_);
  }

 private:
  double value_;
};

// Step n + 1 has one record of the planes across x at `recorded[n]`.
class JobWithPlanes : public JobResults {
 public:
  JobWithPlanes(std::vector<Positions> recorded, Positions listed)
      : recorded_(std::move(recorded)), listed_(std::move(listed)) {
    settings_.grid = {8, 2, 4, 4, tanh_faces(4, 1)};
  }

  const Case& settings() const override { return settings_; }
  const Json& status() const override { return status_; }
  void for_each_row(const std::function<void(const Row&)>& /*visit*/) override {}
  std::optional<DatasetId> save() const override { return {}; }
  std::vector<DatasetId> snapshots() const override { return {}; }
  std::vector<PlaneSettings> all_planes() const override { return planes_at(listed_); }

  std::vector<DatasetId> records() const override {
    std::vector<DatasetId> ids;
    for (Index n = 1; n <= std::ssize(recorded_); ++n) ids.push_back({"1", Attempt(1), Step(n)});
    return ids;
  }

  StoredDataset open(const DatasetId& id) override {
    StoredDataset dataset{.arrays = std::make_shared<Uniform>(id.step.value)};
    const RecordsIndex index{1, 2, 1, planes_at(recorded_.at(id.step.value - 1))};
    dataset.header.scalars["records"] = index.encoded();
    return dataset;
  }

 private:
  static std::vector<PlaneSettings> planes_at(const Positions& positions) {
    std::vector<PlaneSettings> planes;
    for (const double x : positions)
      planes.push_back({.normal = "x", .position = x, .every_steps = 1});
    return planes;
  }

  std::vector<Positions> recorded_;
  Positions listed_;
  Case settings_;
  Json status_{{"history", Json::array()}, {"saved_step", 9}};
};

Positions exported(JobWithPlanes job) {
  const TemporaryFolder folder;
  export_records(job, FolderLock(folder.path(), {}));
  Positions positions;
  for (const Path& file : plane_files(folder.path(), "x"))
    positions.push_back(hdf5::Reader(file).number("position").value());
  return positions;
}

TEST(RecordFiles, APlaneThatWasDroppedBeforeTheJobListedItsPlanesKeepsItsNumber) {
  EXPECT_EQ(exported({{{1}, {2}, {3}}, {2, 3}}), (Positions{1, 2, 3}));
  EXPECT_EQ(exported({{{1, 2}, {1}, {4, 3}}, {1, 3, 4}}), (Positions{1, 2, 3, 4}));
}

// Expected to fail. The job's list begins with the order that 0.2.0 had last.
TEST(RecordFiles, KnownIssuePlanesThatOnlyChangedPlacesBeforeTheListKeepTheirNumbers) {
  const Positions found = exported({{{1, 2}, {2, 1}, {3}}, {2, 1, 3}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(found, (Positions{1, 2, 3})), "found");
}

TEST(RecordFiles, AStepThatTwoDatasetsHaveIsExportedOnce) {
  struct Overlapping : JobWithPlanes {
    using JobWithPlanes::JobWithPlanes;
    std::vector<DatasetId> records() const override {
      std::vector<DatasetId> ids = JobWithPlanes::records();
      ids.insert(ids.begin() + 1, {"1", Attempt(2), Step(2)});
      return ids;
    }
  } job({{1}, {1}, {1}}, {1});
  const TemporaryFolder folder;
  export_records(job, FolderLock(folder.path(), {}));
  const hdf5::Reader file(plane_files(folder.path(), "x").at(0));
  EXPECT_EQ(file.find("step")->read_all(), (std::vector<double>{1, 2, 3}));
}

TEST(RecordFiles, TheJobsListNumbersPlanesWhoseFirstRecordsAreGone) {
  EXPECT_EQ(exported({{{2, 1}}, {1, 2}}), (Positions{1, 2}));
}

// A bit flips while the values wait for the rest of their box.
class Struck : public Uniform {
 public:
  Struck() : Uniform(1) {}

  WordSum read_summed(std::string_view name, const View& into) override {
    const WordSum sum = Uniform::read_summed(name, into);
    *into.first = -*into.first;
    return sum;
  }
};

struct StruckJob : JobWithPlanes {
  StruckJob() : JobWithPlanes({{1.0}}, {1.0}) {}

  StoredDataset open(const DatasetId& id) override {
    StoredDataset dataset = JobWithPlanes::open(id);
    dataset.arrays = std::make_shared<Struck>();
    dataset.blocks = {settings().grid.cells()};
    dataset.header.field.grid = settings().grid;
    dataset.header.scalars["simulation"] = {};
    dataset.header.scalars["observers"] = ObservedSummary{}.encoded();
    return dataset;
  }
};

TEST(WrongBitsInAnExport, NeverReachAPlane) {
  StruckJob job;
  const TemporaryFolder folder;
  EXPECT_THROW(export_records(job, FolderLock(folder.path(), {})), WrongBits);
  EXPECT_TRUE(plane_files(folder.path(), "x").empty());
}

TEST(WrongBitsInAnExport, NeverReachRecordsThatAreCopiedFromTheEarlierFile) {
  JobWithPlanes earlier({{1}}, {1}), later({{1}, {1}}, {1});
  const TemporaryFolder folder;
  const FolderLock lock(folder.path(), {});
  export_records(earlier, lock);
  strikes_next_record = true;
  EXPECT_THROW(export_records(later, lock), WrongBits);
  export_records(later, lock);
  EXPECT_EQ(hdf5::Reader(plane_files(folder.path(), "x").at(0)).find("u")->read_all().front(), 1);
}

TEST(WrongBitsInAnExport, NeverReachAFieldAndTheNextTryIsRight) {
  for (const ExportOptions& options :
       {ExportOptions{}, {.stride = {2, 2, 2}}, {.aligned = true}, {.single_precision = true}}) {
    StruckJob job;
    const TemporaryFolder folder;
    const Path path = folder.path() / "final.h5";
    StoredDataset save = job.open(job.records().front());
    const auto write = [&] {
      write_field(job, save, path, options, FolderLock(folder.path(), {}),
                  Additions(folder.path()));
    };
    EXPECT_THROW(write(), WrongBits);
    EXPECT_FALSE(std::filesystem::exists(path));
    save.arrays = std::make_shared<Uniform>(1);
    write();
    EXPECT_EQ(std::ranges::min(hdf5::Reader(path).find("u")->read_all()), 1);
  }
}

}  // namespace
}  // namespace millrace::inline files
