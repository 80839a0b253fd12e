// Whole files in a place, which may be slow, full, absent or hung.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <stop_token>
#include <string>

#include "base/bytes.hpp"
#include "base/clock.hpp"
#include "base/numbers.hpp"
#include "places/access.hpp"

namespace millrace::inline places {

// The place is there, and cannot give that file. The file may be sound all the same.
struct UnreadableFile : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The place has no file of that name.
struct NoSuchFile : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Gives a file's bytes to `add`, in order and in runs of any length.
using Payload = std::function<void(const std::function<void(ByteView)>& add)>;

using FileSizes = std::map<std::string, Index>;  // by name

struct PlaceOptions {
  std::stop_token stop;
  Seconds patience{30};  // for any sign of progress
  // Called as the bytes of a write leave this machine. It may sleep, to slow them.
  std::function<void(Index bytes)> pace = [](Index) {};
  // If set, it is asked before each request to S3, so that a long write outlasts its first keys.
  std::function<S3Settings()> renewed;
  // If set, it is asked when S3 has failed a request for that long, in a way that may pass, whether
  // to go on trying. Else a request gets a few tries.
  std::function<bool(Seconds failed_for, const std::string& error)> outlasts;
};

// A name is relative to the place, and may have slashes. Every method throws once the place has
// been silent for too long, or the work is stopped. Thread-safe.
class Place {
 public:
  // Touches neither the disk nor the network.
  static std::unique_ptr<Place> open(const PlaceAccess& access, const PlaceOptions& options = {});
  virtual ~Place() = default;

  // Makes a folder that does not exist. No other method does, so a share that is not mounted takes
  // nothing. It makes no bucket.
  virtual void create() const = 0;
  // The file appears, or replaces another, only when it is whole and durable. If `contents` throws,
  // nothing changes. It may be called again, if the place loses what it was given.
  virtual void write(const std::string& name, Index bytes, const Payload& contents) const = 0;
  // Fewer bytes only at the file's end. Throws NoSuchFile or UnreadableFile.
  virtual Bytes read(const std::string& name, Index offset, Index bytes) const = 0;
  // Of every file, however far down.
  virtual FileSizes list() const = 0;
  // The file need not exist.
  virtual void remove(const std::string& name) const = 0;

  void write_whole(const std::string& name, ByteView contents) const;
  Bytes read_whole(const std::string& name) const;
  // Nothing if the place has no such file.
  std::optional<Bytes> read_if_there(const std::string& name) const;
  // It tries a few times to read an UnreadableFile. Valid while this object is.
  Payload payload(std::string name) const;
};

}  // namespace millrace::inline places
