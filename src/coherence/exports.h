// The owner's end of other nodes' imports. A page whose copy set has nothing but those need not be
// invalidated for their writer's stores: it is gated, and that rank opens it whenever all its readers are
// done.
#pragma once

#include "coherence/frames.h"
#include "core/roster.h"
#include "link/links.h"

namespace fdsm {

class Exports {
 public:
  Exports(Context& context, Links& links) : context_(context), links_(links) {}

  /// The import may take the place of its node's entry in the page's copy set.
  [[nodiscard]] bool may_join(const Page& page, Peer reader) const;
  /// Hands it to that process, and tells the reader. Its pages must be protected. False if it cannot.
  [[nodiscard]] bool begin(ProcessId writer, Peer reader, const msg::Import& import);
  /// These two return the runs of those that they have ended, which must then be protected.
  [[nodiscard]] std::vector<PageRun> end(Peer reader, std::uint64_t serial);
  [[nodiscard]] std::vector<PageRun> leave(ProcessId process);

  /// The process for which the page can be gated, if that would serve all threads that wait to store.
  [[nodiscard]] std::optional<ProcessId> gatekeeper(const Page& page) const;
  /// Takes the imports out of its copy set, if it would have a gatekeeper with only those.
  [[nodiscard]] std::vector<Reader> spare_imports(Page& page) const;
  [[nodiscard]] std::vector<PageRun> runs() const;

 private:
  struct Export {
    ProcessId process{};
    Peer reader;
    std::uint64_t serial = 0;
    Subject subject;
    PageRun run;
    std::size_t slot = 0;
  };

  [[nodiscard]] const Export* behind(const Reader& entry) const;
  [[nodiscard]] bool serves(const Page& page, ProcessId process) const;
  template <class Ends>
  std::vector<PageRun> end_if(Ends ends);

  Context& context_;
  Links& links_;
  std::vector<Export> exports_;
  std::uint64_t last_number_ = 0;
};

}  // namespace fdsm
