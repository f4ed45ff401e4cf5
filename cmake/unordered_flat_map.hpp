// Stands in for Boost's header before 1.81. The map with nodes is slower, and promises all that the flat one
// does.
#pragma once

#include <boost/unordered_map.hpp>

namespace boost {

template <class Key, class Value, class Hash = hash<Key>, class Equal = std::equal_to<Key>>
using unordered_flat_map = unordered_map<Key, Value, Hash, Equal>;

}  // namespace boost
