/* One page that its writer sends straight to a reader on another node (src/direct, coherence/imports and exports,
   paging/entrusted_pages). Either rank may stop between any two steps, and their other threads load and store
   whenever their page tables allow. No node waits for a rank.

   Bounds: IMPORTS, SENDS, WRITES. Each NO_... removes one rule.
   Left out: leases, saves, a second importer, and when anything is tried. */

#define NONE 0
#define READ 1
#define WRITE 2
#define HOLE 0
#define RESERVED 1
#define COPY 2
#define SPARE 3
#define ORDINARY 9
#define JUNK 99

byte truth;

/* The owner's node. */
byte frame, writer_map = READ, entry, export, lent;
bool gated, open, closing, node_opens, opening, opens_late;
/* The reader's node. */
byte there, copy_bytes, import, serials, sends;
bool reader_map, alias, mapping, maps_late, node_mapped;

mtype = {IMPORT, ENDED};
chan to_owner = [2 * IMPORTS] of {mtype, byte};
chan data = [SENDS] of {byte, byte};
chan done = [SENDS] of {byte};

inline punch() { there = HOLE; copy_bytes = 0; reader_map = false; alias = false; node_mapped = false }

inline end_import() {
  if
  :: atomic { import != 0 -> ended = import; import = 0 }
#ifndef NO_LATE_MAPPING
     maps_late = mapping;
#endif
     d_step { punch() }
     atomic { to_owner ! ENDED, ended; ended = 0 }
  :: else
  fi
}

inline discard() {
  d_step {
    if
    :: there == COPY && (node_mapped || maps_late) -> punch()
    :: there == COPY && !(node_mapped || maps_late) -> there = SPARE
    :: else
    fi
  }
}

inline protect() {
  d_step { closing = true; was_gated = gated; gated = false; open = false }
  if
#ifndef NO_LATE_OPENING
  :: atomic { was_gated && opening -> opens_late = true }
#ifdef NO_COPY_AFTER_HOLE
     kept = frame;
     d_step { writer_map = NONE; frame = kept; kept = 0 }
#else
     writer_map = NONE
#endif
#endif
  :: else
  fi;
  d_step { writer_map = (writer_map == WRITE -> READ : writer_map); closing = false; was_gated = false }
}

/* The nodes take turns, since what they do to each other is page.pml's matter. */
active proctype nodes() {
  byte serial, ended, kept;
  bool was_gated;
end:
  do
  :: atomic {
       import == 0 && there != COPY && !maps_late && serials < IMPORTS ->
       copy_bytes = (there == HOLE -> JUNK : copy_bytes); there = RESERVED;
       serials++; import = serials; to_owner ! IMPORT, import
     }
  :: import != 0 -> end_import()
  :: to_owner ? IMPORT, serial ->
     if
     :: entry == 0 -> protect(); d_step { export = serial; entry = serial }
     :: else
     fi;
     serial = 0
  :: to_owner ? ENDED, serial ->
     export = (export == serial -> 0 : export);
     protect();
     d_step { entry = (entry == serial -> 0 : entry); serial = 0 }
  /* A save, a checkpoint or a firm read. */
  :: gated || open -> protect(); assert(frame == truth)
  :: atomic { !gated && entry != 0 && entry == export && !opens_late -> gated = true }
#ifndef NO_NODE_OPENS
     node_opens = true;
#endif
     if
     :: lent != export -> writer_map = (writer_map == READ -> WRITE : writer_map)
     :: else
     fi;
     node_opens = false
  /* A store that faults. */
  :: !gated && !open && !opens_late ->
     if
     :: entry != 0 ->
#ifndef NO_END_AT_INVALIDATION
        end_import();
#endif
        discard()
     :: else
     fi;
     d_step { entry = 0; open = true; writer_map = WRITE }
  /* Loads that fault. */
  :: atomic { writer_map == NONE && !opens_late -> writer_map = READ }
  :: there != COPY ->
     protect();
     end_import();
     d_step { entry = ORDINARY; there = COPY; copy_bytes = frame }
  :: atomic { there == COPY && !node_mapped -> reader_map = true; node_mapped = true }
  od
}

active proctype writer() {
  byte serial, bytes;
  bool may;
end:
  do
  :: atomic { export != 0 && lent != export && sends < SENDS -> serial = export; sends++ }
     lent = serial;
     !node_opens;
#ifndef NO_SHUT_BEFORE_SEND
     writer_map = (writer_map == WRITE -> READ : writer_map);
#endif
     atomic { writer_map != NONE -> bytes = frame }
     atomic { data ! serial, bytes; serial = 0; bytes = 0 }
  :: done ? serial ->
     if
     :: serial == lent ->
        lent = 0;
        opening = true;
        may = gated;
        if
        :: may && export == serial -> writer_map = (writer_map == READ -> WRITE : writer_map)
        :: else
        fi;
        d_step { opening = false; opens_late = false; may = false }
     :: else
     fi;
     serial = 0
  od
}

active proctype reader() {
  byte serial, bytes, reached;
end:
  do
  :: data ? serial, bytes ->
#ifdef NO_SERIAL
     serial = (import != 0 -> import : serial);
#endif
#ifndef NO_REACH_FIRST
     d_step { alias = (reached == serial -> alias : there != HOLE); reached = serial }
#endif
     mapping = true;
     if
     :: import == serial ->
#ifdef NO_REACH_FIRST
        alias = there != HOLE;
#endif
        if
        :: atomic { alias -> copy_bytes = bytes }
           reader_map = reader_map || there != HOLE;
#ifndef NO_UNDO
           if
           :: import != serial -> reader_map = false
           :: else
           fi
#endif
        :: else
        fi
     :: else
     fi;
     d_step { mapping = false; maps_late = false; bytes = 0 }
#ifndef NO_UNMAP_BEFORE_DONE
     reader_map = false;
#endif
     atomic { done ! serial; serial = 0 }
  od
}

active proctype other_threads() {
end:
  do
  :: atomic { writer_map == WRITE && truth < WRITES -> assert(gated || open || closing); truth++; frame++ }
  :: atomic { (reader_map || there == COPY) && copy_bytes != truth -> assert(false) }
  od
}
