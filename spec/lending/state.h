// Each rank has a node of its own, and each page a shard. Outsiders are on a spare and on every rank's node.
// A shard's keepers and steward are one reliable register, and so is the lock's table: spec/page.pml checks
// their insides. A page's bytes are a set of writes, so a write that is missing under a later one is noticed.
#pragma once

#include <cstdint>

using u8 = std::uint8_t;
constexpr u8 steward = 7, outsider = 8, nobody = 9;
constexpr u8 everyone = (1 << RANKS) - 1;

struct Version {
  u8 serial, interval, bytes;
  explicit operator bool() const { return serial != 0; }
};
struct Debt {
  Version version;
  u8 excused, awaited;
};
struct Copy {
  enum : u8 { none, travelling, here } is;
  u8 bytes, lent, interval, heard;
};
/// What a node has of one page and its shard.
struct Holding {
  Debt debts[2];
  Copy copy;
  u8 writer;    ///< The attempt that it registered with.
  u8 released;  ///< It has left this generation.
  u8 borrowed;  ///< One more than the interval of the last unsaved version that came.
  u8 mapped;    ///< By an outsider, if a rule is removed.
  u8 used;      ///< For the checks: what the rank's next acknowledgement covers.
};
enum Phase : u8 { off, running, frozen, met, restoring, exited, done };
struct Node {
  u8 phase, attempt, interval, heard /* era.ended */, lost_stores;
  Holding of[PAGES];
};
struct Page {
  // The owner's side, or the grant's.
  u8 owner, travelling, grant_heard, bytes;
  u8 lent;    ///< The attempt whose debt `version` may still be.
  u8 opened;  ///< The attempt that made it dirty.
  Version version;
  // The keepers' side.
  Version shelf[3];
  u8 recalling, cold, lost_writer, heard, rewind_wanted;
  // For the checks. The protocol never reads these.
  u8 writes, truth, firm, of_attempt, cut, checkpointed, in_section, in_past_sections;
};
/// One firm read at a time: an outsider's call, a rank's call, or a sync's question about a borrowed page.
struct FirmRead {
  enum : u8 { idle, asked, waiting, answered } stage;
  u8 asker, page, bytes, heard;
  u8 at_least, candidates;  ///< For the checks: a bit for each value that the page has had meanwhile.
};
struct Lock {
  u8 holder, died;
};
enum JobState : u8 { live, finished, failed };
struct State {
  Node nodes[RANKS];
  Page pages[PAGES];
  FirmRead read;
  Lock lock;
  u8 job, attempt, checkpoint, lender;  // The job record.
  u8 arrived, paid, pending, restore_under_way;
  u8 writes, cuts, fails, benign, runs, locks;
};
