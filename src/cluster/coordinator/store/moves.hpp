// How coordinators find a quorum when too many have new addresses.
//
// etcd learns of a move only through a quorum, and two members that have moved cannot call each
// other. Those that are *stranded* so hold Raft's election through their greetings. Each stops its
// etcd and says where its log ends. All but the latest then name that one as their *heir*, durably,
// and never start their old etcd again. With a majority of those votes the heir has every commit,
// and the rest can make no more. So it goes on as the only member, and the others join it afresh.
#pragma once

#include "cluster/coordinator/store/peers.hpp"

namespace millrace::coordinator {

// It has records, and has found no quorum with them.
bool is_stuck(const Greeting& greeting);

// Whether one that missed an earlier move is stuck, and is not among the `voters` that its etcd
// lists.
bool has_dropped_a_stuck_one(const std::string& name, const Greetings& all,
                             const std::vector<std::string>& voters);

bool are_stranded(const Greetings& all, Index majority);

// Nobody until a majority have stopped their etcd.
std::optional<std::string> choose_heir(const Greetings& all, Index majority);

// Whether most of the `voters` that its etcd lists have named it, or an heir that has in turn. Half
// also share a member with every quorum. They do if most coordinators have named it, since the
// other half then cannot do the same.
bool has_inherited(const std::string& name, const Greetings& all,
                   const std::vector<std::string>& voters, Index majority);

}  // namespace millrace::coordinator
