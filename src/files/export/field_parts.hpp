// The files of a field that is exported by parts: `final.h5`, an index, and `final.parts/`.
//
// The index has a virtual dataset for each variable. The variable's name is an external link that
// leads through every part and only then back to that dataset, so opening it fails unless all the
// parts are there. The links lie in a group that is named after the field and the part, so a part
// of another step, or under another's name, is missing too.
#pragma once

#include "files/hdf5.hpp"
#include "files/part.hpp"

namespace millrace::inline files {

class FieldParts {
 public:
  // `field` must differ whenever the values or the cuts do, or `names_parts`. That is false for a
  // field whose export began under 0.4.0 or before.
  FieldParts(Path index, Index count, std::string field, bool names_parts = true)
      : index_(std::move(index)),
        count_(count),
        field_(std::move(field)),
        names_parts_(names_parts) {}

  static Path folder_of(const Path& index) { return Path(index).replace_extension(".parts"); }
  // Removes the parts of an earlier export that had another count; with 0, all of them.
  // `before` is called with each, and with the index, which has taken their place.
  static void remove_others(const Path& index, Index count, const BeforeReplacing& before);
  // The group of a part's file that holds its region with that number.
  static std::string group_of(Index region) { return fmt::format("box_{}/", region); }

  Path path_of(Index number) const { return index_.parent_path() / relative_path(number); }
  // An empty file, whose date is that at which the part was last known to be right.
  Path stamp_of(Index number) const { return stamps_of(index_) / Part{number, count_}.name(); }

  void link_part(const hdf5::Writer& file, Index number) const;
  // `boxes[part][region]` gives the variable's places along each axis, with the parts from 0.
  void add_variable(const hdf5::Writer& index, const std::string& name,
                    const std::vector<hdf5::Dataset>& axes,
                    const std::vector<std::vector<std::vector<Range>>>& boxes,
                    hdf5::Writer::Numbers numbers) const;

 private:
  static Path stamps_of(const Path& index);
  Path relative_path(Index number) const;
  std::string route_past(Index parts, Index from) const;

  Path index_;
  Index count_;
  std::string field_;
  bool names_parts_;
};

}  // namespace millrace::inline files
