#include "cluster/coordinator/store/etcd_process.hpp"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <bit>
#include <regex>
#include <sstream>

#include "base/error.hpp"
#include "base/machine.hpp"
#include "cluster/coordinator/credentials.hpp"

namespace millrace::coordinator {
namespace {

constexpr std::uintmax_t kLargestLog = 4 << 20;
constexpr Index kLeastAddressSpace = 2'000'000'000;

// etcd maps 1.1 times its quota as it starts, or 10 GiB if it has none. It is given one only where
// the address space cannot hold that. Beside 1.5 GB of its own, it needs room for three such maps:
// its database, another that it is sent, and what it makes of them in memory.
std::optional<Index> database_quota() {
  constexpr Index kOwnBytes = 1'500'000'000, kMapWithNoQuota = Index{10} << 30;
  const std::optional<Index> limit = address_space_limit();
  if (!limit) return std::nullopt;
  const Index room = (std::max(*limit, kLeastAddressSpace) - kOwnBytes) / 3;
  if (room >= kMapWithNoQuota) return std::nullopt;
  // It rounds a map up to a power of two.
  return static_cast<Index>(std::bit_floor(static_cast<std::uint64_t>(room))) / 11 * 10;
}

Launch prepare(const Site& site, const std::vector<CoordinatorSettings>& members, EtcdStart start,
               const ClusterFolder& epoch, double slowness) {
  // etcd would make these folders without syncing their parents.
  create_folders(etcd_folder(site) / "member");
  std::vector<std::string> member_urls;
  member_urls.reserve(members.size());
  for (const auto& member : members)
    member_urls.push_back(member.name + "=" + url_of(member.etcd_peer));

  // Asked at each start, since the package may have been upgraded under this process.
  const Path program = find_etcd();
  const EtcdVersion version = require_safe_etcd(program);
  std::vector<std::pair<std::string, std::string>> options{
      {"name", site.own.name},
      {"data-dir", etcd_folder(site)},
      {"listen-client-urls", url_of(listening_address(site.own.etcd_client))},
      {"advertise-client-urls", url_of(site.own.etcd_client)},
      {"listen-peer-urls", url_of(listening_address(site.own.etcd_peer))},
      {"initial-advertise-peer-urls", url_of(site.own.etcd_peer)},
      {"initial-cluster", fmt::format("{}", fmt::join(member_urls, ","))},
      {"initial-cluster-state", start == EtcdStart::join ? "existing" : "new"},
      {"initial-cluster-token", cluster_identity(site.cluster)},
      // A member that returns from a partition must not depose a working leader.
      {"pre-vote", "true"},
      // A lone member has nobody to wait for, and starts sooner with a short timeout.
      {"heartbeat-interval", site.alone() ? "20" : "100"},
      {"election-timeout", site.alone() ? "100" : fmt::format("{:.0f}", 1000 * slowness)},
      // Only a member that is down is ever removed, and only learners are added. The check would
      // refuse both for five seconds after any connection is made.
      {"strict-reconfig-check", "false"},
      // Nothing reads history, so disk and memory need hold only the last moments of it.
      {"auto-compaction-mode", "periodic"},
      {"auto-compaction-retention", "10s"},
      {"snapshot-count", "2000"},
      {"max-wals", "2"},
      {"quota-backend-bytes", std::to_string(database_quota().value_or(-1))},
      {"max-txn-ops", "8192"},
      {"max-request-bytes", "10000000"},
      // The certificate is the proof. A machine with several interfaces may call from any of them.
      {version < EtcdVersion{3, 6, 0} ? "experimental-peer-skip-client-san-verification"
                                      : "peer-skip-client-san-verification",
       "true"},
      {"logger", "zap"},
      // It warns about every request that reaches it through its JSON gateway.
      {"log-level", "error"},
      {"log-outputs", "stderr"}};
  // etcd 3.5.1 to 3.5.19 leave promoted members as learners in the database. 3.6 mends that as it
  // replays its log, but first refuses to start with more learners than this.
  if (version >= EtcdVersion{3, 6, 0})
    options.emplace_back("max-learners", std::to_string(site.settings.coordinators.size()));
  if (start == EtcdStart::without_others) options.emplace_back("force-new-cluster", "true");
  for (const std::string side : {"", "peer-"}) {
    const ClusterFolder& folder = side.empty() ? site.cluster : epoch;
    options.emplace_back(side + "cert-file", folder.certificate_file());
    options.emplace_back(side + "key-file", folder.private_key_file());
    options.emplace_back(side + "trusted-ca-file", folder.authority_file());
    options.emplace_back(side + "client-cert-auth", "true");
  }

  Launch launch{.program = program,
                .environment = {"GOMAXPROCS=4", "NO_PROXY=*", "no_proxy=*"},
                .log = etcd_log(site)};
  for (const auto& [name, value] : options)
    launch.arguments.push_back(fmt::format("--{}={}", name, value));
  return launch;
}

}  // namespace

std::string url_of(const Address& address) { return "https://" + address.text(); }

Path find_etcd() {
  const Path beside = own_program().parent_path();
  std::vector<Path> folders{beside, beside.parent_path() / "libexec"};
  const char* search_path = std::getenv("PATH");
  std::istringstream entries(search_path != nullptr ? search_path : "/usr/bin");
  for (std::string entry; std::getline(entries, entry, ':');) folders.emplace_back(entry);
  for (const Path& folder : folders)
    if (Path program = folder / "etcd";
        ::access(program.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(program))
      return program;
  fail("cannot find etcd beside {} or on PATH; install the package etcd-server",
       own_program().string());
}

EtcdVersion version_in(const std::string& text, const std::string& label, std::string_view source) {
  std::smatch parts;
  if (!std::regex_search(text, parts, std::regex(label + R"((\d+)\.(\d+)\.(\d+))")))
    fail("{} does not give etcd's version: {}", source, text);
  return {std::stoi(parts[1]), std::stoi(parts[2]), std::stoi(parts[3])};
}

EtcdVersion require_safe_etcd(const Path& program) {
  const Descriptor memory(::memfd_create("etcd-version", MFD_CLOEXEC));
  if (!memory) fail_errno("cannot ask {} for its version", program.string());
  const Path output = fmt::format("/proc/self/fd/{}", memory.get());
  const pid_t child = launch({.program = program, .arguments = {"--version"}, .log = output});
  TEMP_FAILURE_RETRY(::waitpid(child, nullptr, 0));

  const EtcdVersion version = version_in(read_file(output), "etcd Version: ", program.string());
  if (version < EtcdVersion{3, 4, 22} ||
      (version >= EtcdVersion{3, 5, 0} && version < EtcdVersion{3, 5, 6}))
    fail("{} is etcd {}, which can lose data in a crash; use 3.4.22, 3.5.6 or a later one",
         program.string(), fmt::join(version, "."));
  return version;
}

// A member that lags is sent another's whole database. From 3.6 on, it believes that database's
// list of members, which earlier versions did not rely on, and keep right only since 3.5.26.
std::optional<std::string> reason_not_to_mix(const EtcdVersion& own, const EtcdVersion& other) {
  if (own < EtcdVersion{3, 6, 0} || other >= EtcdVersion{3, 5, 26}) return std::nullopt;
  return fmt::format(
      "etcd {} could take a wrong list of members from etcd {}; put the earlier etcd back here, "
      "and "
      "bring every coordinator to 3.5.26 or a later 3.5 first",
      fmt::join(own, "."), fmt::join(other, "."));
}

// etcd would stop at once, which looks like a bad disk.
std::optional<std::string> reason_not_to_go_back(const EtcdVersion& own,
                                                 const EtcdVersion& shared) {
  if (own >= EtcdVersion{shared[0], shared[1], 0}) return std::nullopt;
  return fmt::format(
      "this is etcd {}, and the coordinators have gone on to {}.{}; install that here",
      fmt::join(own, "."), shared[0], shared[1]);
}

void forget_etcd_variables() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry)
    if (const std::string_view setting = *entry; setting.starts_with("ETCD_"))
      names.emplace_back(setting.substr(0, setting.find('=')));
  for (const std::string& name : names) ::unsetenv(name.c_str());
}

