// Results that go to S3. HDF5 cannot write a file in order, so each is made on a local disk first.
#pragma once

#include "cli/command.hpp"
#include "places/place.hpp"

namespace millrace::inline cli {

// Where a command is told to write.
struct Destination {
  std::string out;
  Path staging = ".";

  Option staging_option();
  // Throws BadInput for any other URL.
  bool is_in_s3() const;
};

class S3Output {
 public:
  // `writer` tells this command from others that may write to `address` at the same time. A folder
  // that such a command left in `staging` when it was killed is emptied, and used again.
  S3Output(std::string_view address, const Path& staging, const std::string& writer);
  S3Output(const S3Output&) = delete;
  S3Output& operator=(const S3Output&) = delete;
  ~S3Output();

  const std::string& address() const { return address_; }
  const Place& place() const { return *place_; }
  // The local folder that stands for the address.
  Path folder() const { return root_ / "files"; }

  // Sends the files in `within`, which is `folder()` or lies below it, and then removes them here.
  // Hidden files stay. An index follows its parts, and summary.json comes last.
  void send(const Path& within) const;

 private:
  std::string address_;
  std::unique_ptr<Place> place_;
  Path root_;
  File lock_;
};

}  // namespace millrace::inline cli
