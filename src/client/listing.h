// The program's handles, for a call on one that concerns them all.
#pragma once

#include <functional>
#include <memory>

namespace fdsm {

struct Attachment;

/// While it lives, its handle is visited. Its end waits for a visit that is under way.
class Listing {
 public:
  explicit Listing(Attachment& handle);
  Listing(const Listing&) = delete;
  Listing& operator=(const Listing&) = delete;
  ~Listing();

  static void visit_all(const std::function<void(Attachment&)>& visit);

  struct Entry;

 private:
  std::shared_ptr<Entry> entry_;
};

}  // namespace fdsm