// One member that reaches its quota makes all of them refuse every change, so it stops well before.
std::optional<std::string> lack_of_address_space(const Site& site) {
  const std::optional<Index> quota = database_quota();
  if (!quota) return std::nullopt;
  if (address_space_limit() < kLeastAddressSpace)
    return fmt::format("etcd cannot start{}; it needs {} GB", under_address_space_limit(),
                       kLeastAddressSpace / 1'000'000'000);
  const auto most = static_cast<std::uintmax_t>(*quota / 4 * 3);
  std::error_code absent;
  const auto bytes = std::filesystem::file_size(etcd_folder(site) / "member/snap/db", absent);
  if (absent || bytes <= most) return std::nullopt;
  return fmt::format(
      "the database of {} takes {} MB, and can have only {} MB{}. Nothing is lost: raise that "
      "limit, and start it again",
      site.own.name, bytes / 1'000'000, most / 1'000'000, under_address_space_limit());
}

Path etcd_folder(const Site& site) { return site.data_folder / "etcd"; }
Path etcd_log(const Site& site) { return site.data_folder / "etcd.log"; }

EtcdProcess::EtcdProcess(const Site& site, const std::vector<CoordinatorSettings>& members,
                         EtcdStart start, const ClusterFolder& epoch, double slowness)
    : log_(etcd_log(site)), child_(prepare(site, members, start, epoch, slowness)) {}

void EtcdProcess::trim_log() const {
  std::error_code failed;
  if (std::filesystem::file_size(log_, failed) < kLargestLog || failed) return;
  std::filesystem::copy_file(log_, log_.string() + ".old",
                             std::filesystem::copy_options::overwrite_existing, failed);
  std::filesystem::resize_file(log_, 0, failed);
}

}  // namespace millrace::coordinator
