// The commands that use a run's cluster arrive and leave one at a time, and can count each other.
#pragma once

#include <memory>

#include "base/file.hpp"

namespace millrace::inline cli {

class Doorway {
 public:
  // By locks on the two files, or by marks in `folder` if its file system has no locks. Both must
  // outlive the result, whose end is this command's leaving.
  static std::unique_ptr<Doorway> of(const File& folder, const File& users);

  Doorway() = default;
  Doorway(const Doorway&) = delete;
  Doorway& operator=(const Doorway&) = delete;
  virtual ~Doorway() = default;

  // Waits until no other command is arriving or leaving, and keeps all out.
  virtual void shut() = 0;
  virtual void open() = 0;

  // These two need the door shut.
  virtual bool is_alone() const = 0;
  virtual void enter() = 0;
};

// Where an open folder is now, for it may have been moved.
Path place_of(const File& folder);

}  // namespace millrace::inline cli
