// A proposal lies in a file that is named by its digest. A vote is an empty file,
// ROUND-STAGE-DIGEST. Each caller looks at the last round, and takes the one step that follows from
// it:
//
//   no round                 propose its own in round 1
//   one proposal             confirm it
//   one, which is confirmed  that is the choice
//   several                  propose in the next round the one that is confirmed, or else the least
//
// A round confirms at most one, since each that is confirmed was once alone there. After a choice,
// any other proposal arrives beside that confirmation, so all later rounds have only the choice.
#include "places/agreement.hpp"

#include <algorithm>
#include <regex>
#include <set>

#include "base/error.hpp"

namespace millrace::inline places {
namespace {

struct Vote {
  Index round = 1;
  bool confirms = false;
  std::string digest;

  auto operator<=>(const Vote&) const = default;
  std::string name() const {
    return fmt::format("{}-{}-{}", round, confirms ? "confirmed" : "proposed", digest);
  }
};

std::string digest_of(ByteView proposal) { return fmt::format("{:016x}", checksum(proposal)); }

std::set<Vote> votes_in(const Place& place) {
  static const std::regex kName(R"((\d{1,9})-(proposed|confirmed)-([0-9a-f]{16}))");
  std::set<Vote> votes;
  for (const auto& [name, size] : place.list())
    if (std::smatch part; std::regex_match(name, part, kName))
      votes.insert({std::stoll(part[1]), part[2] == "confirmed", part[3]});
  return votes;
}

// A listing takes time. One that has only what was known before it shows a single moment.
void catch_up(const Place& place, std::set<Vote>& known) {
  for (std::set<Vote> listed; (listed = votes_in(place)) != known; known = std::move(listed))
    if (!std::ranges::includes(listed, known))
      fail(
          "the server does not list a file that has been written, so it cannot keep results apart");
}

// Nothing once there is a choice. Within a round, a confirmation sorts last.
std::optional<Vote> vote_after(const std::set<Vote>& votes) {
  const Vote& last = *votes.rbegin();
  const auto first = votes.lower_bound({last.round});
  if (std::ranges::count(first, votes.end(), false, &Vote::confirms) > 1)
    return Vote{last.round + 1, false, last.confirms ? last.digest : first->digest};
  return last.confirms ? std::nullopt : std::optional(Vote{last.round, true, last.digest});
}

}  // namespace

Bytes agree(const Place& votes, ByteView proposal) {
  std::set<Vote> known;
  catch_up(votes, known);
  if (known.empty()) votes.write_whole(digest_of(proposal), proposal);
  while (const auto vote =
             known.empty() ? Vote{1, false, digest_of(proposal)} : vote_after(known)) {
    votes.write_whole(vote->name(), {});
    known.insert(*vote);
    catch_up(votes, known);
  }
  const std::string& digest = known.rbegin()->digest;
  Bytes choice = votes.read_whole(digest);
  if (digest_of(choice) != digest) fail("the file {} is damaged", digest);
  return choice;
}

}  // namespace millrace::inline places
