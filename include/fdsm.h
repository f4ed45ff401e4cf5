/* fdsm: one block of memory, shared by programs on many hosts.
 *
 * Calls return FDSM_OK or one of the codes below, unless the signature says otherwise. All are thread-safe,
 * and buffers may lie inside the block, even over the bytes that the call copies. A call on an unreachable
 * page waits; it never gives old bytes. */
#ifndef FDSM_H
#define FDSM_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#ifdef __cplusplus
typedef struct fdsm_handle fdsm_t; /* In C++, the name fdsm is the namespace's. */
#else
typedef struct fdsm fdsm_t;
#endif

#define FDSM_PAGE_SIZE 4096
#define FDSM_NAME_MAX 63
#define FDSM_DIMENSIONS_MAX 7

enum {
  FDSM_OK = 0,
  FDSM_INVALID = 1,     /* Bad argument, a lock that is not held, or a write that is not allowed. */
  FDSM_UNAVAILABLE = 2, /* Timed out or lost its node before the call left it. Not done, and never will be. */
  FDSM_UNKNOWN = 3, /* The same, but later. A write may take effect, in whole pages. A lock is not held. */
  FDSM_FENCED = 4,  /* This process lost unsaved stores or locks. The call did nothing. */
  FDSM_HOLDER_DIED = 5, /* You hold the lock, and its last holder died inside. */
  FDSM_NOT_FOUND = 6    /* No array has that name. */
};

/* Connects to this host's node. A NULL socket means $FDSM_SOCKET.
 * A process and the children that it forks while attached are a family. One that maps or locks has all its
 * handles on one node: an attach, map or lock that would break that is FDSM_INVALID. */
int fdsm_attach(const char* socket, fdsm_t** out);
/* Call it before fdsm_attach in a worker that was spawned, with the pid of its parent or an earlier forebear.
 * The worker joins the nearest family up to there, if that is attached to the same node and no other. */
void fdsm_serve_parent(int pid);
/* Saves the family's stores, unmaps the block and frees the handle. */
int fdsm_detach(fdsm_t* dsm);
/* The same for a destructor. It prints a failure that may have lost something, and the process then exits
 * with 1 in place of 0. */
void fdsm_drop(fdsm_t* dsm);
/* The block's size in bytes. A new block reads as zeros. */
uint64_t fdsm_size(const fdsm_t* dsm);
/* 0 .. ranks-1. A process outside a job is rank 0 of 1. */
int fdsm_rank(const fdsm_t* dsm);
int fdsm_ranks(const fdsm_t* dsm);
/* Limits how long each later call waits. 0, the default, waits for ever. */
int fdsm_set_timeout(fdsm_t* dsm, uint32_t ms);
/* Ends the calls that any thread is waiting in, as their timeouts would. Safe in a signal handler. */
int fdsm_interrupt(fdsm_t* dsm);
const char* fdsm_strerror(int code);
/* The cause of this thread's last failed call, in words. Valid until the thread's next call. */
const char* fdsm_last_error(void);

/* The block as memory, at the same address in every process. A child of fork has it mapped already. */
int fdsm_map(fdsm_t* dsm, void** base);
/* Returns once every earlier store of this process's family is saved. After fdsm_restore a job's ranks may
 * load each other's unsaved stores, and this waits for what the rank has loaded too. So do an unlock, a
 * write, an atomic, a checkpoint and a detach. */
int fdsm_sync(fdsm_t* dsm);
/* A hint that these bytes will be used soon. Does not wait. */
int fdsm_prefetch(fdsm_t* dsm, uint64_t offset, size_t bytes, int for_writing);

/* These need no mapping, and are linearizable a page at a time. A read gives only saved bytes, and a write
 * returns once it is saved. Atomics take 8-byte-aligned offsets and are applied once, whatever fails. */
