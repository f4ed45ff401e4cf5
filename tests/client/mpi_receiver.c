// Receives by each of MPI's calls twice, into ordinary memory and into the block, and compares the two. The
// counts and datatypes are drawn from the seed that it is given.
#include <fdsm.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { ranks = 3, cells = 1 << 18, most = cells / 16, forms = 9, calls = 25 };

static int rank;
static int* block;
static int sent[cells];
static int plain[cells];
static long copies_by_kernel;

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
  }
  *request = both[1];
}

struct trial {
  int call, form, count, length, root;
  int waits, in_place, has_gaps;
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
    complete(request, trial.form % 8);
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

#define EITHER(call, nonblocking, ...)                   \
  (trial.waits ? MPI_##call(__VA_ARGS__, MPI_COMM_WORLD) \
               : MPI_##nonblocking(__VA_ARGS__, MPI_COMM_WORLD, request))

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

static void receive(struct trial trial, int* to) {
  for (int cell = 0; cell < cells; ++cell) {
    sent[cell] = cell * ranks + rank;
    to[cell] = -cell - rank * cells;
  }
  MPI_Datatype type = element(trial.has_gaps);
  MPI_Request request = MPI_REQUEST_NULL;
  if (trial.call < 9) receive_message(trial, to, &type, &request);
  reduce(trial, to, &request);
  move(trial, to, type, &request);
  if (trial.call < 9) MPI_Type_free(&type);
  if (request != MPI_REQUEST_NULL) complete(&request, trial.form);
  // Once a receive is known to be complete, its buffer is the program's.
  to[0] ^= 1;
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  if (trial.call >= 9) MPI_Type_free(&type);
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

// Its arguments are a node's socket, and the seed, "frees" or "mixes".
int main(int count, char** words) {
  fdsm_t* dsm = NULL;
  void* base = NULL;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  CHECK(count == 3 && fdsm_attach(words[1], &dsm) == FDSM_OK && fdsm_map(dsm, &base) == FDSM_OK);
  block = (int*)base + (ptrdiff_t)rank * cells;
  if (strcmp(words[2], "frees") == 0) free_a_receive();
  if (strcmp(words[2], "mixes") == 0) receive_on_the_stack_too();
  seed = strtoull(words[2], NULL, 10);
  for (int number = 0; number < calls * forms; ++number) {
    struct trial trial = {.call = number % calls, .form = number / calls};
    trial.count = 1 + draw(draw(2) ? most : 8);
    trial.length = draw(2) ? 2 * trial.count : draw(2 * trial.count);
    trial.root = draw(ranks);
    trial.waits = draw(2);
    trial.in_place = draw(2);
    trial.has_gaps = draw(2);
    receive(trial, plain);
    receive(trial, block);
    // MPI leaves the rest of these buffers undefined.
    const int defined = trial.call == 12 && rank == 0          ? 0
                        : trial.call == 13 || trial.call == 14 ? trial.count
                                                               : cells;
    if (memcmp(plain, block, (size_t)defined * sizeof(int)) == 0) continue;
    printf("trial %d, call %d\n", number, trial.call);
    fail("the block has what ordinary memory has");
  }
  leave_the_rest_alone();
  leave_the_roots_part_alone(0);
  leave_the_roots_part_alone(1);
  printf("rank %d agrees, after %ld copies by the kernel\n", rank, copies_by_kernel);
  MPI_Finalize();
  return fdsm_detach(dsm);
}
