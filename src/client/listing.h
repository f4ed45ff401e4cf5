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

  /// Visits each handle of this process that leads to the same cluster, this one too.
  void visit_all(const std::function<void(Attachment&)>& visit) const;

  struct Entry;

 private:
  std::shared_ptr<Entry> entry_;
};

}  // namespace fdsm
