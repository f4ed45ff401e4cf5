// Receives by each of MPI's calls twice, into ordinary memory and into the block, and compares the two. The
// counts and datatypes are drawn from the seed that it is given.
#include <fdsm.h>
#include <mpi.h>
#ifdef OPEN_MPI
#include <mpi-ext.h>
#endif
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum {
  ranks = 3,
  cells = 1 << 18,
  most = cells / 16,
  forms = MPI_VERSION * 10 + MPI_SUBVERSION >= 41 ? 12 : 9,
  calls = 56
};

static int rank;
static int* block;
static int sent[cells];
static int plain[cells];
static int exposed[cells];
static long copies_by_kernel;
static MPI_Comm topologies[3];
static MPI_Win window;
static MPI_File file;

#define CHECK(holds) ((holds) ? (void)0 : fail(#holds))
static void fail(const char* what) {
  printf("rank %d failed: %s\n", rank, what);
  (void)fflush(stdout);
  _exit(1);
}

// This stands for a device: MPI has the kernel store a long message straight to the buffer that it was given.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
ssize_t process_vm_readv(pid_t process, const struct iovec* own, unsigned long own_count,
                         const struct iovec* theirs, unsigned long their_count, unsigned long flags) {
  CHECK(block == NULL || (uintptr_t)own->iov_base - (uintptr_t)block >= sizeof plain);
  ++copies_by_kernel;
  return syscall(SYS_process_vm_readv, process, own, own_count, theirs, their_count, flags);
}

// So does this, for a file.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
ssize_t pread(int descriptor, void* to, size_t bytes, off_t place) {
  CHECK(block == NULL || (uintptr_t)to - (uintptr_t)block >= sizeof plain);
  return syscall(SYS_pread64, descriptor, to, bytes, place);
}

static uint64_t seed;
static int draw(int bound) {
  seed = seed * 6364136223846793005U + 1442695040888963407U;
  return (int)((seed >> 33) % (unsigned)bound);
}

// The request is the second of two.
static void complete(MPI_Request* request, int form) {
  MPI_Request both[2] = {MPI_REQUEST_NULL, *request};
  MPI_Status statuses[2];
  int done = 0;
  int indices[2];
  while (!done) {
    done = 1;
    if (form == 0) MPI_Wait(both + 1, MPI_STATUS_IGNORE);
    if (form == 1) MPI_Test(both + 1, &done, statuses);
    if (form == 2) MPI_Waitall(2, both, MPI_STATUSES_IGNORE);
    if (form == 3) MPI_Testall(2, both, &done, statuses);
    if (form == 4) MPI_Waitany(2, both, indices, MPI_STATUS_IGNORE);
    if (form == 5) MPI_Testany(2, both, indices, &done, statuses);
    if (form == 6) MPI_Waitsome(2, both, &done, indices, statuses);
    if (form == 7) MPI_Testsome(2, both, &done, indices, MPI_STATUSES_IGNORE);
    if (form == 8) MPI_Request_get_status(both[1], &done, MPI_STATUS_IGNORE);
#if MPI_VERSION * 10 + MPI_SUBVERSION >= 41
    if (form == 9) MPI_Request_get_status_all(2, both, &done, MPI_STATUSES_IGNORE);
    if (form == 10) MPI_Request_get_status_any(2, both, indices, &done, statuses);
    if (form == 11) MPI_Request_get_status_some(2, both, &done, indices, statuses);
#endif
  }
  *request = both[1];
}

struct trial {
  int call, form, count, length, root;
  int waits, persists, is_wide, in_place, has_gaps, way;
};

// An element has two cells, and with gaps a third between them.
static MPI_Datatype element(int has_gaps) {
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 1, 1 + has_gaps, MPI_INT, &type);
  MPI_Type_commit(&type);
  return type;
}

