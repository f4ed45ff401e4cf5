// Stands in for Boost's header before 1.81. The map with nodes is slower, and promises all that the flat one
// does.
#pragma once

#include <boost/unordered_map.hpp>
#include <iterator>

namespace boost {
namespace unordered {

template <class Key, class Value, class Hash = hash<Key>, class Equal = std::equal_to<Key>>
class unordered_flat_map : public unordered_map<Key, Value, Hash, Equal> {
 public:
  using unordered_map<Key, Value, Hash, Equal>::unordered_map;

  [[nodiscard]] bool contains(const Key& key) const { return this->find(key) != this->end(); }
};

template <class Key, class Value, class Hash, class Equal, class Predicate>
std::size_t erase_if(unordered_flat_map<Key, Value, Hash, Equal>& map, Predicate doomed) {
  const std::size_t before = map.size();
  for (auto entry = map.begin(); entry != map.end();)
    entry = doomed(*entry) ? map.erase(entry) : std::next(entry);
  return before - map.size();
}

}  // namespace unordered

using unordered::unordered_flat_map;

}  // namespace boost
