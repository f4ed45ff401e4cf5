// Included in every file where the standard library is GCC 11's. It costs a needless clearing.
#pragma once

#include <memory>

namespace std {

template <class T>
shared_ptr<T> make_shared_for_overwrite() {
  return make_shared<T>();
}

}  // namespace std
