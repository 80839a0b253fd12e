#include "cluster/coordinator/store/file_store.hpp"

#include <spdlog/spdlog.h>

#include <regex>

#include "cluster/coordinator/store/peers.hpp"
#include "cluster/coordinator/store/seals.hpp"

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

std::optional<std::string> read_if_sound(const Path& file) {
  try {
    if (std::string stored = read_file(file); is_sound(file.filename(), stored)) return stored;
    spdlog::warn("{} is damaged", file.string());
  } catch (const std::system_error& error) {
    // Anything else, such as a lack of descriptors, says nothing about the file.
    if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::io_error)
      throw Unavailable(error.what());
  }
  return std::nullopt;
}

void mend(const Path& file, std::string_view stored) {
  try {
    write_file_durably(file, bytes_of(stored));
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
  }
}

struct References {
  std::set<std::string> names;
  bool are_sound = true;  // otherwise a file that they do not name may be wanted too
};

// Until they have seals, damage does not show, and a lone coordinator has the only copies.
References references_in(EtcdClient& etcd, const Site& site, const Head& head) {
  References found{.are_sound = head.digest || !site.alone()};
  for (const std::string& copy : {std::string(), kSpares})
    if (copy.empty() || site.alone())
      etcd.scan(copy + kReferencePrefix, 0, [&](const std::string& rest, std::string stored) {
        const std::string key = kReferencePrefix + rest;
        if (!head.digest) stored = with_seal(key, std::move(stored));
        if (const auto name = unsealed(key, stored); name && transaction_of(std::string(*name)))
          found.names.emplace(*name);
        else
          found.are_sound = false;
      });
  return found;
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

FileStore::FileStore(const Site& site) : site_(site), folders_{site.data_folder / kFilesFolder} {
  if (site.alone()) folders_.push_back(site.data_folder / "spare-files");
  for (const Path& folder : folders_) create_folders(folder);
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
    for (const Path& folder : folders_)
      write_file_durably(folder / copying->name, bytes_of(copying->stored));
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
  std::optional<std::string> sound;
  std::vector<Path> unsound;
  for (const Path& folder : folders_) {
    if (auto stored = read_if_sound(folder / name))
      sound = std::move(stored);
    else
      unsound.push_back(folder / name);
  }
  if (sound)
    for (const Path& file : unsound) mend(file, *sound);
  return sound;
}

std::string FileStore::read(const std::string& name) {
  if (auto stored = sound_copy(name)) return contents_of(name, std::move(*stored));
  bool all_answered = true;
  for (Replica& replica : replicas_) {
    try {
      HttpResponse response = replica.client.post(path_for("read", name), "", kCopyPatience);
      if (response.status == 404) continue;
      if (!is_sound(name, response.body)) throw Unavailable("no sound copy came");
      mend(folders_.front() / name, response.body);
      return contents_of(name, std::move(response.body));
    } catch (const Unavailable&) {
      all_answered = false;
    }
  }
  if (all_answered) fail<FileLost>("file {} is missing or damaged on every coordinator", name);
  fail<Unavailable>("file {} is on no coordinator that answers", name);
}

void FileStore::reconcile(EtcdClient& etcd, bool tidies) {
  // The head comes first: a file of a transaction up to it that is not referred to later never
  // will be.
  const Head head = read_head(etcd, kCopyPatience).value_or(Head{});
  const auto [wanted, are_sound] = references_in(etcd, site_, head);

  std::set<std::string> doubtful;
  for (const Path& folder : folders_) {
    std::set<std::string> missing = wanted;
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      const std::string name = entry.path().filename();
      if (missing.erase(name) > 0 || !are_sound || !tidies) continue;
      const auto made_for = transaction_of(name);
      if (made_for && (made_for->term < head.term || made_for->sequence <= head.sequence))
        std::filesystem::remove(entry.path());
    }
    doubtful.merge(missing);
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
    write_file_durably(folders_.front() / name, bytes_of(request.body));
    return {200, "{}"};
  }
  auto stored = sound_copy(name);
  if (!stored) throw HttpError(404, "there is no sound copy here");
  return {200, std::move(*stored), kBinaryType};
}

}  // namespace millrace::coordinator
