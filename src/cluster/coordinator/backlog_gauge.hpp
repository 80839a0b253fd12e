// How long a frame waits before a Network's thread gets to it. The thread takes its links in the
// order in which they became ready, so this times a frame of its own through the same queue.
#pragma once

#include <atomic>

#include "messages/link.hpp"

namespace millrace::coordinator {

// For one thread. It must outlive the network, and be detached before that goes.
class BacklogGauge {
 public:
  void attach(Network& network);
  void detach() { ends_ = {}; }

  // Several times a second.
  void measure();
  double seconds() const;

 private:
  std::array<std::shared_ptr<Link>, 2> ends_;
  std::atomic<double> sent_at_ = 0;  // or 0, while no frame is on its way
  std::atomic<double> last_seconds_ = 0;
};

}  // namespace millrace::coordinator
