#include "cluster/coordinator/store/file_store.hpp"

#include <spdlog/spdlog.h>

#include <regex>

#include "cluster/coordinator/store/peers.hpp"

namespace millrace::coordinator {
namespace {

constexpr std::string_view kFileHeader = "millrace file 1\n";
constexpr Seconds kCopyPatience(5);
// A replica that falls further behind fetches the rest for itself.
constexpr std::size_t kLongestQueue = 16;

std::string checksum_text(std::string_view stored) {
  return fmt::format("{:016x}", checksum(bytes_of(stored)));
}

bool is_sound(const std::string& name, std::string_view stored) {
  return name.ends_with("-" + checksum_text(stored));
}

// The transaction that a name was made for; also of a half-written file.
std::optional<Head> transaction_of(const std::string& name) {
  static const std::regex pattern(
      R"((\d{1,18})-(\d{1,18})-\d{1,18}-[0-9a-f]{16}(\.\w+\.partial)?)");
  std::smatch parts;
  if (!std::regex_match(name, parts, pattern)) return std::nullopt;
  return Head{.term = std::stoll(parts[1]), .sequence = std::stoll(parts[2])};
}

std::string contents_of(const std::string& name, std::string stored) {
  if (!stored.starts_with(kFileHeader)) fail("file {} was written by a newer millrace", name);
  stored.erase(0, kFileHeader.size());
  return stored;
}

std::string path_for(std::string_view action, const std::string& name) {
  return fmt::format("{}files/{}?name={}", kPeerPrefix, action, name);
}

}  // namespace

struct FileStore::Copying {
  std::string name;
  std::string stored;
  Index durable = 0;
  Index failed = 0;
};

struct FileStore::Replica {
  Replica(const Address& address, const ClusterFolder& cluster)
      : client(address, cluster, peer_token(cluster)) {}

  HttpsClient client;
  std::deque<std::shared_ptr<Copying>> queue;
  std::optional<Background> sender;
};

FileStore::FileStore(const Site& site) : site_(site), folder_(site.data_folder / "files") {
  create_folders(folder_);
  for (const auto& other : site.others()) {
    Replica& replica = replicas_.emplace_back(other.api, site.cluster);
    replica.sender.emplace("copying to " + other.name,
                           [this, &replica] { return send_next(replica); });
  }
}

FileStore::~FileStore() = default;

Seconds FileStore::send_next(Replica& replica) {
  std::unique_lock lock(mutex_);
  if (replica.queue.empty()) return Seconds(60);
  // The newest first: it is the only one that can still be awaited.
  const auto copying = std::move(replica.queue.back());
  replica.queue.pop_back();
  lock.unlock();
  bool durable = false;
  try {
    const auto path = path_for("write", copying->name);
    durable = replica.client.post(path, copying->stored, kCopyPatience).status == 200;
  } catch (const Unavailable&) {
    // Peers reports a coordinator that does not answer.
  }
  lock.lock();
  ++(durable ? copying->durable : copying->failed);
  copied_.notify_all();
  return Seconds(0);
}

std::string FileStore::write(const Head& transaction, std::string_view contents) {
  const auto copying = std::make_shared<Copying>();
  copying->stored.append(kFileHeader).append(contents);
  copying->name = fmt::format("{}-{}-{}-{}", transaction.term, transaction.sequence,
                              ++files_written_, checksum_text(copying->stored));
  std::unique_lock lock(mutex_);
  for (Replica& replica : replicas_) {
    if (replica.queue.size() >= kLongestQueue) replica.queue.pop_front();
    replica.queue.push_back(copying);
    replica.sender->wake();
  }
  lock.unlock();
  std::string own_error;
  try {
    write_file_durably(folder_ / copying->name, bytes_of(copying->stored));
  } catch (const std::system_error& error) {
    own_error = fmt::format(" ({})", error.what());
  }
  lock.lock();
  ++(own_error.empty() ? copying->durable : copying->failed);
  const auto is_settled = [&] {
    return copying->durable >= site_.majority() ||
           copying->durable + copying->failed == std::ssize(site_.settings.coordinators);
  };
  copied_.wait_for(lock, 2 * kCopyPatience, is_settled);
  if (copying->durable < site_.majority())
    fail<Unavailable>("cannot write a file to a majority of the coordinators{}", own_error);
  return copying->name;
}

std::optional<std::string> FileStore::sound_copy(const std::string& name) const {
  try {
    if (std::string stored = read_file(folder_ / name); is_sound(name, stored)) return stored;
    spdlog::warn("{} is damaged", (folder_ / name).string());
  } catch (const std::system_error& error) {
    // Anything else, such as a lack of descriptors, says nothing about the file.
    if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::io_error)
      throw Unavailable(error.what());
  }
  return std::nullopt;
}

std::string FileStore::read(const std::string& name) {
  if (auto stored = sound_copy(name)) return contents_of(name, std::move(*stored));
  bool all_answered = true;
  for (Replica& replica : replicas_) {
    try {
      HttpResponse response = replica.client.post(path_for("read", name), "", kCopyPatience);
      if (response.status == 404) continue;
      if (!is_sound(name, response.body)) throw Unavailable("no sound copy came");
      try {
        write_file_durably(folder_ / name, bytes_of(response.body));
      } catch (const std::system_error& error) {
        spdlog::warn("{}", error.what());
      }
      return contents_of(name, std::move(response.body));
    } catch (const Unavailable&) {
      all_answered = false;
    }
  }
  if (all_answered) fail<FileLost>("file {} is missing or damaged on every coordinator", name);
  fail<Unavailable>("file {} is on no coordinator that answers", name);
}

void FileStore::reconcile(EtcdClient& etcd) {
  // The head comes first: a file of a transaction up to it that is not referred to later never
  // will be.
  const Head head = read_head(etcd, kCopyPatience).value_or(Head{});
  std::set<std::string> wanted;
  for (const auto& [key, name] : etcd.list(kReferencePrefix)) wanted.insert(name);

  std::set<std::string> doubtful = wanted;
  for (const auto& entry : std::filesystem::directory_iterator(folder_)) {
    const std::string name = entry.path().filename();
    if (doubtful.erase(name) > 0) continue;
    const auto made_for = transaction_of(name);
    if (made_for && (made_for->term < head.term || made_for->sequence <= head.sequence))
      std::filesystem::remove(entry.path());
  }
  const auto next = wanted.upper_bound(last_checked_);
  last_checked_ = next == wanted.end() ? "" : *doubtful.insert(*next).first;

  for (const std::string& name : doubtful) {
    try {
      read(name);
    } catch (const FileLost&) {
      // It has been replaced since the listing, or else its next reader will report it.
    }
  }
}

HttpResponse FileStore::answer(const IncomingRequest& request) {
  const auto named = request.query.find("name");
  if (named == request.query.end() || !transaction_of(named->second))
    fail<BadInput>("that is not the name of a file");
  const std::string& name = named->second;
  if (request.path.ends_with("/write")) {
    if (!is_sound(name, request.body)) fail<BadInput>("file {} was damaged on its way", name);
    write_file_durably(folder_ / name, bytes_of(request.body));
    return {200, "{}"};
  }
  auto stored = sound_copy(name);
  if (!stored) throw HttpError(404, "there is no sound copy here");
  return {200, std::move(*stored), kBinaryType};
}

}  // namespace millrace::coordinator
