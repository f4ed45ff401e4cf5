"""MPI receives into the block what it would into ordinary memory, and is never given the block itself."""

import os

from c_program import c_program
from known_issue import known_issue
from user import BUILD, UserTest, attempt, cluster, run, socket_of

MPIRUN = f"{os.environ['MPIEXEC']} --allow-run-as-root --oversubscribe --bind-to none"
MPIRUN += " --mca btl self,vader --mca mpi_yield_when_idle 1 -n 3"


class MpiReceives(UserTest):
    def setUp(self):
        super().setUp()
        self.socket = socket_of(self.enterContext(cluster(self.folder / "cluster", 5, "16M")))

    def receive(self, argument):
        return attempt(*MPIRUN.split(), BUILD / "bin/test-mpi-receiver", self.socket, argument)

    def test_every_call_against_ordinary_memory(self):
        for seed in 1, 2:
            status, output = self.receive(seed)
            self.assertEqual((status, output.count("agrees")), (0, 3), output)
        if "after 0 copies" in output:
            self.skipTest("MPI does not have the kernel copy here, so nothing stood for a device")

    def test_a_receive_that_is_freed_while_it_is_under_way_is_refused(self):
        status, output = self.receive("frees")
        self.assertNotEqual(status, 0)
        self.assertIn("has freed the request", output)

    def test_a_store_to_narrow_cells_that_seem_not_to_have_been_received_is_refused(self):
        status, output = self.receive("races")
        self.assertNotEqual(status, 0)
        self.assertIn("stored to where MPI was receiving", output)

    def test_a_window_in_the_block_is_refused(self):
        status, output = self.receive("exposes")
        self.assertNotEqual(status, 0)
        self.assertIn("an MPI window lies in the block", output)

    def test_an_mpi_of_an_unknown_interface_is_refused_once_it_is_used(self):
        (self.folder / "odd.c").write_text(
            """static int started;
            int PMPI_Init(void) { return started = 1, 0; }
            int PMPI_Initialized(int* flag) { return *flag = started, 0; }
            int PMPI_Iprobe(void) { return 0; }"""
        )
        run("cc", "-shared", "-fPIC", "odd.c", "-o", "libodd.so", cwd=self.folder)
        source = """
            int PMPI_Init(void);
            int main(int count, char** words) {
              fdsm_t* dsm; void* base;
              if (*words[2] == 'b') PMPI_Init();
              CHECK(!fdsm_attach(words[1], &dsm) && !fdsm_map(dsm, &base));
              if (*words[2] == 'a') PMPI_Init();
              return fdsm_detach(dsm);
            }"""
        program = c_program(self.folder, source, self.folder / "libodd.so")
        run(program, self.socket, "never")
        for when in "before", "after":
            status, output = attempt(program, self.socket, when)
            self.assertEqual((status != 0, "fdsm does not know" in output), (True, True), output)

    def test_a_datatype_with_parts_on_the_stack_and_in_the_block(self):
        status, output = self.receive("mixes")
        self.assertTrue(status == 0 or "no room to copy" in output, output)
        with known_issue("mpi-datatype-spans-stack"):
            self.assertEqual(status, 0)
