#include "leader/world.hpp"

#include <cmath>

#include "cluster/protocol/flat.hpp"
#include "leader/protection_audit.hpp"

namespace millrace::model {

Case small_case(Index workers, Index steps, Index save_every) {
  Case settings{.name = "model", .grid = {6, 3, 16, 16 * workers, tanh_faces(16, 0)}};
  settings.flow = {.viscosity = 1e-3,
                   .bulk_velocity = 1,
                   .expected_bulk_velocity = 1,
                   .expected_friction_velocity = 0.06};
  settings.time.steps = Step(steps);
  settings.checkpoint.every_steps = save_every;
  settings.resources.workers = workers;
  return settings;
}

World::World(Index workers, std::uint64_t seed, Index racks, Index branches)
    : tree(machines, {.delay = [this] { return uniform(-1, 1) * longest_message_seconds / 2; },
                      .may_call_leader =
                          [this](const Machine& caller) {
                            return !leaders_share || !links_[caller.info.name].is_unread;
                          },
                      .to_leader = std::bind_front(&World::call_leader, this),
                      .on_assignment = std::bind_front(&World::check_assignment, this)}),
      random(seed),
      branches_(branches) {
  for (Index i = 0; i < workers; ++i)
    machines.add(racks > 0 ? fmt::format("rack{}", i % racks) : "");
  replace_leader(0);
  run_for(4);
}

double World::uniform(double low, double high) {
  return low + (high - low) * static_cast<double>(random() >> 11) * 0x1p-53;
}

void World::tick() {
  now += tick_seconds;
  if (!has_leader() && now >= elect_at_) elect();
  seats_.remove_if([&](const Seat& seat) { return seat.ends_at <= now; });
  machines.advance(now, tick_seconds);
  exchange_messages();
  for (Seat& seat : seats_)
    if (seat.frozen_until <= now) serve(seat);
  const bool is_shown = has_leader() && !leader().is_listening() && !leader().complaint();
  if (is_shown) poll();
  look_for_lost_saves();
  for (const auto& watcher : watchers) watcher(is_shown && seats_.back().frozen_until <= now);
}

void World::run_for(double seconds) {
  for (const double end = now + seconds; now < end;) tick();
}

double World::run_until(const std::function<bool()>& done, double limit) {
  const double start = now;
  while (!done()) {
    require(now - start < limit, "still waiting after {} s: {}", limit,
            has_leader() && now - start >= limit ? leader().queue().dump() : "");
    tick();
  }
  return now - start;
}

double World::run_until(const JobId& job, const std::string& state, double limit) {
  return run_until([&] { return seen.at(job).state == state; }, limit);
}

void World::crash(Machine& machine) {
  machines.stop(machine);
  tree.close_links_to(now, machine);
  for (Seat& seat : seats_) {
    if (seat.term != links_[machine.info.name].term || seat.frozen_until > now) continue;
    std::erase_if(seat.inbox, [&](auto& sent) { return sent.second.sender == machine.info.name; });
    seat.leader->on_link_closed(now, machine.info.name);
  }
}

void World::replace_leader(double gap, double zombie_seconds) {
  if (has_leader()) {
    Seat& old = seats_.back();
    // The outcome of a batch in flight is unknown.
    if (old.batch && !old.applied && pick(2) == 0) store.apply(*old.batch);
    old.ends_at = now + zombie_seconds;
  }
  ++term_;
  elect_at_ = now + gap;
  for (auto& [name, link] : links_)
    link.search_until = elect_at_ + (pick(3) == 0 ? uniform(0, zombie_seconds) : uniform(0, 2));
}

void World::end_searches() {
  for (auto& [name, link] : links_) link.search_until = 0;
}

void World::go_back_to_term(Index term) {
  seats_.clear();
  term_ = term;
  for (auto& [name, link] : links_) link.term = 0;
}

void World::freeze_leader(double seconds) {
  if (has_leader()) seats_.back().frozen_until = now + seconds;
}

void World::elect() {
  seats_.push_back({term_, std::make_unique<Leader>(term_, store.state, MachineFigures{}, now,
                                                    clock_offset, records, branches_)});
  polled_batches_ = -1;
}

void World::exchange_messages() {
  for (auto& [name, machine] : machines.all) {
    Link& link = links_[name];
    // One that has a relay hears of the new leader from there.
    const bool is_relayed = tree.relay_of(machine) != nullptr;
    if (link.term != term_ && (is_relayed || now >= link.search_until) && has_leader()) {
      link.term = term_;
      link.is_unanswered = true;
      link.is_unread = false;
      if (!is_relayed) tree.begin_search(machine);
    }
    machine.searches = !is_relayed && link.is_unanswered;
    if (!machine.up || link.term != term_ ||
        std::max({machine.frozen_until, machine.mute_until, machine.hung_until}) > now)
      machine.absent_at = now;
  }
  tree.exchange(now, has_leader());
}

void World::call_leader(const Machine& machine, Summary summary) {
  Link& link = links_[machine.info.name];
  link.is_unread = true;
  link.up_at = std::max(link.up_at, now + uniform(-1, 1) * longest_message_seconds);
  const auto seat = std::ranges::find(seats_, link.term, &Seat::term);
  if (seat == seats_.end()) return;
  if (uniform(0, 1) < echo_chance) seat->inbox.emplace(now + uniform(1, 15), summary);
  seat->inbox.emplace(link.up_at, std::move(summary));
}

// The costs are about those measured on a real leader.
void World::charge(Seat& seat, Traffic& traffic, const auto& message, Index reports) {
  if (!leaders_share) return;
  const Index bytes = std::ssize(flatten(message));
  ++traffic.messages;
  traffic.bytes += bytes;
  seat.seconds_in_hand -=
      40e-6 + 10e-6 * static_cast<double>(reports) + 25e-9 * static_cast<double>(bytes);
}

// Its rounds over all the workers, whatever they say.
void World::charge_tick(Seat& seat) {
  if (leaders_share)
    seat.seconds_in_hand -= 2e-6 * tick_seconds * static_cast<double>(machines.all.size());
}

// As in a coordinator, one thread reads, and another decides and sends. They share the core.
void World::serve(Seat& seat) {
  seat.seconds_in_hand =
      std::min(seat.seconds_in_hand, 0.0) + leaders_share.value_or(0) * tick_seconds;
  const double for_sending = seat.outbox.empty() ? 0 : std::max(seat.seconds_in_hand / 2, 0.0);
  if (leaders_share)
    seat.leader->set_backlog(seat.inbox.empty() ? 0 : now - seat.inbox.begin()->first);
  if (seat.outbox.empty()) {
    charge_tick(seat);
    seat.leader->on_tick(now);
  }
  for (auto sent = seat.inbox.begin();
       sent != seat.inbox.end() && sent->first <= now && seat.seconds_in_hand >= for_sending;) {
    const Summary& summary = sent->second;
    charge(seat, heard, summary, std::ssize(summary.reports));
    links_[summary.sender].is_unread = false;
    seat.processes[summary.sender] = summary.process;
    seat.leader->on_summary(now, summary);
    sent = seat.inbox.erase(sent);
  }
  for (auto& [id, sent] : requests_)
    if (seat.term == term_ && std::exchange(sent.term, term_) != term_)
      seat.leader->on_request(now, id, sent.request);
  take_output(seat);
  while (seat.batch && seat.term == term_ && seat.apply_at <= now) {
    if (!std::exchange(seat.applied, true)) {
      store.apply(*seat.batch);
      seat.apply_at = now + uniform(-1, 1) * longest_commit_seconds;
      continue;
    }
    seat.batch.reset();
    seat.leader->on_committed(now);
    polled_batches_ = -1;
    take_output(seat);
  }
}

void World::take_output(Seat& seat) {
  send_bulletins(seat);
  if (!seat.outbox.empty()) return;
  Leader::Output output = seat.leader->take_output(now);
  for (const std::string& note : output.notes)
    notes.push_back(fmt::format("{:.0f} s: {}", now, note));
  require(output.broken_invariants.empty(), "{}", fmt::join(output.broken_invariants, "; "));
  if (output.batch) {
    require(!seat.batch, "a second batch was sent before the first had committed");
    seat.batch = std::move(output.batch);
    for (const auto& [name, bytes] : seat.batch->files)
      if (leaders_share && bytes)
        seat.seconds_in_hand -= 50e-9 * static_cast<double>(bytes->size());
    seat.applied = false;
    seat.apply_at = now + uniform(-1, 1) * longest_commit_seconds;
  }
  std::ranges::move(output.bulletins, std::back_inserter(seat.outbox));
  send_bulletins(seat);
  for (const auto& [id, reply] : output.replies) {
    if (seat.term != term_) continue;
    const auto sent = requests_.extract(id);
    require(!sent.empty(), "request {} was answered twice", id);
    if (sent.mapped().request.action == "submit" && reply.body.contains("job"))
      follow(reply.body["job"]);
    if (sent.mapped().on_reply) sent.mapped().on_reply(reply);
  }
}

void World::send_bulletins(Seat& seat) {
  for (; !seat.outbox.empty() && seat.seconds_in_hand >= 0; seat.outbox.pop_front()) {
    auto& [name, bulletin] = seat.outbox.front();
    charge(seat, said, bulletin, std::ssize(bulletin.envelopes));
    if (seat.term == term_) check_bulletin(bulletin);
    Link& link = links_[name];
    if (link.term != seat.term) continue;
    if (bulletin.kind == BulletinKind::summons)
      seat.processes[name] = process_of(machines.all.at(name).info);
    else
      link.is_unanswered = false;
    link.down_at = std::max(link.down_at, now + uniform(-1, 1) * longest_message_seconds);
    tree.from_leader(link.down_at, name, seat.processes[name], std::move(bulletin));
  }
}

void World::check_bulletin(const Bulletin& bulletin) {
  for (const SheetChange& change : bulletin.sheets) {
    const auto page = change.changed.find(JobSheet::kHead);
    if (page == change.changed.end()) continue;
    const auto head = unflatten<SheetHead>(page->second);
    require(head.id.attempt <= progress_of(store, change.job).value().attempt,
            "attempt {} of job {} was given out before it was durable", head.id.attempt,
            change.job);
  }
  for (const Envelope& envelope : bulletin.envelopes) {
    if (!envelope.letter || store.rebuilds.contains(envelope.job)) continue;
    if (const auto directive = unflatten<Letter>(*envelope.letter).directive)
      require(directive->second.logged.value <= std::ssize(store.logs[envelope.job]),
              "row {} was acknowledged before it was durable", directive->second.logged);
  }
}

void World::check_assignment(const Assignment& assignment) {
  // One of an attempt that has ended on its way can do nothing.
  const auto progress = progress_of(store, assignment.id.job);
  if (assignment.predecessor || !progress || !progress->life.is_live() ||
      progress->attempt != assignment.id.attempt)
    return;
  const JobId& job = assignment.id.job;
  const Index from = assignment.save ? assignment.save->id.step.value : 0;
  require(!assignment.save || store.manifest(assignment.save->id) != nullptr,
          "job {} resumes from a save that is not committed", job);
  if (const auto served = store.rebuilds.find(job); served != store.rebuilds.end())
    return require(from < lost_saves_[served->second],
                   "job {} is rebuilt from step {}, though nothing later was lost", served->second,
                   from);
  require(from >= seen[job].saved_step, "job {} resumes from step {}, but step {} was saved", job,
          from, seen[job].saved_step);
  const std::vector<Row>& log = store.logs[job];
  // An assignment can be sent again once the attempt has added to the log.
  require(!assigned_.emplace(assignment.id, assignment.layout).second ||
              assignment.shown.value == std::ssize(log),
          "job {} would not recompute every row that was shown", job);
  const ResourceSettings& resources = assignment.settings.resources;
  const std::array shape{assignment.layout.in_x(), assignment.layout.in_z()};
  require(shape == resources.layout.value_or(shape), "job {} left its pinned layout", job);
  // Unsaved steps need their own layout, even if a resize has asked for more workers since.
  const bool repeats_steps =
      assignment.shown.value > from && std::ranges::any_of(assigned_, [&](const auto& entry) {
        const auto& [id, layout] = entry;
        return id.job == job && id.attempt < assignment.id.attempt && layout == assignment.layout;
      });
  require(repeats_steps || assignment.layout.ranks() >= resources.min_workers.value_or(1),
          "job {} runs on too few workers", job);
}

// The leader may need some seconds to hear that a machine is back.
void World::look_for_lost_saves() {
  const auto is_present = [&](const Machine& machine) { return now - machine.absent_at > 5; };
  if (std::exchange(looked_at_, std::floor(now / 4)) == std::floor(now / 4)) return;
  for (const auto& [key, manifest] : store.manifests) {
    const auto last = seen.find(manifest.id.job);
    if (last == seen.end() || machines.exists_on(manifest, is_present)) continue;
    const Index step = manifest.id.step.value;
    const auto starts_there = [&, &save = manifest](const auto& job) {
      return start_of(store, job.first) == &save;
    };
    if (step == last->second.saved_step || store.kept.contains(manifest.id) ||
        std::ranges::any_of(seen, starts_there))
      lost_saves_[last->first] = std::max(lost_saves_[last->first], step);
  }
}

void World::follow(const JobId& job) {
  seen.try_emplace(job);
  polled_batches_ = -1;
}

void World::poll() {
  if (std::exchange(polled_batches_, store.batches) == store.batches) return;
  for (auto& [job, last] : seen) {
    if (last.state == "deleted") continue;
    const std::optional<Json> position = leader().position(job);
    if (!position && deletable_.contains(job)) {
      last.state = "deleted";
      continue;
    }
    require(position.has_value(), "job {} was acknowledged, and is lost", job);
    const Seen next{position->at("state"), position->at("step"), position->at("saved_step")};
    require(next.step >= last.step && next.saved_step >= last.saved_step,
            "job {} went back from step {} (saved {}) to {} ({})", job, last.step, last.saved_step,
            next.step, next.saved_step);
    const auto log = store.logs.find(job);
    require(next.saved_step <= next.step &&
                (next.step <= (log == store.logs.end() ? 0 : std::ssize(log->second)) ||
                 deletable_.contains(job)),
            "job {} shows step {} before it is durable", job, next.step);
    require(next.saved_step == last.saved_step ||
                std::any_of(store.manifests.begin(), store.manifests.end(),
                            [&, id = job](const auto& entry) {
                              return entry.second.id.job == id &&
                                     entry.second.id.step.value == next.saved_step;
                            }),
            "job {} shows a save of step {} that has no manifest", job, next.saved_step);
    last = next;
  }
}

void World::send(Request request, std::function<void(const Reply&)> on_reply) {
  if (request.action == "delete") deletable_.insert(request.target);
  requests_[++requests_sent_] = {std::move(request), std::move(on_reply)};
}

Reply World::ask(const std::string& action, const std::string& target, const Json& body,
                 const std::string& user) {
  std::optional<Reply> answer;
  send({user, user == "admin", action, target, body}, [&](const Reply& reply) { answer = reply; });
  run_until([&] { return answer.has_value(); }, 60);
  return *answer;
}

Request World::submission(const Case& settings, const std::string& user) {
  return {user,
          false,
          "submit",
          "",
          {{"settings", settings}, {"request_id", std::to_string(random())}}};
}

JobId World::submit(const Case& settings, const std::string& user) {
  const Reply reply = ask("submit", "", submission(settings, user).body, user);
  require(reply.status == 200, "refused: {}", reply.body.dump());
  return reply.body["job"];
}

}  // namespace millrace::model
