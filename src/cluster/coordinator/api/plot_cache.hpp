// What the live page's plots are made of, so that a refresh reads only what is new.
#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <string>

namespace millrace::coordinator {

// Thread-safe. It keeps the jobs that were last asked for.
class PlotCache {
 public:
  struct Entry;
  // An empty one for a new key.
  std::shared_ptr<Entry> entry_for(const std::string& key);

 private:
  std::mutex mutex_;
  std::list<std::pair<std::string, std::shared_ptr<Entry>>> entries_;  // the latest first
};

}  // namespace millrace::coordinator
