// The initial files of a command's cases. Cases that make the same field of one file, as the
// members of an ensemble do, share its upload.
#pragma once

#include <map>

#include "cli/jobs/case_input.hpp"
#include "files/import/start_field.hpp"

namespace millrace::inline cli {

// Each method is for a case that starts from a file, and throws BadInput if that cannot be used.
class StartFiles {
 public:
  // Valid until another field is opened. Reads no values.
  const StartField& open(const CaseInput& input);
  // Makes what `open` gave read its file anew, with nothing kept from before. Throws if it finds
  // another grid or conversion.
  void open_again(const CaseInput& input);
  void check(const CaseInput& input);
  // With what the values show, once they are checked.
  StartReport report(const CaseInput& input);
  // Of the field's grid and values, all of which it reads. Nothing if the file has gone.
  std::optional<std::string> sum(const CaseInput& input);
  // The id of the upload of a field with that sum, for the caller to keep up to date; empty at
  // first.
  std::string& upload(const CaseInput& input);

 private:
  struct Known {
    std::optional<std::vector<std::string>> changes;  // that its check found, once it has passed
    std::optional<std::string> sum;
  };
  static std::string key_of(const CaseInput& input);

  std::map<std::string, Known> known_;
  std::map<std::string, std::string> uploads_;
  std::string open_key_;
  StartField open_;  // only one, since it may hold gigabytes of expanded chunks
};

}  // namespace millrace::inline cli
