// Included in every file where the standard library is GCC 11's. It costs a needless clearing.
#pragma once

#include <atomic>
#include <memory>

namespace std {

template <class T>
shared_ptr<T> make_shared_for_overwrite() {
  return make_shared<T>();
}

template <class T>
shared_ptr<T> make_shared_for_overwrite(size_t count) {
  return make_unique_for_overwrite<T>(count);
}

template <class T>
struct atomic<shared_ptr<T>> {
  operator shared_ptr<T>() const { return atomic_load(&value_); }
  void operator=(shared_ptr<T> next) { atomic_store(&value_, std::move(next)); }

 private:
  shared_ptr<T> value_;
};

}  // namespace std
