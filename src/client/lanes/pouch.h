// What a rank has at one moment for a rank of another machine, or for several. docs/wire-format.md describes
// the bytes.
#pragma once

#include "client/lanes/changes.h"

namespace fdsm {

struct Pouch {
  struct Addressee {
    std::uint64_t name = 0;    ///< Zero on the two ranks' own connection, as is `from`.
    std::uint64_t number = 0;  ///< Counts the pouches of their lane, from one.
    bool turns = false;        ///< The one before went the other way, by a trunk or not, and may come later.
  };
  struct Item {
    enum class Form : std::uint8_t {
      plain,      ///< A record, whose bytes are `change.words`.
      change,     ///< A record, whose bytes that makes.
      lost_base,  ///< The sender could not apply a change.
      porter,     ///< `change.words` is the address of the sender's porter.
    };
    Form form = Form::plain;
    LaneRecord record{};
    Change change{};
    std::size_t to = 0;  ///< An index of its addressee.
  };

  std::uint64_t from = 0;
  std::vector<Addressee> to;
  std::vector<Item> items;

  /// Items with equal bytes share them. Returns the last item's bytes, which are to follow the rest.
  [[nodiscard]] wire::Bytes encode(wire::Buffer& out) const;
  /// The items point into `bytes`.
  [[nodiscard]] bool decode(wire::Bytes bytes);
};

}  // namespace fdsm