// NOLINTBEGIN(clang-analyzer-optin.mpi.MPI-Checker): it cannot follow a request into another function.
static void receive_message(struct trial trial, int* to, MPI_Datatype* type, MPI_Request* request) {
  MPI_Comm all = MPI_COMM_WORLD;
  const int next = (rank + 1) % ranks;
  const int last = (rank + ranks - 1) % ranks;
  MPI_Request sending = MPI_REQUEST_NULL;
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Status* const none = MPI_STATUS_IGNORE;
  if (trial.call < 7) MPI_Isend(sent, trial.length, MPI_INT, next, 0, all, &sending);
  if (trial.call == 0) MPI_Recv(to, trial.count, *type, last, 0, all, none);
  if (trial.call == 1) MPI_Irecv(to, trial.count, *type, last, 0, all, request);
  if (trial.call == 2 || trial.call == 3) MPI_Mprobe(last, 0, all, &message, none);
  if (trial.call == 2) MPI_Mrecv(to, trial.count, *type, &message, none);
  if (trial.call == 3) MPI_Imrecv(to, trial.count, *type, &message, request);
  if (trial.call == 4) {
    MPI_Recv_init(to, trial.count, *type, last, 0, all, request);
    MPI_Start(request);
    complete(request, trial.form < 8 ? trial.form : 0);
    MPI_Wait(&sending, none);
    sent[0] += to[0];
    MPI_Isend(sent, trial.length, MPI_INT, next, 0, all, &sending);
    MPI_Start(request);
  }
  if (trial.call == 5) {
    MPI_Aint address = 0;
    MPI_Datatype placed = MPI_DATATYPE_NULL;
    MPI_Get_address(to, &address);
    MPI_Type_create_hindexed(1, &trial.count, &address, *type, &placed);
    MPI_Type_commit(&placed);
    MPI_Irecv(MPI_BOTTOM, 1, placed, last, 0, all, request);
    MPI_Type_free(&placed);
  }
  if (trial.call == 6) {
    MPI_Irecv(to, trial.count, *type, last, 1, all, request);
    MPI_Cancel(request);
    MPI_Recv(to + cells / 2, trial.count, *type, last, 0, all, none);
    MPI_Recv(to, trial.count, *type, MPI_PROC_NULL, 0, all, none);
  }
  if (trial.call == 7)
    MPI_Sendrecv(sent, trial.length, MPI_INT, next, 0, to, trial.count, *type, last, 0, all, none);
  if (trial.call == 8) MPI_Sendrecv_replace(to, trial.count, *type, next, 0, last, 0, all, none);
  MPI_Wait(&sending, none);
}

