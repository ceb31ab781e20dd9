// Samples of everything that two releases in one cluster must encode or compute in the same way.
#pragma once

#include <map>
#include <string>

namespace snapknn::compatibility {

// Maps the name of each sample to one line of text. Names start with "method ", "batch kind ", "field ",
// "enum value ", "bytes " or "function ".
std::map<std::string, std::string> CreateWireSamples();

}  // namespace snapknn::compatibility