int fdsm_read(fdsm_t* dsm, uint64_t offset, void* to, size_t bytes);
int fdsm_write(fdsm_t* dsm, uint64_t offset, const void* from, size_t bytes);
int fdsm_fetch_add(fdsm_t* dsm, uint64_t offset, uint64_t delta, uint64_t* before);
int fdsm_compare_swap(fdsm_t* dsm, uint64_t offset, uint64_t expected, uint64_t desired, uint64_t* before);
/* Sleeps until that word is at least `value`. Plain stores wake it too. In the view of a plain FDSM_INT64
 * array, the first is signed too. */
int fdsm_wait_at_least(fdsm_t* dsm, uint64_t offset, uint64_t value);
int fdsm_wait_at_least_signed(fdsm_t* dsm, uint64_t offset, int64_t value);

/* Fair locks, named by any id and held by a process. They take no room in the block. Unlock saves first. */
int fdsm_lock(fdsm_t* dsm, uint32_t id);
int fdsm_unlock(fdsm_t* dsm, uint32_t id);
/* Unlocks after a section that was left half done. The next holder gets FDSM_HOLDER_DIED. */
int fdsm_abandon(fdsm_t* dsm, uint32_t id);

/* Collective calls: every rank of the job makes the same ones in the same order, from one thread. Ranks that
 * differ in the call, or in its step, count, type, op or root, end the job. After a timeout, make the same
 * call again to finish it. */
/* Waits for all ranks. Saves nothing. */
int fdsm_barrier(fdsm_t* dsm);
/* Says that the job could go on from here, with no lock held. It is no barrier, and acknowledges nothing. At
 * the steps that fdsm chooses, by their cost, the failures so far and --max-lost, it is
 * fdsm_checkpoint_start, but refused in all ranks if in any, and mostly kept only in three hosts' memory. Ten
 * refusals with no checkpoint between end the process with status 1. */
int fdsm_step(fdsm_t* dsm, uint64_t step);
/* Sets `due` to 1 in every rank if fdsm_step with that step would take a checkpoint, and otherwise to 0. Call
 * it once a step, before fdsm_step or in its place. Steps stay due until a checkpoint is taken. A job
 * that asks takes only synced ones. */
int fdsm_checkpoint_due(fdsm_t* dsm, uint64_t step, int* due);
/* A barrier that saves all stores and keeps the block as it stands. It first flushes the process's output:
 * standard streams, FILEs, Fortran units, and NetCDF and HDF5 files. FDSM_INVALID if that fails, or with a
 * lock held. */
int fdsm_checkpoint(fdsm_t* dsm, uint64_t step);
/* The same, but returns before the checkpoint is saved, having first waited for the one before. Until it is
 * saved, a failure goes back to that one. Before fdsm_restore, outside a job or with --no-lending,
 * it is fdsm_checkpoint. */
int fdsm_checkpoint_start(fdsm_t* dsm, uint64_t step);
/* Returns once the last checkpoint that was started is saved. Any rank may call it alone. */
int fdsm_checkpoint_wait(fdsm_t* dsm);
/* Has each of the process's checkpoints begin with function(argument), for output that it cannot flush
 * itself. A result other than zero makes it FDSM_INVALID. NULL removes the functions with that argument. Not
 * collective. */
int fdsm_before_checkpoint(fdsm_t* dsm, int (*function)(void* argument), void* argument);
/* Puts the block back to the last checkpoint and frees all locks. With none yet, takes one as step 0. */
int fdsm_restore(fdsm_t* dsm, uint64_t* step);

/* State outside the block. These are not collective, and belong to the process that takes the checkpoints. */
/* Makes that memory a part of this rank's checkpoints, with a copy at the block's end. The saved value comes
 * back once: in fdsm_restore, or else in the name's first protection after that. Either is FDSM_INVALID if
 * the checkpoint has another size or rank count, and fdsm_restore is if a saved step has no value of its own
 * for the name. Call it again if the memory moves or is resized, and with NULL and 0 once it is no longer
 * needed. A protection that could mean two things makes the next step FDSM_INVALID. It maps the block. */