#ifdef OMPI_HAVE_MPI_EXT_PCOLLREQ
#define PERSISTENT(call, ...) MPIX_##call##_init(__VA_ARGS__)
#elif MPI_VERSION >= 4
#define PERSISTENT(call, ...) MPI_##call##_init(__VA_ARGS__)
#else
#define PERSISTENT(call, ...) MPI_Abort(MPI_COMM_WORLD, 1)
#define LACKS_PERSISTENT
#endif
#if MPI_VERSION < 4
#define COUNTED(call, ...) MPI_##call(__VA_ARGS__)
#else
#define COUNTED(call, ...) (trial.is_wide ? MPI_##call##_c(__VA_ARGS__) : MPI_##call(__VA_ARGS__))
#endif
#define AMONG(group, call, nonblocking, ...)                                     \
  (trial.persists ? PERSISTENT(call, __VA_ARGS__, group, MPI_INFO_NULL, request) \
   : trial.waits  ? MPI_##call(__VA_ARGS__, group)                               \
                  : MPI_##nonblocking(__VA_ARGS__, group, request))
#define EITHER(...) AMONG(MPI_COMM_WORLD, __VA_ARGS__)

static void reduce(struct trial trial, int* to, MPI_Request* request) {
  static int shares[ranks];
  for (int index = 0; index < ranks; ++index) shares[index] = trial.count + index;
  const void* const from = trial.in_place ? MPI_IN_PLACE : sent;
  const int count = trial.count;
  if (trial.call == 9)
    EITHER(Reduce, Ireduce, rank == trial.root ? from : sent, to, count, MPI_INT, MPI_SUM, trial.root);
  if (trial.call == 10) EITHER(Allreduce, Iallreduce, from, to, count, MPI_INT, MPI_SUM);
  if (trial.call == 11) EITHER(Scan, Iscan, from, to, count, MPI_INT, MPI_SUM);
  if (trial.call == 12) EITHER(Exscan, Iexscan, from, to, count, MPI_INT, MPI_SUM);
  if (trial.call == 13)
    EITHER(Reduce_scatter_block, Ireduce_scatter_block, from, to, count, MPI_INT, MPI_SUM);
  if (trial.call == 14) EITHER(Reduce_scatter, Ireduce_scatter, from, to, shares, MPI_INT, MPI_SUM);
}

static void move(struct trial trial, int* to, MPI_Datatype type, MPI_Request* request) {
  static int counts[ranks];
  static int places[ranks];
  static int bytes[ranks];
  static MPI_Datatype types[ranks];
  const int count = trial.count;
  const int root = trial.root;
  for (int index = 0; index < ranks; ++index) {
    counts[index] = count;
    places[index] = (ranks - index) * (count + 1);
    bytes[index] = places[index] * 3 * (int)sizeof(int);
    types[index] = type;
  }
  const void* const from = trial.in_place ? MPI_IN_PLACE : sent;
  const void* const to_root = rank == root ? from : sent;
  if (trial.call == 15) EITHER(Bcast, Ibcast, to, count, type, root);
  if (trial.call == 16) EITHER(Gather, Igather, to_root, count, type, to, count, type, root);
  if (trial.call == 17) EITHER(Gatherv, Igatherv, to_root, count, type, to, counts, places, type, root);
  if (trial.call == 18) EITHER(Scatter, Iscatter, sent, count, type, to, count, type, root);
  if (trial.call == 19) EITHER(Scatterv, Iscatterv, sent, counts, places, type, to, count, type, root);
  if (trial.call == 20) EITHER(Allgather, Iallgather, from, count, type, to, count, type);
  if (trial.call == 21) EITHER(Allgatherv, Iallgatherv, from, count, type, to, counts, places, type);
  if (trial.call == 22) EITHER(Alltoall, Ialltoall, from, count, type, to, count, type);
  if (trial.call == 23) EITHER(Alltoallv, Ialltoallv, from, counts, places, type, to, counts, places, type);
  if (trial.call == 24) EITHER(Alltoallw, Ialltoallw, sent, counts, bytes, types, to, counts, bytes, types);
}

static void hear_neighbours(struct trial trial, int* to, MPI_Datatype type, MPI_Request* request) {
  static int counts[2];
  static int places[2];
  static MPI_Aint bytes[2];
  static MPI_Datatype types[2];
  const int count = trial.count;
  for (int index = 0; index < 2; ++index) {
    counts[index] = count;
    places[index] = (2 - index) * (count + 1);
    bytes[index] = (MPI_Aint)places[index] * 3 * (int)sizeof(int);
    types[index] = type;
  }
  MPI_Comm near = topologies[trial.way % 3];
  if (trial.call == 25)
    AMONG(near, Neighbor_allgather, Ineighbor_allgather, sent, count, type, to, count, type);
  if (trial.call == 26)
    AMONG(near, Neighbor_allgatherv, Ineighbor_allgatherv, sent, count, type, to, counts, places, type);
  if (trial.call == 27)
    AMONG(near, Neighbor_alltoall, Ineighbor_alltoall, sent, count, type, to, count, type);
  if (trial.call == 28)
    AMONG(near, Neighbor_alltoallv, Ineighbor_alltoallv, sent, counts, places, type, to, counts, places,
          type);
  if (trial.call == 29)
    AMONG(near, Neighbor_alltoallw, Ineighbor_alltoallw, sent, counts, bytes, types, to, counts, bytes,
          types);
}

// The result is read again just after the call that completes it.
static void fetch(struct trial trial, int* to, MPI_Datatype type, MPI_Request* request) {
  const int next = (rank + 1) % ranks;
  const int count = trial.count;
  const int way = trial.call >= 34 ? 2 + trial.way % 6 : trial.way;
  MPI_Group all = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &all);
  MPI_Barrier(MPI_COMM_WORLD);
  if (way == 0) MPI_Win_fence(0, window);
  if (way == 1) MPI_Win_post(all, 0, window), MPI_Win_start(all, 0, window);
  if (way == 2) MPI_Win_lock(MPI_LOCK_SHARED, next, 0, window);
  if (way > 2) MPI_Win_lock_all(0, window);
  if (trial.call == 30) COUNTED(Get, to, count, type, next, 1, count, type, window);
  if (trial.call == 31)
    COUNTED(Get_accumulate, sent, count, type, to, count, type, next, 1, count, type, MPI_NO_OP, window);
  if (trial.call == 32) MPI_Fetch_and_op(sent, to, MPI_INT, next, count, MPI_NO_OP, window);
  if (trial.call == 33) MPI_Compare_and_swap(sent, &(int){-1}, to, MPI_INT, next, count, window);
  if (trial.call == 34) COUNTED(Rget, to, count, type, next, 1, count, type, window, request);
  if (trial.call == 35)
    COUNTED(Rget_accumulate, sent, count, type, to, count, type, next, 1, count, type, MPI_NO_OP, window,
            request);
  if (trial.call >= 34 && trial.waits) MPI_Wait(request, MPI_STATUS_IGNORE), to[cells - 2] = to[0];
  if (way == 0) MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
  if (way == 1) MPI_Win_complete(window), MPI_Win_wait(window);
  if (way == 2) MPI_Win_unlock(next, window);
  if (way == 3) MPI_Win_unlock_all(window);
  if (way == 4) MPI_Win_flush(next, window);
  if (way == 5) MPI_Win_flush_all(window);
  if (way == 6) MPI_Win_flush_local(next, window);
  if (way == 7) MPI_Win_flush_local_all(window);
  to[cells - 1] = to[0];
  if (way > 3) MPI_Win_unlock_all(window);
  MPI_Group_free(&all);
}

