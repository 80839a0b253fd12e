// Keeps a checksum of some numbers whenever they are not being changed.
#pragma once

#include <functional>
#include <string_view>
#include <utility>

#include "base/wrong_bits.hpp"

namespace millrace::inline base {

// The numbers are *at rest*, except while a Change lives. Each check throws WrongBits.
class ChecksumGuard {
 public:
  // `digest` finds their checksum, and is first called here. `name` is as WrongBits takes it.
  ChecksumGuard(std::function<std::uint64_t()> digest, std::string_view name)
      : digest_(std::move(digest)), name_(name) {}

  class [[nodiscard]] Change {
   public:
    explicit Change(ChecksumGuard& guard) : guard_(guard) { guard.verify(); }
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change() { guard_.at_rest_ = guard_.digest_(); }

   private:
    ChecksumGuard& guard_;
  };

  // These are for numbers at rest.
  void verify() const { require_same_sum(digest_(), at_rest_, name_); }
  Change change() { return Change(*this); }
  template <class Body>
  void change(const Body& body) {
    const Change open(*this);
    body();
  }

  // Within a Change: has them rest during a long call that leaves them alone.
  template <class Body>
  decltype(auto) rest_during(const Body& body) {
    at_rest_ = digest_();
    decltype(auto) result = body();
    verify();
    return result;
  }

 private:
  std::function<std::uint64_t()> digest_;
  std::string_view name_;
  std::uint64_t at_rest_ = digest_();
};

}  // namespace millrace::inline base
