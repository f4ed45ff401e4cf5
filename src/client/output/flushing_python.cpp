// Python's standard streams, also where the checkpoint is taken by compiled code that Python has called.
#include <unistd.h>

#include <memory>

#include "client/output/flushing.h"

namespace fdsm::flushing {
namespace {

/// The little that is needed of Python's stable interface.
class Python {
 public:
  explicit Python(Runtime runtime) : runtime_(runtime) {}

  Result<> operator()(std::size_t /*processes*/) const {
    // Any other thread might wait for the interpreter's lock while its holder waits for that thread.
    if (is_running_() == 0 || own_thread_() == nullptr) return {};
    const int state = enter_();
    Result<> result;
    for (const char* name : {"stdout", "stderr", "__stdout__", "__stderr__"}) {
      if (result) result = flush(name);
    }
    leave_(state);
    return result;
  }

 private:
  struct Object;
  struct Raised {
    void (*restore)(Object*, Object*, Object*);
    Object* type = nullptr;
    Object* value = nullptr;
    Object* trace = nullptr;
  };

  Result<> flush(const char* name) const {
    Object* const stream = from_sys_(name);
    if (stream == nullptr) return {};
    errno = 0;
    if (Object* const returned = call_(stream, "flush", nullptr)) return release_(returned), Result<>{};
    const int error = errno;
    const auto raised = [&](const char* kind) { return matches_(*runtime_.find<Object*>(kind)) != 0; };
    // Those say that it is closed, or is no stream.
    const bool harmless = raised("PyExc_ValueError") || raised("PyExc_AttributeError");
    // A flush runs signal handlers. What they raise, such as KeyboardInterrupt, must reach the program.
    if (harmless || raised("PyExc_OSError") || ::gettid() != ::getpid()) {
      runtime_.find<void()>("PyErr_Clear")();
    } else {
      raise_later();
    }
    return harmless ? Result<>{} : outcome_for("Python's " + std::string{name}, error == 0 ? EINTR : error);
  }

  void raise_later() const {
    auto* const raised = new Raised{runtime_.find<void(Object*, Object*, Object*)>("PyErr_Restore")};
    runtime_.find<void(Object**, Object**, Object**)>("PyErr_Fetch")(&raised->type, &raised->value,
                                                                     &raised->trace);
    const auto raise = [](void* argument) {
      const std::unique_ptr<Raised> own{static_cast<Raised*>(argument)};
      return own->restore(own->type, own->value, own->trace), -1;
    };
    runtime_.find<int(int (*)(void*), void*)>("Py_AddPendingCall")(raise, raised);
  }

  Runtime runtime_;
  int (*is_running_)() = runtime_.find<int()>("Py_IsInitialized");
  void* (*own_thread_)() = runtime_.find<void*()>("PyGILState_GetThisThreadState");
  int (*enter_)() = runtime_.find<int()>("PyGILState_Ensure");
  void (*leave_)(int) = runtime_.find<void(int)>("PyGILState_Release");
  Object* (*from_sys_)(const char*) = runtime_.find<Object*(const char*)>("PySys_GetObject");
  using CallMethod = Object*(Object*, const char*, const char*, ...);
  CallMethod* call_ = runtime_.find<CallMethod>("PyObject_CallMethod");
  void (*release_)(Object*) = runtime_.find<void(Object*)>("Py_DecRef");
  int (*matches_)(Object*) = runtime_.find<int(Object*)>("PyErr_ExceptionMatches");
};

}  // namespace

Flush python_streams(Runtime runtime) { return Python{runtime}; }

}  // namespace fdsm::flushing
