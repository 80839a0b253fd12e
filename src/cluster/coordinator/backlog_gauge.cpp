#include "cluster/coordinator/backlog_gauge.hpp"

namespace millrace::coordinator {

void BacklogGauge::attach(Network& network) {
  auto [one, other] = socket_pair(SOCK_STREAM);
  ends_ = {network.adopt(std::move(one)), network.adopt(std::move(other))};
  for (const std::shared_ptr<Link>& end : ends_)
    end->start({[this](const Bytes& /*frame*/) {
                  last_seconds_ = monotonic_seconds() - sent_at_;
                  sent_at_ = 0;
                },
                [](const std::string& /*why*/) {}});
}

void BacklogGauge::measure() {
  if (sent_at_ > 0) return;
  sent_at_ = monotonic_seconds();
  ends_[0]->send(Bytes(1));
}

double BacklogGauge::seconds() const {
  const double sent_at = sent_at_;
  return std::max(last_seconds_.load(), sent_at > 0 ? monotonic_seconds() - sent_at : 0);
}

}  // namespace millrace::coordinator
