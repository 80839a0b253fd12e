// The diagnostics log on three real etcd members, at up to ten million rows.
//
//   row_log_benchmark [ROWS]
#include <random>

#include "coordinator/test_cluster.hpp"

namespace millrace::coordinator {
namespace {

double seconds_of(const std::function<void()>& work) {
  const double began = monotonic_seconds();
  work();
  return monotonic_seconds() - began;
}

void report(std::string_view what, int repeats, const std::function<void()>& work) {
  std::vector<double> times(repeats);
  for (double& time : times) time = 1e3 * seconds_of(work);
  std::ranges::sort(times);
  fmt::print("  {:<34} median {:7.2f} ms, worst {:7.2f} ms\n", what, times[repeats / 2],
             times.back());
}

void run(Index most_rows) {
  TestCluster cluster(3);
  cluster.start_all();
  auto leader = std::make_unique<TestLeader>(cluster[0]);
  Step last;
  const auto append = [&](Index count) {
    std::vector<Row> rows(count);
    for (Row& row : rows) row.step = ++last;
    leader->store.commit({.logs = {{"job", rows, last}}});
    leader->store.tidy();
  };
  for (const Index bytes : {32'000, 33'000})
    report(fmt::format("commit a manifest of {} bytes", bytes), 200, [&] {
      leader->store.commit({.files = {{"manifest", Bytes(bytes)}}});
    });
  std::mt19937 random(1);
  for (const Index rows : {most_rows / 100, most_rows}) {
    const Index missing = rows - last.value;
    const double filling = seconds_of([&] {
      while (last.value < rows) append(2000);
    });
    fmt::print("{} rows, appended at {:.0f} a second\n", last, missing / filling);
    report("commit one row", 600, [&] { append(1); });
    report("read the last row", 600, [&] { leader->store.rows().read("job", last, last); });
    report("read 10,000 rows anywhere", 100, [&] {
      const Step first(1 + random() % last.value);
      leader->store.rows().read("job", first, first + 9999);
    });
    report("change of leader", 5, [&] { leader = std::make_unique<TestLeader>(cluster[0]); });
    fmt::print("  etcd's database {:.0f} MB\n",
               file_size(cluster.data_folder(0) / "etcd/member/snap/db") / 1e6);
  }
}

}  // namespace
}  // namespace millrace::coordinator

int main(int count, char** arguments) {
  millrace::coordinator::run(count > 1 ? std::stoll(arguments[1]) : 10'000'000);
}
