// Makes one instruction of a running solver compute slightly wrongly, in one lane of its vectors.
// The solver's own copy of the code is changed through /proc, so the program needs no switch. It
// takes binutils.
#pragma once

#include <regex>

#include "process_memory.hpp"

namespace millrace {

enum class ArithmeticFault {
  once,  // some steps later, since the stop makes its rank the slowest of the present one
  always,
  operands  // whenever 16 bits of the result have one pattern
};

class FaultyInstructions {
 public:
  explicit FaultyInstructions(Path program) : program_(std::move(program)) {
    for (const std::string& line : output_of(fmt::format("nm -S '{}'", program_.string()))) {
      Symbol symbol;
      std::string kind, name;
      if (!(std::istringstream(line) >> std::hex >> symbol.place >> symbol.size >> kind >> name))
        continue;
      const auto has = [&](const char* part) { return name.find(part) != std::string::npos; };
      const bool is_code = kind == "t" || kind == "T" || kind == "W";
      // No processor with AVX2 runs this build of a kernel, and that word is read only at the end.
      if (is_code && has("N_SSE4") && symbol.size > room_.size) room_ = symbol;
      if (name.starts_with("completed.")) flag_ = symbol;
      if (is_code && (has("advance_strip") || has("do_idle_work") || has("known_answer")))
        checks_.push_back(symbol);
    }
    if (room_.size == 0 || flag_.size == 0) fail("{} lacks its symbols", program_.string());
  }

  // Of the vector arithmetic that the solver's first thread is about to do, outside the checks.
  // Returns its place, or nothing if the solver is at other work.
  std::optional<std::string> spoil(Child& solver, ArithmeticFault fault, std::mt19937_64& random,
                                   const Path& folder) const {
    const Stopped stopped(solver);
    const std::vector<Mapping> mappings = mappings_of(solver.pid());
    const auto first = std::ranges::find(mappings, program_.string(), &Mapping::name);
    std::uint64_t stack = 0, place = 0;
    int call = 0;
    std::istringstream(read_file(fmt::format("/proc/{}/syscall", solver.pid()))) >> call >>
        std::hex >> stack >> place;
    const auto mapping_of = [&](std::uint64_t address) {
      return std::ranges::find_if(
          mappings, [&](const Mapping& it) { return it.begin <= address && address < it.end; });
    };
    if (call != -1 || mapping_of(place) == mappings.end() || mapping_of(place)->name != program_)
      return std::nullopt;

    File memory(fmt::format("/proc/{}/mem", solver.pid()), O_RDWR);
    const std::uint64_t base = first->begin;
    if (is_checking(memory, stack, mapping_of(stack)->end, base)) return std::nullopt;
    const std::optional<Instruction> found = next_arithmetic(memory, place, folder);
    if (!found) return std::nullopt;

    const std::uint64_t stub = base + room_.place;
    const std::uint64_t after = found->place + found->code.size();
    Bytes code = found->code;
    const std::uint64_t counter = base + flag_.place;
    const auto turns = static_cast<std::uint32_t>(30'000 + random() % 50'000);
    memory.write_at(static_cast<Index>(counter), bytes_of(std::span(&turns, 1)));
    const Bytes error = assemble(error_in(*found, fault, counter, stack, random), folder);
    code.insert(code.end(), error.begin(), error.end());
    add_jump(code, stub, after);
    memory.write_at(static_cast<Index>(stub), code);
    Bytes detour;
    add_jump(detour, found->place, stub);
    memory.write_at(static_cast<Index>(found->place), detour);
    return fmt::format("{:x}", found->place - base);
  }

  // The project's outermost line at what `spoil` returned. It takes about a second.
  std::string describe(const std::string& place) const {
    const std::string line =
        output_of(fmt::format("addr2line -i -e '{}' {}", program_.string(), place)).back();
    const std::size_t name = line.rfind('/') + 1;
    return line.substr(name, line.find_first_of(" \n", name) - name);
  }

 private:
  struct Symbol {
    std::uint64_t place = 0, size = 0;
  };
  struct Instruction {
    std::uint64_t place = 0;
    Bytes code;
    std::string result;  // its register
    bool is_double = false;
  };