int fdsm_protect(fdsm_t* dsm, const char* name, void* pointer, size_t bytes);
/* The same, where `form` is any text for what the bytes mean, such as a type and a shape. It is FDSM_INVALID
 * to give the name another while it is protected, or to have a value of another put back. */
int fdsm_protect_as(fdsm_t* dsm, const char* name, void* pointer, size_t bytes, const char* form);
/* The same, for a variable that begins here. It keeps its own values, and the name's saved one is dropped. */
int fdsm_protect_new(fdsm_t* dsm, const char* name, void* pointer, size_t bytes, const char* form);
/* Says that the program has such a variable, and may protect it after the restore. Its saved value is then
 * not taken for that of a renamed one. */
int fdsm_protect_later(fdsm_t* dsm, const char* name);
/* Does nothing. Older bindings call it. */
int fdsm_note_code(fdsm_t* dsm, const char* module, const void* text, size_t bytes);
/* For a file that is only appended to. Each checkpoint syncs it. fdsm_restore cuts it back to its length at
 * the checkpoint, or this call does if it comes later. Every rank that writes to it must call this first.
 * What it held before the job first kept it is never cut. If it is rotated, the job stops. */
int fdsm_keep_file(fdsm_t* dsm, const char* path);
/* The same, for one that is written through a buffer which fdsm cannot see. flush(stream) returns zero for
 * success. It is called now, before each restore, and after the functions of fdsm_before_checkpoint.
 * For a file under a kept prefix, `path` may be null. */
int fdsm_keep_stream(fdsm_t* dsm, const char* path, int (*flush)(void* stream), void* stream);
/* For every path that begins with `prefix`, such as "logs/" or "model.log". Those files may also be renamed,
 * rewritten or removed. Each checkpoint copies what has changed, and fdsm_restore puts them all back. */
int fdsm_keep_files(fdsm_t* dsm, const char* prefix);
/* For bindings. That function of fdsm_before_checkpoint or fdsm_keep_stream may be called again for the same
 * checkpoint. It then neither calls fdsm nor waits for a thread that does. */
int fdsm_note_repeatable(fdsm_t* dsm, int (*function)(void* argument), void* argument);

enum { FDSM_SUM = 1, FDSM_MIN = 2, FDSM_MAX = 3 };
/* A barrier that also combines every rank's `count` elements of `type`, such as FDSM_FLOAT64, and leaves the
 * result in place in each. A sum has the same bits in every rank, and on every run with that many ranks. */
int fdsm_allreduce(fdsm_t* dsm, void* values, size_t count, int type, int op);
/* A barrier that also copies the root's bytes over every other rank's. */
int fdsm_broadcast(fdsm_t* dsm, void* data, size_t bytes, int root);

/* Named arrays: page-aligned pieces of the block, handed out from its start. Names outlive restores. */
enum {
  FDSM_INT8 = 1,
  FDSM_UINT8 = 2,
  FDSM_INT16 = 3,
  FDSM_UINT16 = 4,
  FDSM_INT32 = 5,
  FDSM_UINT32 = 6,
  FDSM_INT64 = 7,
  FDSM_UINT64 = 8,
  FDSM_FLOAT32 = 9,
  FDSM_FLOAT64 = 10,
  FDSM_COMPLEX64 = 11,
  FDSM_COMPLEX128 = 12
};

typedef struct fdsm_array {
  char name[FDSM_NAME_MAX + 1];
  int32_t type;
  int32_t dimensions;                  /* 0 for a single element. */
  uint64_t shape[FDSM_DIMENSIONS_MAX]; /* The last index varies fastest, as in C. */
  uint64_t offset;                     /* From the start of the block. */
  uint64_t bytes;
} fdsm_array_t;

/* Finds the array of that name, or makes it, without touching the block. Any number of processes may call at
 * once. FDSM_INVALID if it exists with another type or shape, or does not fit. Safe to repeat after a
 * timeout. */
int fdsm_array_create(fdsm_t* dsm, const char* name, int type, int dimensions, const uint64_t* shape,
                      fdsm_array_t* out);
