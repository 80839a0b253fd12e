#include <asio/write.hpp>
#include <atomic>
#include <mutex>

#include "messages/link.hpp"
#include "messages/switchboard.hpp"

namespace millrace::inline messages {
namespace {

// An idle link keeps two buffers of this size, and a coordinator has thousands of links.
constexpr Index kStagingBytes = 256;
// At a time. A session keeps buffers as large as the most that it was ever given.
constexpr std::size_t kTlsPieceBytes = 4096;
// How long a closed link may go on sending what was queued.
constexpr Seconds kLinger{2};

class SocketLink final : public Link,
                         private FrameReader::Receiver,
                         public std::enable_shared_from_this<SocketLink> {
 public:
  SocketLink(std::shared_ptr<asio::io_context> context, ClusterKey key)
      : context_(std::move(context)),
        key_(std::move(key)),
        socket_(*context_),
        linger_(*context_) {}

  void start(Handlers handlers) override {
    on_thread([this, handlers = std::move(handlers)]() mutable {
      if (dismissed_) return;
      handlers_ = std::move(handlers);
      if (why_closed_) return report_close();
      if (socket_.is_open()) read();
    });
  }

  void send(Bytes frame) override {
    const FrameHeader header(std::ssize(frame));
    const Index size = kFrameHeaderBytes + header.size(kLargestFrame);
    const std::lock_guard lock(mutex_);
    if (closed_) return;
    backlog_ += size;
    queued_.push_back({header, std::move(frame)});
    if (queued_.size() == 1) asio::post(*context_, [self = shared_from_this()] { self->write(); });
  }

  Index backlog() const override { return backlog_; }
  bool has_met_another_key() const override { return has_met_another_key_; }

  void close() override {
    closed_ = true;
    on_thread([this] { wind_down(); });
  }

  // The rest is for the network's thread.

  void attach(Socket socket, std::optional<TlsSession> tls, bool is_caller = false) {
    if (ended_) return;
    is_caller_ = is_caller;
    tls_ = std::move(tls);
    socket_ = std::move(socket);
    if (handlers_ || why_closed_) read();
    write();
  }

  void end(const std::string& why) {
    ended_ = true;
    std::error_code ignored;
    socket_.close(ignored);
    linger_.cancel();
    {
      const std::lock_guard lock(mutex_);
      closed_ = true;
      queued_.clear();
      backlog_ = 0;
    }
    if (!why_closed_) why_closed_ = why;
    report_close();
  }

  void end_unopened(const Switchboard::Failure& failure) {
    has_met_another_key_ = failure.is_for_another_key;
    end(failure.why);
  }

  // Ends it without a word, and for good: nothing more is posted to the thread.
  void dismiss() {
    handlers_.reset();
    end("");
    const std::lock_guard lock(mutex_);
    dismissed_ = true;
  }

 private:
  struct Outgoing {
    FrameHeader header;
    Bytes contents;
  };

  template <class Work>
  void on_thread(Work work) {
    const std::lock_guard lock(mutex_);
    if (dismissed_) return;
    asio::post(*context_,
               [self = shared_from_this(), work = std::move(work)]() mutable { work(); });
  }

  void report_close() {
    const std::optional<Handlers> handlers = std::exchange(handlers_, std::nullopt);
    if (handlers && handlers->on_close) handlers->on_close(*why_closed_);
  }

  // Closing a socket with unread input would reset it and lose our last frames. So it says that it
  // has finished, and reads on until the peer closes too.
  void wind_down() {
    if (why_closed_) return;
    why_closed_ = "closed by this side";
    expire_after(linger_, kLinger);
    linger_.async_wait([self = shared_from_this()](auto) { self->end(""); });
    if (!handlers_ && socket_.is_open()) read();
    write();
    report_close();
  }

  void read() {
    if (tls_) return read_with_tls();
    socket_.async_read_some(buffers_of(reader_),
                            [this, self = shared_from_this()](std::error_code error, Index count) {
                              if (error) return end(describe(error));
                              try {
                                reader_.commit(count);
                              } catch (const std::exception& failure) {
                                return end(failure.what());
                              }
                              read();
                            });
  }

  // The end of the handshake may have brought the first frames with it.
  void read_with_tls() {
    decrypt();
    if (ended_) return;
    socket_.async_read_some(asio::buffer(arrived_),
                            [this, self = shared_from_this()](std::error_code error, Index count) {
                              if (!error) take_all_arrived(count, error);
                              if (error && !ended_) return end(describe(error));
                              if (!ended_) read_with_tls();
                            });
  }

  // With one piece a turn, thousands of long frames would all be finished last, and a reader that
  // is far behind would seem neither busy nor in touch with anybody.
  void take_all_arrived(std::size_t count, std::error_code& error) {
    std::size_t left = count == arrived_.size() ? socket_.available(error) : 0;
    tls_->feed(ByteView(arrived_).first(count));
    for (std::array<std::uint8_t, kTlsPieceBytes> piece; left > 0 && !error; left -= count) {
      decrypt();
      count = socket_.read_some(asio::buffer(piece, left), error);
      tls_->feed(ByteView(piece).first(count));
    }
  }

  // A caller gives up an old key a stage before it is refused, so that a leader need not lose all
  // its links at once.
  void require_valid_key() const {
    const Index generation = tls_->generation();
    if (is_caller_ ? generation < key_.ring().generation() : key_.has_dropped(generation))
      throw LinkError("its key has been replaced");
  }

  void decrypt() {
    try {
      require_valid_key();
      for (;;) {
        const auto [unfilled, staging] = reader_.space();
        const Index count = tls_->decrypt(unfilled.empty() ? staging : unfilled);
        if (count == 0) break;
        reader_.commit(count);
      }
    } catch (const std::exception& failure) {
      end(failure.what());
    }
  }

  // A short frame and its header make one record.
  Bytes encrypted(std::vector<Outgoing>& frames) {
    require_valid_key();
    Bytes plain, secret;
    for (Outgoing& frame : frames)
      for (const ByteView part : {ByteView(frame.header.bytes()), ByteView(frame.contents)})
        plain.insert(plain.end(), part.begin(), part.end());
    for (std::size_t at = 0; at < plain.size(); at += kTlsPieceBytes) {
      tls_->encrypt(ByteView(plain).subspan(at, std::min(kTlsPieceBytes, plain.size() - at)));
      const ByteView output = tls_->output();
      secret.insert(secret.end(), output.begin(), output.end());
      tls_->clear_output();
    }
    return secret;
  }

  std::span<std::uint8_t> begin_frame(Index size) override { return incoming_ = Bytes(size); }

  void end_frame(Index /*tag*/) override {
    if (!closed_ && handlers_->on_frame) handlers_->on_frame(std::move(incoming_));
  }

  void write() {
    if (!socket_.is_open() || !writing_.empty()) return;
    {
      const std::lock_guard lock(mutex_);
      writing_.swap(queued_);
    }
    if (writing_.empty()) {
      std::error_code ignored;
      if (why_closed_) socket_.shutdown(Socket::shutdown_send, ignored);
      return;
    }
    std::vector<asio::const_buffer> buffers;
    for (Outgoing& frame : writing_) {
      buffers.emplace_back(frame.header.bytes().data(), kFrameHeaderBytes);
      buffers.emplace_back(frame.contents.data(), frame.contents.size());
    }
    const Index count = static_cast<Index>(asio::buffer_size(buffers));
    if (tls_) {
      try {
        leaving_ = encrypted(writing_);
      } catch (const LinkError& failure) {
        return end(failure.what());
      }
      buffers = {asio::buffer(leaving_)};
    }
    asio::async_write(socket_, buffers,
                      [this, self = shared_from_this(), count](std::error_code error, Index) {
                        // Reading reports the failure, after the last frames that the peer sent.
                        if (error || ended_) return;
                        backlog_ -= count;
                        writing_.clear();
                        leaving_ = Bytes();
                        write();
                      });
  }

  std::shared_ptr<asio::io_context> context_;
  ClusterKey key_;
  Socket socket_;
  asio::steady_timer linger_;
  FrameReader reader_{*this, kLargestFrame, kStagingBytes};
  Bytes incoming_;
  std::optional<TlsSession> tls_;
  std::array<std::uint8_t, kStagingBytes> arrived_{};  // these two are encrypted
  Bytes leaving_;
  std::vector<Outgoing> writing_;
  std::optional<Handlers> handlers_;
  std::optional<std::string> why_closed_;
  bool is_caller_ = false;
  bool ended_ = false;

  std::mutex mutex_;
  std::vector<Outgoing> queued_;
  std::atomic<Index> backlog_{0};
  std::atomic<bool> closed_{false};
  std::atomic<bool> has_met_another_key_{false};
  bool dismissed_ = false;
};

}  // namespace

struct Network::State {
  explicit State(ClusterKey given) : key(std::move(given)), switchboard(key) {}

