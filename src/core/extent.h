// Page versions that are packed, sent, logged and answered for as one. A lone page is an extent of one.
#pragma once

#include "core/packed.h"
#include "core/version_runs.h"

namespace fdsm {

/// Bytes that never change, and share their allocation with all copies and parts.
struct SharedSpan {
  std::shared_ptr<const std::byte> data;
  std::uint32_t size = 0;

  [[nodiscard]] static SharedSpan copy_of(std::span<const std::byte> bytes) {
    if (bytes.empty()) return {};
    std::shared_ptr<std::byte> slab = make_slab(bytes.size());
    std::copy(bytes.begin(), bytes.end(), slab.get());
    return {std::move(slab), static_cast<std::uint32_t>(bytes.size())};
  }
  [[nodiscard]] std::span<const std::byte> span() const { return {data.get(), size}; }
};

struct ExtentPage {
  PageId page{};
  Version version;
  std::uint64_t epoch = 0;
  std::uint16_t size = 0;  ///< Packed, and at most a page.
  Packing packing = Packing::plain;
};

struct ExtentReceipts {
  std::uint32_t index = 0;  ///< In `pages`.
  std::vector<Receipt> receipts;
};

struct Extent {
  static constexpr std::size_t most_pages = 256;

  /// Of one shard and generation. They mostly ascend, but may have gaps, and a page may come twice.
  std::vector<ExtentPage> pages;
  std::vector<ExtentReceipts> receipts;  ///< Of the few pages that have any, in order.
  SharedSpan bytes;                      ///< The packed pages, back to back.

  /// Calls `visit(page, packed_bytes, receipts)`.
  void for_each(auto visit) const {
    std::span<const std::byte> rest = bytes.span();
    auto listed = receipts.begin();
    for (std::uint32_t index = 0; index < pages.size(); ++index) {
      std::span<const Receipt> own;
      if (listed != receipts.end() && listed->index == index) own = (listed++)->receipts;
      visit(pages[index], rest.first(pages[index].size), own);
      rest = rest.subspan(pages[index].size);
    }
  }

  /// Calls `visit(run)` for its pages in order, with as many as follow each other and have one version.
  void for_each_run(auto visit) const {
    for (auto page = pages.begin(); page != pages.end();) {
      VersionRun run{page->page, 0, page->version};
      for (; page != pages.end() && raw(page->page) == run.end() && page->version == run.version; ++page)
        ++run.pages;
      visit(run);
    }
  }

  /// Whether for_each keeps within the bytes, and passes over nothing.
  [[nodiscard]] bool adds_up() const {
    std::size_t total = 0;
    for (const ExtentPage& page : pages) {
      if (page.size > page_size) return false;
      total += page.size;
    }
    std::size_t next = 0;
    for (const ExtentReceipts& listed : receipts) {
      if (listed.index < next) return false;
      next = std::size_t{listed.index} + 1;
    }
    return total == bytes.size && next <= pages.size() && pages.size() <= most_pages;
  }
};

}  // namespace fdsm