int fdsm_array_find(fdsm_t* dsm, const char* name, fdsm_array_t* out);
/* The same, but FDSM_INVALID unless the array has that type and number of dimensions. */
int fdsm_array_expect(fdsm_t* dsm, const char* name, int type, int dimensions, fdsm_array_t* out);
/* Says that this handle's pointers and offsets into the array, or its tile, will not be used again. Until
 * then the process cannot have the array in another cut. Does nothing if the handle has none. Not collective.
 */
int fdsm_array_release(fdsm_t* dsm, const char* name);
/* Sets `count` to the number of arrays, and copies the first `capacity` of them, in the order of their
 * offsets. */
int fdsm_array_list(fdsm_t* dsm, fdsm_array_t* to, size_t capacity, size_t* count);
/* NumPy's name for an element type, such as "float64". NULL if there is no such type. */
const char* fdsm_type_name(int type);

/* Tiled arrays: named arrays that are cut into one tile for each rank, with halos around each tile. */
#define FDSM_TILED_NAME_MAX 52
enum { FDSM_SPLIT = -1 };
enum {
  FDSM_FORTRAN_ORDER = 1, /* The first index varies fastest. Other calls see the extents reversed. */
  FDSM_NO_CORNERS = 2     /* Refresh only the halos beside the tile's faces, from fewer neighbours. */
};

typedef struct fdsm_tiling {
  int32_t type;
  int32_t dimensions;
  uint64_t shape[FDSM_DIMENSIONS_MAX]; /* Of the whole array, without halos. */
  int32_t halo[FDSM_DIMENSIONS_MAX];   /* Cells on each side. */
  /* Tiles along each axis: a number, 0 for one, or FDSM_SPLIT to have it chosen. If all are 0, the two
   * slowest axes that have halos are FDSM_SPLIT, or else the slowest. */
  int32_t parts[FDSM_DIMENSIONS_MAX];
  int32_t periodic[FDSM_DIMENSIONS_MAX]; /* Otherwise the halos beyond the array are yours to fill. */
  int32_t flags;
} fdsm_tiling_t;

typedef struct fdsm_tile {
  void* data;                          /* The tile with its halos, from the first cell of those. */
  int64_t extent[FDSM_DIMENSIONS_MAX]; /* Of `data`: count + 2 * halo. */
  int64_t first[FDSM_DIMENSIONS_MAX];  /* In the whole array, of the cell at `halo` in `data`. */
  int64_t count[FDSM_DIMENSIONS_MAX];
  int32_t parts[FDSM_DIMENSIONS_MAX];
  uint64_t id;
} fdsm_tile_t;

/* Collective. Finds or makes the array, and gives this rank its tile, which lies in the block and so is part
 * of every checkpoint. An array that was plain, or cut in another way, is rearranged, once every rank has
 * released it. Call it after fdsm_restore. A timeout limits only the wait for the other ranks to call. */
int fdsm_tile_open(fdsm_t* dsm, const char* name, const fdsm_tiling_t* tiling, fdsm_tile_t* out);
/* Collective, but waits only for neighbours. Copies their cells into this tile's halos. */
int fdsm_tile_refresh(fdsm_t* dsm, const fdsm_tile_t* tile);
/* Copy a box of any named array, plain or tiled, as fdsm_read and fdsm_write would. The memory holds just the
 * box, in C order. FDSM_INVALID unless the array has that type and number of dimensions. */
int fdsm_array_get(fdsm_t* dsm, const char* name, int type, int dimensions, const int64_t* first,
                   const int64_t* count, void* to);
int fdsm_array_put(fdsm_t* dsm, const char* name, int type, int dimensions, const int64_t* first,
                   const int64_t* count, const void* from);

/* What this process's node has done since it started, by name, such as "saves". See docs/operating.md. */
int fdsm_counter(fdsm_t* dsm, const char* name, uint64_t* value);

#ifdef __cplusplus
}
#endif

#endif
