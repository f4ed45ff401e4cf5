// The system calls behind OwnPages.
#pragma once

#include "client/connection/node_link.h"
#include "client/lanes/alias.h"
#include "direct/own_pages.h"

namespace fdsm {

class OwnPageTable final : public OwnPages {
 public:
  /// `mapping` watches the block.
  OwnPageTable(NodeLink& link, const Userfault& mapping) : link_(link), mapping_(mapping) {}
  /// Before any other call. False if this process cannot make them.
  [[nodiscard]] bool open();

  [[nodiscard]] bool gated(PageId page) override { return link_.table().state(page) == PageState::gated; }
  [[nodiscard]] std::span<const std::byte> place_of(PageRun run) override;
  [[nodiscard]] std::span<const std::byte> held(PageRun run) override;
  [[nodiscard]] bool bridges(PageRun gap) override;
  [[nodiscard]] bool protect(PageRun run) override { return mapping_.protect(run) == 0; }
  void unprotect(PageRun run) override { std::ignore = mapping_.unprotect(run); }
  void hold_signals(bool held) override;
  [[nodiscard]] bool reach(PageRun run) override { return alias_.reach(run); }
  [[nodiscard]] std::size_t fill(std::span<const Filling> fillings) override;
  void map(PageRun run) override { std::ignore = mapping_.map_all(run, Access::read); }
  [[nodiscard]] bool unmap(std::span<const PageRun> runs) override { return unmapper_.unmap(runs); }
  [[nodiscard]] std::optional<std::uint64_t> word(PageId page, std::size_t offset) override {
    return link_.word_in_file(page, offset);
  }

 private:
  NodeLink& link_;
  const Userfault& mapping_;
  Unmapper unmapper_{block_address};
  Alias alias_;
  std::uint64_t signals_ = 0;
};

}  // namespace fdsm