  bool is_checking(const File& memory, std::uint64_t stack, std::uint64_t end,
                   std::uint64_t base) const {
    std::vector<std::uint64_t> words((end - stack) / sizeof(std::uint64_t));
    memory.read_at(static_cast<Index>(stack), writable_bytes_of(std::span(words)));
    return std::ranges::any_of(checks_, [&](const Symbol& check) {
      return std::ranges::any_of(
          words, [&](std::uint64_t word) { return word - base - check.place < check.size; });
    });
  }

  // Before the next jump. It must be long enough for one, and not refer to its own place.
  static std::optional<Instruction> next_arithmetic(const File& memory, std::uint64_t place,
                                                    const Path& folder) {
    Bytes code(160);
    memory.read_at(static_cast<Index>(place), code);
    File(folder / "code", O_WRONLY | O_CREAT).write_at(0, code);
    static const std::regex arithmetic(
        R"( *([0-9a-f]+):\t((?:[0-9a-f]{2} ){5,}) *\tv(?:fn?m(?:add|sub)\d+|add|sub|mul|div)p([sd]) +([yz]mm\d+))");
    for (const std::string& line : output_of(fmt::format(
             "objdump -D -w -b binary -m i386:x86-64 -M intel '{}'", (folder / "code").string()))) {
      if (line.find("\tj") != std::string::npos || line.find("\tret") != std::string::npos) break;
      std::smatch parts;
      if (line.find("rip") != std::string::npos || !std::regex_search(line, parts, arithmetic))
        continue;
      const auto first = code.begin() + std::stoi(parts[1], nullptr, 16);
      return Instruction{place + (first - code.begin()),
                         Bytes(first, first + parts[2].length() / 3), parts[4], parts[3] == "d"};
    }
    return std::nullopt;
  }

  // It flips one of the lowest 12 bits of one lane. A single error comes only at that depth of the
  // stack, and so never in a check.
  static std::string error_in(const Instruction& struck, ArithmeticFault fault,
                              std::uint64_t counter, std::uint64_t stack, std::mt19937_64& random) {
    const int bytes = struck.result[0] == 'z' ? 64 : 32, step = struck.is_double ? 8 : 4;
    const auto lane = random() % (bytes / step) * step;
    std::string unless;
    if (fault == ArithmeticFault::once)
      unless = fmt::format(
          "movabs rax, {}\n cmp rax, rsp\n jne done\n"
          "movabs rax, {}\n dec dword ptr [rax]\n jnz done",
          stack - 256 - 16, counter);
    if (fault == ArithmeticFault::operands)
      unless =
          fmt::format("cmp word ptr [rsp + {}], {}\n jne done", 16 + lane, 1 + random() % 65535);
    return fmt::format(R"(.intel_syntax noprefix
        lea rsp, [rsp - 256]
        pushfq
        push rax
        vmovups [rsp + 16], {0}
        {1}
        xor dword ptr [rsp + {2}], {3}
        vmovups {0}, [rsp + 16]
      done:
        pop rax
        popfq
        lea rsp, [rsp + 256]
        )",
                       struck.result, unless, 16 + lane, 1U << random() % 12);
  }

  static Bytes assemble(const std::string& text, const Path& folder) {
    File(folder / "error.s", O_WRONLY | O_CREAT | O_TRUNC).write_at(0, bytes_of(std::span(text)));
    output_of(fmt::format("cd '{}' && as error.s -o error.o && objcopy -O binary error.o error",
                          folder.string()));
    const std::string code = read_file(folder / "error");
    return {code.begin(), code.end()};
  }

  // To code that will lie at `place`.
  static void add_jump(Bytes& code, std::uint64_t place, std::uint64_t target) {
    constexpr std::uint8_t kJump = 0xe9;
    code.push_back(kJump);
    const auto distance = static_cast<std::uint32_t>(target - (place + code.size() + 4));
    for (int shift = 0; shift < 32; shift += 8) code.push_back(distance >> shift);
  }

  Path program_;
  Symbol room_, flag_;
  std::vector<Symbol> checks_;
};

}  // namespace millrace
