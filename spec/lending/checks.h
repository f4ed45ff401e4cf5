// The contract, as what programs may see.
#pragma once

#include <algorithm>
#include <utility>

#include "options.h"
#include "state.h"

inline const char* violation = nullptr;

inline void require(bool holds, const char* what) {
  if (!holds && violation == nullptr) violation = what;
}
inline bool has(u8 all, u8 some) { return (some & ~all) == 0; }
inline void raise(u8& value, u8 to) { value = std::max(value, to); }

inline void set_truth(State& s, int p, u8 bytes) {
  s.pages[p].truth = bytes;
  if (s.read.stage != FirmRead::idle && s.read.page == p) s.read.candidates |= u8(1 << bytes);
}

inline u8 next_write(State& s, int p) {
  ++s.writes;
  const u8 write = u8(1 << s.pages[p].writes++);
  set_truth(s, p, s.pages[p].truth | write);
  return write;
}

/// From now on only a restore may take these bytes back.
inline void make_final(Page& page, u8 bytes, const char* what) {
  if (!HISTORY) require(has(page.shelf[0].bytes, bytes), what);
  page.firm |= bytes;
}

inline void observe(Page& page, u8 bytes) {
  require(has(bytes, page.firm), "a read gives older bytes than were acknowledged or read");
  require(bytes == page.truth, "a read is not linearizable");
}

inline void outsider_sees(Page& page, u8 bytes) {
  observe(page, bytes);
  make_final(page, bytes, "an outsider sees bytes that are not saved");
}

inline void rank_sees(Page& page, u8 bytes) {
  require(has(bytes, page.of_attempt), "a rank sees a page without what its attempt has stored or seen");
  observe(page, bytes);
  page.of_attempt |= bytes;
}

inline void check_section(const State& s, int reader, int p, u8 bytes) {
  require(s.lock.holder != reader || has(bytes, s.pages[p].in_past_sections),
          "a holder misses a store of an earlier section, and has not been told of a death");
}

inline void rank_loads(State& s, int n, int p, u8 bytes) {
  rank_sees(s.pages[p], bytes);
  check_section(s, n, p, bytes);
  if (ACK_LOADS) s.nodes[n].of[p].used |= bytes;
}

inline void acknowledge(State& s, int n) {
  for (int p = 0; p < PAGES; ++p) {
    make_final(s.pages[p], std::exchange(s.nodes[n].of[p].used, 0),
               "an acknowledgement covers bytes that are not saved");
  }
}
