// Copies that move by groups. These travel on the numbered channel, and a subject is a group's first page.
#pragma once

#include "core/lane_address.h"
#include "core/messages/pages.h"
#include "core/page_group.h"

namespace fdsm::msg {

/// A read of several pages, which is never forwarded. One Push answers it.
struct Pull {
  Subject subject;
  PageGroup::Mask pages = 0;
  std::uint64_t tenancy = 0;  ///< The sender's number.
  std::uint64_t serial = 0;
  /// It waits for a beat of the pages' writer: the first at which the gate is open, if the receiver has that
  /// word, and otherwise the first with this name or a later one.
  std::uint64_t beat = 0;
  Gate gate;
  bool borrows = false;  ///< As in a Request.
  bool standing =
      true;  ///< Otherwise others may write the pages too, and the owner keeps guessing at its stores.
};

/// A program waits for that Pull, so it is due as soon as this gate is open.
struct Hasten {
  Subject subject;
  std::uint64_t serial = 0;
  Gate gate;
};

struct PushedPage {
  /// Bytes that were dirty have no version. Theirs has this generation, so that it matches none.
  static constexpr Generation while_dirty{UINT64_MAX};

  std::uint64_t epoch = 0;
  Version version;
  bool unsaved = false;
  SharedBytes bytes;
};

/// The receiver is in these pages' copy sets. It must ask for the rest one by one.
struct Push {
  Subject subject;
  std::uint64_t serial = 0;
  PageGroup::Mask pages = 0;
  std::vector<PushedPage> copies;
};

/// As Dropped, for several copies whose owner is about to write them again.
struct Done {
  Subject subject;
  PageGroup::Mask pages = 0;
  std::uint64_t serial = 0;
};

/// As a Pull of `count` pages of one shard, which stands until the sender ends it. Their writer is to send
/// them to the process at `reader` whenever that asks, and first as `beat` and `gate` say. Its subject is any
/// page.
struct Import {
  Subject subject;
  std::uint64_t count = 0;
  std::uint64_t tenancy = 0;
  std::uint64_t serial = 0;
  std::uint64_t beat = 0;
  Gate gate;
  LaneAddress reader;
  std::uint32_t life = 0;  ///< For how many beats the reader keeps them, if they wait for no word.
};

/// With no address it refuses that Import, or says that its writer has gone.
struct Exported {
  Subject subject;
  std::uint64_t serial = 0;
  LaneAddress writer;
};

/// No process of the sender has those pages.
struct ImportEnded {
  Subject subject;
  std::uint64_t count = 0;
  std::uint64_t serial = 0;
};

using Pulls = boost::mp11::mp_list<Pull, Hasten, Push, Done, Import, Exported, ImportEnded>;

}  // namespace fdsm::msg
