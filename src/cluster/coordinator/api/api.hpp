// The HTTP API of docs/development/http-api.md: routes, tokens and limits.
#pragma once

#include "cluster/coordinator/api/budget.hpp"
#include "cluster/coordinator/api/plot_cache.hpp"
#include "cluster/coordinator/api/restores.hpp"
#include "cluster/coordinator/api/shared_answers.hpp"
#include "cluster/coordinator/election.hpp"
#include "cluster/coordinator/http/connections.hpp"
#include "cluster/coordinator/rekeyer.hpp"

namespace millrace::coordinator {

// Thread-safe.
class Api {
 public:
  Api(const Site& site, const Election& election, Peers& peers, Rekeyer& rekeyer, FileStore& files);

  // As HttpHandlers.
  Caller identify(const IncomingRequest& request) const;
  std::shared_ptr<void> admit(const IncomingRequest& request, std::uint64_t length) const;
  HttpResponse answer(const IncomingRequest& request) const;

 private:
  void require_peer(const IncomingRequest& request) const;
  std::string user_of(const IncomingRequest& request, Leadership& leadership) const;
  bool is_administrator(const IncomingRequest& request) const;
  HttpResponse restore(const IncomingRequest& request) const;
  HttpResponse health() const;
  HttpResponse metrics_of_follower(const IncomingRequest& request) const;
  HttpResponse relay(const IncomingRequest& request, const CoordinatorSettings& leader) const;
  HttpResponse answer_user(const IncomingRequest& request, Leadership& leadership) const;
  HttpResponse counted(HttpResponse response, const IncomingRequest& request,
                       const std::string& user) const;
  // `in_doubt`: the request may have taken effect.
  HttpResponse unavailable(const std::string& why, bool in_doubt) const;

  const Site& site_;
  const Election& election_;
  const Peers& peers_;
  Rekeyer& rekeyer_;
  FileStore& files_;
  std::string administrator_digest_;
  std::string peer_digest_;
  std::string folder_;  // its local_identity
  mutable Restores restores_;
  mutable std::map<std::string, HttpsClient> others_;
  mutable SharedAnswers shared_;
  mutable PlotCache plots_;
  // Requests with field data or a large body. Each can take 64 MiB of memory.
  mutable Budget transfers_{16, "fields"};
  // Values in answers of rows. Each takes up to 300 bytes while its answer is made.
  mutable Budget row_values_{3'000'000, "rows"};
  mutable Budget other_bytes_{Index{256} << 20, "long answers"};
};

}  // namespace millrace::coordinator
