// The XML of S3's answers.
#pragma once

#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

#include "base/bytes.hpp"

namespace millrace::inline places {

using XmlTree = boost::property_tree::ptree;

// Empty if `text` is not XML.
inline XmlTree parse_xml(ByteView text) {
  XmlTree tree;
  try {
    std::istringstream stream{std::string(text_of(text))};
    boost::property_tree::read_xml(stream, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    tree.clear();
  }
  return tree;
}

}  // namespace millrace::inline places