  // Makes a link, and has the thread run `set_up` on it.
  template <class SetUp>
  std::shared_ptr<SocketLink> open(SetUp set_up) {
    auto link = std::make_shared<SocketLink>(switchboard.context(), key);
    asio::post(*switchboard.context(), [this, link, set_up = std::move(set_up)]() mutable {
      if (stopped) return link->dismiss();
      remember(link);
      set_up(link);
    });
    return link;
  }

  void remember(const std::shared_ptr<SocketLink>& link) {
    if (links.size() == links.capacity()) {
      std::erase_if(links, [](const auto& known) { return known.expired(); });
      links.reserve(2 * links.size());
    }
    links.push_back(link);
  }

  ClusterKey key;
  Switchboard switchboard;
  std::vector<std::weak_ptr<SocketLink>> links;
  bool stopped = false;
};

Network::Network(ClusterKey key) : state_(std::make_unique<State>(std::move(key))) {}

Network::~Network() {
  state_->switchboard.stop([this] {
    state_->stopped = true;
    for (const auto& known : state_->links)
      if (const auto link = known.lock()) link->dismiss();
  });
}

void Network::accept(Descriptor listener, std::function<void(std::shared_ptr<Link>)> on_link) {
  State& state = *state_;
  const auto take = [&state, on_link = std::move(on_link)](Socket socket,
                                                           std::optional<TlsSession> tls,
                                                           const Switchboard::Failure& /*none*/) {
    auto link = std::make_shared<SocketLink>(state.switchboard.context(), state.key);
    state.remember(link);
    link->attach(std::move(socket), std::move(tls));
    on_link(std::move(link));
  };
  asio::post(*state.switchboard.context(), [=, &state, listener = std::move(listener)]() mutable {
    state.switchboard.answer_with_tls(std::move(listener), take);
  });
}

std::shared_ptr<Link> Network::connect(const Address& address, Seconds timeout, Seconds in_queue) {
  return state_->open([=, this](const std::shared_ptr<SocketLink>& link) {
    const auto done = [link](Socket socket, std::optional<TlsSession> tls,
                             const Switchboard::Failure& failure) {
      if (!failure.why.empty()) return link->end_unopened(failure);
      link->attach(std::move(socket), std::move(tls), true);
    };
    state_->switchboard.call_with_tls(address, timeout, in_queue, done);
  });
}

std::shared_ptr<Link> Network::adopt(Descriptor socket, std::optional<TlsSession> tls) {
  Socket adopted(*state_->switchboard.context(), asio::ip::tcp::v4(), socket.release());
  return state_->open(
      [adopted = std::move(adopted), tls = std::move(tls)](const auto& link) mutable {
        link->attach(std::move(adopted), std::move(tls));
      });
}

}  // namespace millrace::inline messages