// The first form may meet the file's end.
static void read_file(struct trial trial, int* to, MPI_Datatype type, MPI_Request* request) {
  const int count = trial.count;
  const MPI_Offset place =
      trial.call == 36 && !trial.has_gaps ? (MPI_Offset)sizeof exposed - 4L * trial.length : 4L * rank;
  const int reads_shared = rank == trial.root;
  MPI_Status* const none = MPI_STATUS_IGNORE;
  MPI_File_seek(file, place, MPI_SEEK_SET);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_seek_shared(file, 8, MPI_SEEK_SET);
  if (trial.call == 36) COUNTED(File_read, file, to, count, type, none);
  if (trial.call == 37) COUNTED(File_read_all, file, to, count, type, none);
  if (trial.call == 38 && reads_shared) COUNTED(File_read_shared, file, to, count, type, none);
  if (trial.call == 39) COUNTED(File_read_ordered, file, to, count, type, none);
  if (trial.call == 40) COUNTED(File_read_at, file, place, to, count, type, none);
  if (trial.call == 41) COUNTED(File_read_at_all, file, place, to, count, type, none);
  if (trial.call == 42)
    COUNTED(File_read_all_begin, file, to, count, type), MPI_File_read_all_end(file, to, none);
  if (trial.call == 43)
    COUNTED(File_read_ordered_begin, file, to, count, type), MPI_File_read_ordered_end(file, to, none);
  if (trial.call == 44)
    COUNTED(File_read_at_all_begin, file, place, to, count, type), MPI_File_read_at_all_end(file, to, none);
  if (trial.call == 45) COUNTED(File_iread, file, to, count, type, request);
  if (trial.call == 46) COUNTED(File_iread_all, file, to, count, type, request);
  if (trial.call == 47 && reads_shared) COUNTED(File_iread_shared, file, to, count, type, request);
  if (trial.call == 48) COUNTED(File_iread_at, file, place, to, count, type, request);
  if (trial.call == 49) COUNTED(File_iread_at_all, file, place, to, count, type, request);
}

#if MPI_VERSION >= 4
static void use_new_calls(struct trial trial, int* to, MPI_Datatype type, MPI_Request* request) {
  MPI_Comm all = MPI_COMM_WORLD;
  const int next = (rank + 1) % ranks;
  const int last = (rank + ranks - 1) % ranks;
  const int count = trial.count;
  const MPI_Count counts[ranks] = {count, count, count};
  const MPI_Aint places[ranks] = {2L * count + 1, count, 0};
  if (trial.call == 50)
    COUNTED(Isendrecv, sent, trial.length, MPI_INT, next, 0, to, 2 * count, MPI_INT, last, 0, all, request);
  if (trial.call == 51) COUNTED(Isendrecv_replace, to, count, MPI_INT, next, 0, last, 0, all, request);
  if (trial.call == 52)
    MPI_Sendrecv_c(sent, trial.length, MPI_INT, next, 0, to, count, type, last, 0, all, MPI_STATUS_IGNORE);
  if (trial.call == 53)
    MPI_Allgatherv_c(trial.in_place ? MPI_IN_PLACE : sent, count, type, to, counts, places, type, all);
  if (trial.call == 54)
    MPI_Reduce_scatter_c(trial.in_place ? MPI_IN_PLACE : sent, to, counts, MPI_INT, MPI_SUM, all);
  if (trial.call != 55) return;
  MPI_Request sending = MPI_REQUEST_NULL;
  MPI_Psend_init(sent, 2, count, MPI_INT, next, 0, all, MPI_INFO_NULL, &sending);
  MPI_Precv_init(to, 2, count, MPI_INT, last, 0, all, MPI_INFO_NULL, request);
  MPI_Start(request), MPI_Start(&sending), MPI_Pready_range(0, 1, sending);
  for (int arrived = 0; !arrived;) MPI_Parrived(*request, 0, &arrived);
  ++to[0];
  MPI_Wait(&sending, MPI_STATUS_IGNORE), MPI_Request_free(&sending);
}
#endif

