// Starting and ending child processes.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/file.hpp"

namespace millrace::inline base {

struct Launch {
  Path program;
  std::string name;                      // as process lists show it; by default `program`
  std::vector<std::string> arguments;    // without the program's name
  std::vector<std::string> environment;  // NAME=VALUE, on top of this process's
  std::vector<int> descriptors;          // become 3, 4, ... in the child; all others are closed
  Path folder;                           // its working folder; empty: ours
  Path log;                              // takes standard output and error; empty: as ours
  // True: the child leads a new session and process group, and outlives this process. False: it
  // stays in our group, and is killed when the *thread* that started it ends.
  bool detached = false;
  bool inherits_environment = true;  // false: it has only `environment`
};

// Starts the program, or throws if it cannot be run.
pid_t launch(const Launch& launch);

// A child that is killed and reaped when this object goes.
class Child {
 public:
  explicit Child(const Launch& description) : pid_(launch(description)) {}
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  pid_t pid() const { return pid_; }
  void signal(int number);
  // Nothing while it runs; then its exit status, or 128 + the signal that ended it.
  std::optional<int> status();
  // Kills it if it still runs, waits, and gives its status.
  int end();

 private:
  void reap(int options);

  pid_t pid_;
  std::optional<int> status_;
};

// Where the file or folder that a link under /proc stands for is now, or was when it was deleted.
// Empty if that cannot be told.
Path target_of(const Path& proc_link);

// The running millrace binary.
Path own_program();

}  // namespace millrace::inline base
