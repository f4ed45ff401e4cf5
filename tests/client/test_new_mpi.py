"""MPICH 5 has calls that Debian's MPI lacks, and MPI 5's standard ABI beside its own."""

import re

from c_program import c_program
from newest_tools import newest
from user import BUILD, FDSM, SOURCE, UserTest, attempt, cluster, run, socket_of

# They store to no buffer, and report no receive.
HARMLESS = re.compile(
    r"""PMPIX?_(
      I[brs]?send | ([BPRS]s|S)end_init | Isend_enqueue | Stream_isend | Pready(_list|_range)?
      | Rput | Raccumulate
      | File_iwrite(_at)?(_all|_shared)? | Ibarrier | Barrier_init | Comm_idup(_with_info)?
      | Buffer_iflush | (Comm|Session)_iflush_buffer | Cancel | Request_(c2f|toint)
      | Grequest_(start|complete|class_allocate)
      | Wait(all)?_enqueue  # Only for enqueued receives, which are refused.
    )(_c)?""",
    re.VERBOSE,
)


class Table(UserTest):
    def test_each_call_with_a_request_is_served_or_harmless(self):
        include = newest("mpich5") / "include"
        served = set(re.findall(r"PMPIX?_\w+", (BUILD / "lib/libfdsm.so").read_text("latin-1"), re.ASCII))
        for abi in [], ["-DMPI_ABI"]:
            header = run("cc", "-E", *abi, f"-I{include}", include / "mpi.h")
            calls = re.findall(r"\b(PMPIX?_\w+) *\(([^;]*)\)", header)
            names = {name for name, arguments in calls if "MPI_Request" in arguments}
            self.assertIn("PMPI_Request_get_status_some", names)
            self.assertEqual({name for name in names - served if not HARMLESS.fullmatch(name)}, set())


class Mpich(UserTest):
    ABI = ("-lmpi",)

    def setUp(self):
        super().setUp()
        self.mpi = newest("mpich5")
        self.socket = socket_of(self.enterContext(cluster(self.folder / "cluster", 5, "16M")))

    def attempt(self, ranks, source, *arguments, wrapper=()):
        where = f"-I{self.mpi}/include", f"-L{self.mpi}/lib", f"-Wl,-rpath,{self.mpi}/lib"
        options = "-O1", "-w", "-Wl,--allow-shlib-undefined", *where, *self.ABI
        program = c_program(self.folder, source, *options)
        launcher = self.mpi / "bin/mpiexec", "-launcher", "fork", "-localhost", "127.0.0.1", "-n", ranks
        return attempt(*launcher, *wrapper, program, self.socket, *arguments)

    def with_block(self, ranks, body):
        start = """#include <mpi.h>
            int main(int count, char** words) {
              int rank; fdsm_t* dsm; double* block;
              MPI_Init(&count, &words); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
              CHECK(!fdsm_attach(words[1], &dsm) && !fdsm_map(dsm, (void**)&block));
              block += 512 * rank;"""
        return self.attempt(ranks, start + body + "return fdsm_detach(dsm) || MPI_Finalize(); }")


class OwnAbi(Mpich):
    def test_every_call_against_ordinary_memory(self):
        status, output = self.attempt(3, f'#undef CHECK\n#include "{SOURCE}/tests/client/mpi_receiver.c"', 1)
        self.assertEqual((status, output.count("agrees")), (0, 3), output)

    def test_the_cell_of_a_null_neighbour_is_left_alone(self):
        body = """
            MPI_Comm row;
            const int near[] = {rank == 0 ? MPI_PROC_NULL : 0, rank == 1 ? MPI_PROC_NULL : 1};
            MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 2, near, MPI_UNWEIGHTED, 2, near, MPI_UNWEIGHTED,
                                           MPI_INFO_NULL, 0, &row);
            block[0] = block[1] = 99;
            MPI_Neighbor_alltoall((double[]){7, 7}, 1, MPI_DOUBLE, block, 1, MPI_DOUBLE, row);
            CHECK(block[rank] == 99 && block[1 - rank] == 7);"""
        self.assertEqual(self.with_block(2, body), (0, ""))


class Extensions(Mpich):
    def test_a_receive_is_in_the_block_once_it_is_complete(self):
        body = """
            MPI_Request request;
            MPI_Irecv(block, 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, &request);
            CHECK(!MPIX_Request_is_complete(request));
            MPI_Send(&(double){7}, 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
            while (!MPIX_Request_is_complete(request)) MPIX_Stream_progress(MPIX_STREAM_NULL);
            CHECK(block[0]++ == 7 && !MPI_Wait(&request, MPI_STATUS_IGNORE) && block[0] == 8);"""
        self.assertEqual(self.with_block(1, body), (0, ""))

    def test_a_streams_receive_into_the_block_is_refused(self):
        body = "MPIX_Stream_recv(block, 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, 0, 0, MPI_STATUS_IGNORE);"
        status, output = self.with_block(1, body)
        self.assertEqual((status != 0, "streams" in output), (True, True), output)


class StandardAbi(OwnAbi):
    ABI = "-DMPI_ABI", "-lmpi_abi"

    def test_a_message_moves_while_its_sender_is_in_a_barrier(self):
        source = """#include <mpi.h>
            enum { cells = 1 << 17 };
            static double strip[cells], room[32 * cells];
            int main(void) {
              int rank; fdsm_t* dsm;
              MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank); MPI_Buffer_attach(room, sizeof room);
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_set_timeout(dsm, 60000));
              for (int step = 0; step < 10; ++step) {
                if (rank == 0) MPI_Bsend(strip, cells, MPI_DOUBLE, 1, 0, MPI_COMM_WORLD);
                if (rank == 1) MPI_Recv(strip, cells, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
                CHECK(!fdsm_barrier(dsm));
              }
              return fdsm_detach(dsm) || MPI_Finalize();
            }"""
        join = FDSM, "join", "--dir", self.folder / "cluster", "--"
        status, output = self.attempt(2, source, wrapper=join)
        self.assertEqual(status, 0, output)
