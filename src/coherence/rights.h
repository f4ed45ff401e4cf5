// What one node may do with one page. Every change of that is a transition in rights.cpp, which stops the
// node if the page is in a state that has no such transition.
#pragma once

#include "core/types.h"

namespace fdsm {

enum class Role : std::uint8_t { none, reader, owner };

class Rights {
 public:
  /// What the protocol has given this node, in this generation.
  enum class Title : std::uint8_t {
    none,
    reader,
    owner,
    former_owner,  ///< Requests may still come here, so it must remember where the page went.
    former_owner_reading,
  };
  /// Where the bytes are, and what programs may do with them. From `readable` on, the Memory has them.
  enum class Mapping : std::uint8_t {
    unloaded,
    hidden,  ///< They are only stashed, in Page::bytes.
    readable,
    readable_and_stashed,
    writable,
    gated,  ///< Writable for one rank, while its importers are done. See Exports.
  };
  /// Whether the bytes may have stores that no version has. Only an owner's do.
  enum class Stores : std::uint8_t {
    clean,
    dirty,
    dirty_and_lent,  ///< They are those of an attempt that lends.
    stranded,        ///< Dirty, and out of programs' sight.
    stranded_and_lent,
  };
  /// Of the version that the bytes have, or had before those stores.
  enum class Durability : std::uint8_t {
    saved,
    debt,  ///< For all that this node knows.
  };

  [[nodiscard]] Role role() const {
    if (title_ == Title::owner) return Role::owner;
    return title_ == Title::reader || title_ == Title::former_owner_reading ? Role::reader : Role::none;
  }
  /// It is the owner, or has been.
  [[nodiscard]] bool was_owner() const { return title_ >= Title::owner; }

  [[nodiscard]] Access access() const {
    if (mapping_ >= Mapping::writable) return Access::write;
    return resident() ? Access::read : Access::none;
  }
  [[nodiscard]] bool loaded() const { return mapping_ != Mapping::unloaded; }
  [[nodiscard]] bool resident() const { return mapping_ >= Mapping::readable; }
  [[nodiscard]] bool stashed() const {
    return mapping_ == Mapping::hidden || mapping_ == Mapping::readable_and_stashed;
  }
  [[nodiscard]] bool gated() const { return mapping_ == Mapping::gated; }

  [[nodiscard]] bool dirty() const { return stores_ != Stores::clean; }
  /// Its place in the order of dirty pages, or zero.
  [[nodiscard]] std::uint64_t dirty_place() const { return dirty_place_; }
  [[nodiscard]] bool stranded() const { return stores_ >= Stores::stranded; }
  [[nodiscard]] bool unsaved() const { return durability_ == Durability::debt; }
  /// Three keepers have synced its bytes as they are.
  [[nodiscard]] bool saved() const { return !dirty() && !unsaved(); }
  /// Only the ranks of the attempt that lent it may load it.
  [[nodiscard]] bool lent() const { return has_lent_stores() || unsaved(); }

  void become_reader(bool of_a_debt);
  /// A node that is not the owner gives up its copy, whose bytes have gone.
  void stop_reading();
  void become_owner();
  /// The bytes have gone with the grant, and so has the duty to see their version saved.
  void become_former_owner();

  // These follow what Frames does with the bytes and asks of the Memory.
  void note_stashed();
  /// The Memory's bytes are the only ones again.
  void note_unstashed();
  /// The stashed bytes are installed.
  void note_shown();
  /// The Memory had kept the bytes aside.
  void note_taken_up();
  /// The page must be dirty already.
  void note_opened(bool gated, bool lending);
  void note_protected();
  void note_hidden();
  void note_unloaded();

  void note_dirty(std::uint64_t place);
  void note_stranded(bool stranded);
  void note_clean();
  void note_debt();
  void note_saved();

  /// The same in all but the place.
  [[nodiscard]] bool alike(const Rights& other) const {
    return title_ == other.title_ && mapping_ == other.mapping_ && stores_ == other.stores_ &&
           durability_ == other.durability_;
  }
  /// For a new record of pages that had that one, from so many pages after its first.
  void inherit(const Rights& record, std::uint64_t offset);

  /// What must hold between a page's steps. Within one, bytes and title may come or go in either order.
  void check(bool has_copy_set) const;

 private:
  [[nodiscard]] bool has_lent_stores() const {
    return stores_ == Stores::dirty_and_lent || stores_ == Stores::stranded_and_lent;
  }

  std::uint64_t dirty_place_ = 0;
  Title title_ = Title::none;
  Mapping mapping_ = Mapping::unloaded;
  Stores stores_ = Stores::clean;
  Durability durability_ = Durability::saved;
};

}  // namespace fdsm