// A line, whose ends lack a neighbour, and two kinds of ring.
static void prepare(const char* socket) {
  const int others[2] = {(rank + 1) % ranks, (rank + 2) % ranks};
  MPI_Comm all = MPI_COMM_WORLD;
  MPI_Cart_create(all, 1, (int[]){ranks}, (int[]){0}, 0, topologies);
  MPI_Graph_create(all, ranks, (int[]){2, 4, 6}, (int[]){1, 2, 0, 2, 0, 1}, 0, topologies + 1);
  MPI_Dist_graph_create_adjacent(all, 1, others, (int[]){1}, 1, others + 1, (int[]){1}, MPI_INFO_NULL, 0,
                                 topologies + 2);
  for (int cell = 0; cell < cells; ++cell) exposed[cell] = 7 * cell + rank;
  MPI_Win_create(exposed, sizeof exposed, sizeof(int), MPI_INFO_NULL, all, &window);
  char name[4096];
  (void)snprintf(name, sizeof name, "%s.cells", socket);
  CHECK(!MPI_File_open(all, name, MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &file));
  MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
  if (rank == 0) MPI_File_write_at(file, 0, exposed, cells, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_sync(file), MPI_Barrier(all), MPI_File_sync(file);
}

static void receive(struct trial trial, int* to) {
  for (int cell = 0; cell < cells; ++cell) {
    sent[cell] = cell * ranks + rank;
    to[cell] = -cell - rank * cells;
  }
  // The library treats predefined elements of eight bytes in a way of their own.
  const int is_predefined = !trial.has_gaps && trial.call >= 15 && trial.call < 30 && trial.way < 4;
  MPI_Datatype type = is_predefined ? MPI_INT64_T : element(trial.has_gaps);
  MPI_Request request = MPI_REQUEST_NULL;
  if (trial.call < 9) receive_message(trial, to, &type, &request);
  reduce(trial, to, &request);
  move(trial, to, type, &request);
  hear_neighbours(trial, to, type, &request);
  if (trial.call >= 30 && trial.call < 36) fetch(trial, to, type, &request);
  if (trial.call >= 36 && trial.call < 50) read_file(trial, to, type, &request);
#if MPI_VERSION >= 4
  use_new_calls(trial, to, type, &request);
#endif
  if (trial.persists && trial.call >= 9 && trial.call < 30) {
    // It reads the buffer anew each time.
    MPI_Start(&request), complete(&request, trial.form < 8 ? trial.form : 0);
    for (int cell = 0; cell < cells; ++cell) to[cell] = cell % 1000 + rank;
    MPI_Startall(1, &request);
  }
  if (trial.call < 9) MPI_Type_free(&type);
  if (request != MPI_REQUEST_NULL) complete(&request, trial.form);
  // Once a receive is known to be complete, its buffer is the program's.
  to[0] ^= 1;
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  if (trial.call >= 9 && !is_predefined) MPI_Type_free(&type);
}

// The gaps of the datatype, and what the message leaves unfilled, are stored to while it is under way.
static void leave_the_rest_alone(void) {
  MPI_Datatype type = element(1);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(block, 2, type, rank, 0, MPI_COMM_WORLD, &request);
  block[1] = block[3] = 7;
  MPI_Send((int[]){5, 6}, 2, MPI_INT, rank, 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(block[0] == 5 && block[1] == 7 && block[2] == 6 && block[3] == 7);
  MPI_Type_free(&type);
}

// In place, the root's own part is no output, so another rank may store to it while the root waits.
static void leave_the_roots_part_alone(int listed) {
  const int root = 1;
  int* const roots = block + (ptrdiff_t)(root - rank) * cells;
  const void* const from = rank == root ? MPI_IN_PLACE : &rank;
  const int counts[ranks] = {1, 1, 1};
  const int places[ranks] = {0, 1, 2};
  MPI_Comm all = MPI_COMM_WORLD;
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == root) block[0] = block[1] = block[2] = -1;
  // The others come late, so that the root's call is still under way.
  if (rank != root) MPI_Recv(NULL, 0, MPI_INT, root, 0, all, MPI_STATUS_IGNORE);
  if (rank == 0) roots[root] = 7;
  if (listed) MPI_Igatherv(from, 1, MPI_INT, block, counts, places, MPI_INT, root, all, &request);
  if (!listed) MPI_Igather(from, 1, MPI_INT, block, 1, MPI_INT, root, all, &request);
  for (int other = 0; rank == root && other < ranks; other += 2) MPI_Send(NULL, 0, MPI_INT, other, 0, all);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(rank != root || (block[0] == 0 && block[1] == 7 && block[2] == 2));
}

// MPI asks for equal counts, but takes a larger one too.
static void leave_what_a_scatter_does_not_fill(void) {
  const int counts[ranks] = {2, 1, 1};
  const int places[ranks] = {0, 2, 3};
  const int all[] = {1, 2, 3, 4};
  block[0] = block[1] = 99;
  MPI_Scatterv(all, counts, places, MPI_INT, block, 2, MPI_INT, 0, MPI_COMM_WORLD);
  CHECK(block[0] == all[places[rank]] && block[1] == (rank == 0 ? 2 : 99));
}

// The root stores to the buffer of rank 1, which is receiving there, and then sends what that held before.
static void receive_after_a_store(MPI_Datatype type, int last) {
  int* const to = block + (ptrdiff_t)(1 - rank) * cells;
  const int message[4] = {1, 2, 3, last};
  MPI_Request request = MPI_REQUEST_NULL;
  int bytes = 0;
  MPI_Type_size(type, &bytes);
  if (rank == 1) memcpy(to, (int[]){1, 2, 3, 4}, sizeof message);
  if (rank != 0) MPI_Ibcast(block, (int)sizeof message / bytes, type, 0, MPI_COMM_WORLD, &request);
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    memset(to, -1, sizeof message);
    MPI_Ibcast((void*)message, (int)sizeof message / bytes, type, 0, MPI_COMM_WORLD, &request);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(rank == 0 || memcmp(block, message, sizeof message) == 0);
}

// The cell that a scatter does not fill is stored to while that is under way.
static void leave_a_store_beyond_a_scatter(void) {
  double* const to = (double*)block;
  const int counts[ranks] = {1, 1, 1};
  const int places[ranks] = {0, 1, 2};
  const double all[ranks] = {1, 2, 3};
  MPI_Request request = MPI_REQUEST_NULL;
  to[0] = to[1] = 0;
  MPI_Iscatterv(all, counts, places, MPI_DOUBLE, to, 1 + (rank != 0), MPI_DOUBLE, 0, MPI_COMM_WORLD,
                &request);
  to[1] = 7;
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(to[0] == all[rank] && to[1] == 7);
}

// One part lies below the block and one above, as static and mapped memory do in a program without PIE.
static void receive_around_the_block(void) {
  int local = 0;
  int* const low = mmap((void*)0x10000000, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  MPI_Aint places[2];
  MPI_Datatype types[3];
  MPI_Get_address(low, places);
  MPI_Get_address(&local, places + 1);
  CHECK(places[0] < (MPI_Aint)block && (MPI_Aint)block < places[1]);
  MPI_Type_create_struct(2, (int[]){1, 1}, places, (MPI_Datatype[]){MPI_INT, MPI_INT}, types);
  MPI_Type_create_hindexed_block(2, 1, places, MPI_INT, types + 1);
  MPI_Type_dup(types[0], types + 2);
  for (int index = 0; index < 3; ++index) {
    MPI_Type_commit(types + index);
    *low = rank + index, local = rank + 7;
    MPI_Bcast(MPI_BOTTOM, 1, types[index], 0, MPI_COMM_WORLD);
    CHECK(*low == index && local == 7);
    MPI_Type_free(types + index);
  }
}

static long most_kilobytes(void) {
  struct rusage use;
  return getrusage(RUSAGE_SELF, &use), use.ru_maxrss;
}

enum { gets = 50000 };

// Returns by how many kilobytes that has raised the process's peak.
static long get_cells_one_by_one(int* to) {
  const long before = most_kilobytes();
  MPI_Win_fence(0, window);
  for (int cell = 0; rank == 0 && cell < gets; ++cell)
    MPI_Get(to + cell, 1, MPI_INT, 1, 2L * cell, 1, MPI_INT, window);
  MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
  for (int cell = 0; rank == 0 && cell < gets; ++cell) CHECK(to[cell] == 14 * cell + 1);
  return most_kilobytes() - before;
}

static void receive_on_the_stack_too(void) {
  int local = 0;
  MPI_Aint places[2];
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Get_address(&local, places);
  MPI_Get_address(block, places + 1);
  MPI_Type_create_hindexed_block(2, 1, places, MPI_INT, &type);
  MPI_Type_commit(&type);
  MPI_Sendrecv((int[]){5, 6}, 2, MPI_INT, 0, 0, MPI_BOTTOM, 1, type, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
  CHECK(local == 5 && block[0] == 6);
}

static void free_a_receive(void) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(block, 1, MPI_INT, rank, 0, MPI_COMM_WORLD, &request);
  MPI_Request_free(&request);
}
// NOLINTEND(clang-analyzer-optin.mpi.MPI-Checker)

// Its arguments are a node's socket, and the seed, "frees", "mixes", "races" or "exposes".
int main(int count, char** words) {
  fdsm_t* dsm = NULL;
  void* base = NULL;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  CHECK(count == 3 && fdsm_attach(words[1], &dsm) == FDSM_OK && fdsm_map(dsm, &base) == FDSM_OK);
  block = (int*)base + (ptrdiff_t)rank * cells;
  if (strcmp(words[2], "frees") == 0) free_a_receive();
  if (strcmp(words[2], "mixes") == 0) receive_on_the_stack_too();
  if (strcmp(words[2], "races") == 0) receive_after_a_store(MPI_INT, 4);
  if (strcmp(words[2], "exposes") == 0) MPI_Win_create(block, 4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  prepare(words[1]);
  seed = strtoull(words[2], NULL, 10);
  for (int number = 0; number < calls * forms; ++number) {
    struct trial trial = {.call = number % calls, .form = number / calls};
    trial.count = 1 + draw(draw(2) ? most : 8);
    trial.length = draw(2) ? 2 * trial.count : draw(2 * trial.count);
    trial.root = draw(ranks);
    trial.waits = draw(2);
    trial.persists = draw(3) == 0;
#ifdef LACKS_PERSISTENT
    trial.persists = 0;
#endif
    // MPICH's MPI_Testall and MPI_Request_get_status_all fail on these in any memory.
    if (MPI_VERSION >= 4 && (trial.form == 3 || trial.form == 9) && (trial.persists || trial.call == 55))
      --trial.form;
    trial.is_wide = draw(2);
    trial.way = draw(8);
    trial.in_place = draw(2);
    trial.has_gaps = draw(2);
    receive(trial, plain);
    receive(trial, block);
    // MPI leaves the rest of these buffers undefined.
    const int defined = trial.call == 12 && rank == 0                              ? 0
                        : trial.call == 13 || trial.call == 14 || trial.call == 54 ? trial.count
                                                                                   : cells;
    if (memcmp(plain, block, (size_t)defined * sizeof(int)) == 0) continue;
    printf("trial %d, call %d\n", number, trial.call);
    fail("the block has what ordinary memory has");
  }
  leave_the_rest_alone();
  leave_the_roots_part_alone(0);
  leave_the_roots_part_alone(1);
  leave_what_a_scatter_does_not_fill();
  leave_a_store_beyond_a_scatter();
  receive_after_a_store(MPI_DOUBLE, 4);
  receive_after_a_store(MPI_INT, 5);
  receive_around_the_block();
  get_cells_one_by_one(plain);  // For what MPI itself takes.
  CHECK(get_cells_one_by_one(block) < 2L * gets);
  printf("rank %d agrees, after %ld copies by the kernel\n", rank, copies_by_kernel);
  MPI_File_close(&file), MPI_Win_free(&window);
  MPI_Finalize();
  return fdsm_detach(dsm);
}
