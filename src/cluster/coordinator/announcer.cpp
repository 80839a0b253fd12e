#include "cluster/coordinator/announcer.hpp"

#include <spdlog/spdlog.h>

#include "base/process_group.hpp"

namespace millrace::coordinator {
namespace {

constexpr Seconds kLookInterval{0.5};
constexpr double kHookPatienceSeconds = 30;

}  // namespace

Announcer::Announcer(const Site& site, const Election& election, Peers& peers)
    : hook_(site.cluster.path / "hook"),
      election_(election),
      peers_(peers),
      thread_("calling the hook", [this] { return announce_next(); }) {}

Announcer::~Announcer() { stopping_ = true; }

Seconds Announcer::announce_next() {
  peers_.set(&Greeting::announcing, "");
  const auto leadership = election_.leadership();
  if (!leadership) return kLookInterval;
  const auto next = leadership->view(std::mem_fn(&Leader::next_announcement));
  if (!next) return kLookInterval;
  const std::string event = fmt::format("{} {}", next->job, next->number);
  bool is_due = std::filesystem::exists(hook_);
  for (const auto& [name, each] : peers_.answering_and_own()) {
    if (each.announcing == event) return kLookInterval;
    if (each.announced == event) is_due = false;
  }
  if (is_due) {
    peers_.set(&Greeting::announcing, event);
    leadership->confirm();
    run_hook(*next);
    if (stopping_) return kLookInterval;
    peers_.set(&Greeting::announced, event);
  }
  leadership->submit({.action = "announced", .target = next->job, .body = next->number});
  return Seconds(0);
}

// Users' text reaches the hook only as the values of variables. What the hook leaves running has
// the rest of its time, since `mail` returns before its message has gone.
void Announcer::run_hook(const leader::Announcement& announcement) const {
  try {
    ProcessGroup hook({.program = std::filesystem::absolute(hook_).lexically_normal(),
                       .environment = {"MILLRACE_JOB=" + announcement.job,
                                       "MILLRACE_JOB_STATE=" + announcement.state,
                                       "MILLRACE_JOB_REASON=" + announcement.reason,
                                       "MILLRACE_JOB_USER=" + announcement.user,
                                       "MILLRACE_JOB_NAME=" + announcement.name},
                       .inherits_environment = false});
    for (const double deadline = monotonic_seconds() + kHookPatienceSeconds; !hook.status();
         std::this_thread::sleep_for(Seconds(0.01))) {
      if (stopping_) return;
      if (monotonic_seconds() > deadline) fail("it was killed after {} s", kHookPatienceSeconds);
    }
    if (const int status = hook.status().value(); status != 0)
      fail("its exit status was {}", status);
  } catch (const std::exception& error) {
    spdlog::warn("the hook failed for job {}: {}", announcement.job, error.what());
  }
}

}  // namespace millrace::coordinator
