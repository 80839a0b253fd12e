// The memory of a child process, as /proc shows it.
#pragma once

#include <fcntl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <random>
#include <sstream>

#include "base/error.hpp"
#include "base/process.hpp"

namespace millrace {

struct Mapping {
  std::uint64_t begin = 0, end = 0;
  std::string access, name;
};

inline std::vector<Mapping> mappings_of(pid_t process) {
  std::vector<Mapping> all;
  std::istringstream lines(read_file(fmt::format("/proc/{}/maps", process)));
  for (std::string line; std::getline(lines, line);) {
    Mapping& mapping = all.emplace_back();
    char dash = 0;
    std::string offset, device, inode;
    std::istringstream(line) >> std::hex >> mapping.begin >> dash >> mapping.end >>
        mapping.access >> offset >> device >> inode >> mapping.name;
  }
  return all;
}

inline constexpr std::uint64_t kPageBytes = 4096;

// The addresses of the pages that are writable, resident, and shared with no file or process.
inline std::vector<std::uint64_t> own_pages(pid_t process) {
  constexpr std::uint64_t kPresent = 1ULL << 63, kOfAFile = 1ULL << 61, kExclusive = 1ULL << 56;
  const File map(fmt::format("/proc/{}/pagemap", process), O_RDONLY);
  std::vector<std::uint64_t> pages;
  for (const Mapping& mapping : mappings_of(process)) {
    if (mapping.access != "rw-p") continue;
    std::vector<std::uint64_t> entries((mapping.end - mapping.begin) / kPageBytes);
    map.read_at(static_cast<Index>(mapping.begin / kPageBytes * sizeof(std::uint64_t)),
                writable_bytes_of(std::span(entries)));
    for (std::size_t n = 0; n < entries.size(); ++n)
      if ((entries[n] & (kPresent | kOfAFile | kExclusive)) == (kPresent | kExclusive))
        pages.push_back(mapping.begin + n * kPageBytes);
  }
  return pages;
}

// The addresses at which those pages hold this value.
inline std::vector<std::uint64_t> copies_of(double value, pid_t process,
                                            const std::vector<std::uint64_t>& pages) {
  const Descriptor memory(::open(fmt::format("/proc/{}/mem", process).c_str(), O_RDONLY));
  std::vector<std::uint64_t> copies;
  std::array<double, kPageBytes / sizeof(double)> values{};
  for (const std::uint64_t page : pages) {
    // A process that looks at itself may have given the page back.
    if (::pread(memory.get(), values.data(), kPageBytes, static_cast<off_t>(page)) < 0) continue;
    for (std::size_t n = 0; n < values.size(); ++n)
      if (values[n] == value) copies.push_back(page + n * sizeof(double));
  }
  return copies;
}

// Keeps a child stopped while it lives.
class Stopped {
 public:
  explicit Stopped(Child& child) : child_(child) {
    child.signal(SIGSTOP);
    siginfo_t news{};
    ::waitid(P_PID, child.pid(), &news, WSTOPPED | WEXITED | WNOWAIT);
  }
  Stopped(const Stopped&) = delete;
  Stopped& operator=(const Stopped&) = delete;
  ~Stopped() { child_.signal(SIGCONT); }

 private:
  Child& child_;
};

inline void flip_bit(pid_t process, std::uint64_t address, int bit) {
  File memory(fmt::format("/proc/{}/mem", process), O_RDWR);
  std::array<std::uint8_t, 1> byte{};
  memory.read_at(static_cast<Index>(address), byte);
  byte[0] ^= 1 << bit;
  memory.write_at(static_cast<Index>(address), byte);
}

// The lines that a command of the shell prints.
inline std::vector<std::string> output_of(const std::string& command) {
  const std::unique_ptr<FILE, int (*)(FILE*)> output(::popen(command.c_str(), "r"), ::pclose);
  if (!output) fail_errno("cannot run a shell");
  std::vector<std::string> lines;
  for (std::array<char, 4096> text{}; std::fgets(text.data(), text.size(), output.get());)
    lines.emplace_back(text.data());
  return lines;
}

// A record of note_allocations.c.
struct Allocation {
  std::uint64_t address = 0, size = 0;
  std::array<std::uint64_t, 14> callers{};
};

// What is known of an address, at the moment of its flip.
class Whereabouts {
 public:
  // `notes` are the process's own, from note_allocations.c.
  Whereabouts(pid_t process, std::uint64_t address, const Path& notes)
      : address_(address), mappings_(mappings_of(process)) {
    const std::string records = read_file(notes);
    for (std::size_t at = 0; at + sizeof(Allocation) <= records.size(); at += sizeof(Allocation)) {
      Allocation next;
      std::memcpy(static_cast<void*>(&next), &records[at], sizeof next);
      if (address - next.address < next.size) allocation_ = next;
    }
  }

  // The project's innermost lines that allocated it, or else its mapping. It takes about a second.
  std::string describe(const Path& program) const {
    constexpr std::size_t kLinesShown = 4;
    std::vector<std::string> lines = source_lines(program);
    if (lines.empty()) return fmt::format("the mapping \"{}\"", mapping_of(address_).name);
    lines.resize(std::min(lines.size(), kLinesShown));
    return fmt::format("{} bytes from {}", allocation_.size, fmt::join(lines, " < "));
  }

 private:
  Mapping mapping_of(std::uint64_t address) const {
    const auto found = std::ranges::find_if(
        mappings_, [&](const Mapping& it) { return it.begin <= address && address < it.end; });
    return found != mappings_.end() ? *found : Mapping{};
  }

  std::vector<std::string> source_lines(const Path& program) const {
    const std::uint64_t base =
        std::ranges::find(mappings_, program.string(), &Mapping::name)->begin;
    std::string command = fmt::format("addr2line -i -e '{}' 0", program.string());
    for (const std::uint64_t caller : allocation_.callers)
      if (mapping_of(caller).name == program) command += fmt::format(" {:x}", caller - 1 - base);
    std::vector<std::string> lines;
    for (const std::string& line : output_of(command)) {
      const std::size_t name = line.rfind('/') + 1;
      if (line.find("src/") != std::string::npos && line.find("src/base/") == std::string::npos)
        lines.push_back(line.substr(name, line.find_first_of(" \n", name) - name));
    }
    return lines;
  }

  std::uint64_t address_;
  std::vector<Mapping> mappings_;
  Allocation allocation_;  // the latest that held the address, if any did
};

}  // namespace millrace
