"""What a checkpoint or restore does in which order, and what may happen while one has timed out."""

import os
import sys
import textwrap
import unittest

from c_program import c_program
from known_issue import known_issue
from scripts import PREAMBLE, ScriptTest
from user import FDSM, attempt, run, socket_of


class Neighbours(ScriptTest):
    """A shared file stands for memory that other ranks reach, such as an MPI window."""

    def setUp(self):
        super().setUp()
        (self.folder / "window").write_bytes(bytes(8 << 20))

    def test_a_put_before_its_ranks_call_is_in_the_checkpoint(self):
        self.job(
            """
            halo = numpy.memmap("window", "i8", shape=1)
            if rank == 0:
                block.protect("halo", halo)
            block.restore()
            for step, take in enumerate((block.checkpoint, block.checkpoint_start), 1):
                if rank == 0:
                    append(f"came-{step}", "")
                else:
                    await_file(f"came-{step}"); time.sleep(0.3); halo[0] = step
                take(step)
                assert block.restore() == step and halo[0] == step
                block.barrier()
            """
        )

    def test_no_rank_leaves_a_restore_before_all_have_their_variables(self):
        self.job(
            """
            field = numpy.memmap("window", "i8")
            if rank == 0:
                block.protect("field", field)
            block.restore(); block.checkpoint(1)
            for put in range(1, 6):
                block.restore()
                if rank == 1:
                    field[-1] = put
                block.barrier()
                assert field[-1] == put
            """
        )

    def test_nor_a_second_one_that_follows_their_protection_in_any_order(self):
        output = self.job(
            """
            halos = numpy.memmap("window", "i8", shape=(3, 3)); block.restore()
            for number in numpy.roll(range(3), rank):
                time.sleep(0.1 * rank); block.protect(f"halo {number}", halos[number, rank : rank + 1])
            step = block.restore()
            assert (halos[:, rank - 1] == step).all()
            halos[:, rank - 1] = step + 1; block.barrier()
            assert (halos == step + 1).all()
            block.checkpoint(step + 1)
            if step == 0:
                halos[:, rank] = 9; die()
            """,
            ranks=3,
        )
        self.assertIn("restart 1", output)

    def test_ranks_may_protect_in_turns_that_fdsm_does_not_see(self):
        output = self.job(
            """
            halos = numpy.memmap("window", "i8", shape=2); halos[rank] = 0; step = block.restore()
            if rank == 0:
                await_file(f"ahead-{step}")
            block.protect("halo", halos[rank : rank + 1]); append(f"ahead-{step}", "")
            assert block.restore() == step and (halos == step).all()
            if step == 0:
                block.barrier(); halos[1 - rank] = 1; block.checkpoint(1); die()
            """
        )
        self.assertIn("restart 1", output)
        self.assertNotIn("has yet to protect", output)

    def test_a_late_protection_undoes_no_put_and_is_refused_with_or_without_a_saved_value(self):
        self.job(
            """
            halo = numpy.memmap("window", "i8", shape=1)
            for step in 0, 1:
                assert block.restore() == step
                if rank == 1:
                    halo[0] = step + 7
                block.barrier()
                if rank == 0:
                    block.protect("halo", halo)
                    assert halo[0] == step + 7 and "undo their puts" in refusal(block.checkpoint, 2)
                assert block.restore() == step and halo[0] == 7
                block.checkpoint(1); block.unprotect("halo")
            """
        )

    def test_a_new_variable_there_keeps_the_puts_that_came_before(self):
        self.job(
            """
            halo = numpy.memmap("window", "i8", shape=1); block.restore()
            for step in 1, 2:
                if rank == 1:
                    halo[0] = step
                block.barrier()
                if rank == 0:
                    block.protect_new("halo", halo)
                block.checkpoint(step)
                assert block.restore() == step and halo[0] == step
                block.barrier()
            """
        )


class InAJob(ScriptTest):
    def test_other_calls_are_refused_before_they_do_anything(self):
        self.job(
            """
            prepared = []; block.before_checkpoint(lambda: prepared.append(1))
            block.protect("u", u := numpy.ones(9)); block.restore()
            if rank == 0:
                time_out(block.checkpoint_start, 1); del prepared[1:]
                for call in [block.checkpoint_wait], [block.checkpoint, 2], [block.step, 2], [block.restore]:
                    assert "call it again" in refusal(*call)
                append("late", "")
            await_file("late"); block.checkpoint_start(1); block.checkpoint_wait()
            assert len(prepared) == 1
            """
        )

    def test_a_variable_that_changes_before_the_repeat_refuses_the_checkpoint(self):
        self.job(
            """
            block.protect("u", u := numpy.ones(9)); block.restore()
            if rank == 0:
                time_out(block.checkpoint, 1); u += 1; append("late", "")
            await_file("late")
            assert ("another rank" if rank else "has changed") in refusal(block.checkpoint, 1)
            block.checkpoint(2)
            """
        )

    STORE_AFTER = """
        import threading
        word = block.map()[:8].view("i8"); block.restore()
        if rank == 0:
            word[0] = 1
            %s
            threading.Timer(0.3, lambda: (signal_node(signal.SIGCONT), append("late", ""))).start()
            import ctypes; ctypes.memset(word.ctypes.data, 2, 1)  # This lets the timer run.
        await_file("late"); block.checkpoint(1); block.restore()
        assert word[0] == 1
        """

    def test_a_restore_that_barely_met_its_timeout_leaves_later_checkpoints_needing_no_repeat(self):
        self.job(
            """
            words = block.map()
            for step in range(1, 31):
                block.set_timeout(0.001)
                while True:
                    try:
                        block.restore(); break
                    except (fdsm.Unknown, fdsm.Unavailable):
                        pass
                block.set_timeout(None); block.barrier()
                if rank == 1:
                    time_out(block.checkpoint, step, after=0.02); append(f"late-{step}", ""); words[0] = step
                await_file(f"late-{step}"); block.checkpoint(step)
            """,
            ranks=3,
        )

    def test_a_signal_handler_that_keeps_storing_does_not_starve_a_checkpoint(self):
        program = c_program(self.folder, """
            #include <sys/time.h>
            static volatile uint64_t* words;
            static void beat(int signal) { ++words[0]; }
            int main(void) {
              static uint64_t own; fdsm_t* dsm; void* block;
              CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_map(dsm, &block));
              CHECK(!fdsm_protect(dsm, "own", &own, sizeof own) && !fdsm_restore(dsm, NULL));
              words = (uint64_t*)block + (fdsm_rank(dsm) << 18);
              sigaction(SIGALRM, &(struct sigaction){.sa_handler = beat, .sa_flags = SA_RESTART}, NULL);
              setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
              for (uint64_t step = 1; step <= 3; ++step) {
                for (int word = 512; word < 1 << 18; word += 512) words[word] = step;
                CHECK(!fdsm_checkpoint(dsm, step));
              }
              setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
              return fdsm_detach(dsm);
            }
            """)
        run(FDSM, "run", "-n", 2, "--size", "16M", "--dir", "c", "--", program, cwd=self.folder)

    def test_a_refused_call_lets_no_store_into_the_checkpoint(self):
        self.job(self.STORE_AFTER % "time_out(block.checkpoint, 1); refusal(block.restore)")

    def test_nor_does_a_node_that_has_stalled(self):
        stall = """
            block.set_timeout(0.6)
            while True:
                (stop := threading.Timer(0.3, signal_node, [signal.SIGSTOP])).start()
                try:
                    block.checkpoint(1)
                except fdsm.Unavailable:
                    stop.join(); signal_node(signal.SIGCONT)
                except fdsm.Unknown:
                    break
            stop.join(); block.set_timeout(None)"""
        self.job(self.STORE_AFTER % stall, "--lease", "20s")

    def test_a_sum_that_stops_between_two_pieces_is_open_too(self):
        self.job(
            """
            from fdsm._library import c
            values = numpy.ones(1 << 23, "i8"); block.restore(); block.set_timeout(0.001); timeouts = 0
            while c.fdsm_allreduce(block._open.handle, values.ctypes.data, values.size, 7, 1) != 0:
                if b"again" in c.fdsm_last_error():
                    timeouts += 1; block.set_timeout(None)
                    assert "call it again" in refusal(block.restore)
                    block.set_timeout(0.001)
            assert timeouts and all(values[::999] == 1)
            """,
            ranks=1,
        )

    def test_a_sum_that_a_worker_has_left_is_not_taken_for_the_ranks_next(self):
        self.job(
            """
            block.restore()
            if rank == 0:
                if os.fork() == 0:
                    block = fdsm.attach(); time_out(block.allreduce, 1000); append("left", "")
                    await_file("refused"); assert block.allreduce(1000) == 1001
                    os._exit(0)
                await_file("left"); block.set_timeout(20)
                assert "another process" in refusal(block.allreduce, 1)
                append("refused", ""); assert os.wait()[1] == 0
            else:
                await_file("refused"); block.allreduce(1)
            """
        )

    def test_a_worker_that_is_killed_in_a_sum_ends_the_attempt(self):
        self.job(
            """
            block.restore()
            if rank == 0 and first_time("attempt"):
                if (worker := os.fork()) == 0:
                    block = fdsm.attach(); append("calls", ""); block.allreduce(1000)
                await_file("calls"); time.sleep(0.5); block.counter("saves")
                os.kill(worker, 9); time.sleep(20)
            if rank == 0:
                append("killed", "")
            await_file("killed")
            assert block.allreduce(1) == 2
            """
        )

    def test_a_restore_that_is_repeated_is_the_same_one(self):
        self.job(
            """
            block.protect("u", u := numpy.ones(9)); block.restore()
            for _ in range(30):
                block.set_timeout(0.001 if rank == 0 else None); u += 1
                while True:
                    try:
                        assert block.restore() == 0 and u[0] == 1
                        break
                    except (fdsm.Unknown, fdsm.Unavailable):
                        pass
                block.set_timeout(None); block.barrier()
            """
        )

    def test_an_outsiders_write_to_a_copy_leaves_the_last_checkpoint_of_a_job_that_never_restored(self):
        self.job(
            """
            import subprocess
            cells = block.map().view("u8")
            block.protect("u", u := numpy.full(9, 987_654_321 + rank, "u8")); block.checkpoint(1)
            if rank == 0:
                at = numpy.flatnonzero(cells == u[0])[0]
                alone = {name: text for name, text in os.environ.items() if "FDSM_RANK" not in name}
                stray = f"import fdsm; fdsm.attach().write({8 * at}, bytes(8))"
                subprocess.run([sys.executable, "-c", stray], env=alone, check=True)
            assert "block's end" in refusal(block.checkpoint, 2) and block.restore() == 1
            """
        )


class Alone(ScriptTest):
    def alone(self, code, size="16M", lease="20s"):
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.folder / "c")
        run(FDSM, "cluster", "up", "-n", 5, "--size", size, "--lease", lease, "--dir", self.folder / "c")
        environment = {**os.environ, "FDSM_SOCKET": str(socket_of(self.folder / "c"))}
        return run(sys.executable, "-c", PREAMBLE + textwrap.dedent(code), env=environment, cwd=self.folder)

    def test_a_repeated_checkpoint_has_the_variables_of_the_repeat(self):
        self.alone(
            """
            block.protect("u", u := numpy.ones(9)); block.restore(); block.checkpoint(1)
            signal_node(signal.SIGSTOP, "c/node-4")
            time_out(block.checkpoint, 2, after=0.3)
            signal_node(signal.SIGCONT, "c/node-4")
            u[:] = 3; block.checkpoint(2)
            u[:] = 9
            assert block.restore() == 2 and all(u == 3)
            """
        )

    def test_a_timeout_leaves_no_copy_half_made_and_no_room_taken(self):
        self.alone(
            """
            import contextlib, threading
            def stalled(call, *arguments):
                tell = lambda number: [signal_node(number, f"c/node-{node}") for node in (2, 3, 4)]
                block.set_timeout(0.05); tell(signal.SIGSTOP)
                (wake := threading.Timer(0.5, tell, [signal.SIGCONT])).start()
                with contextlib.suppress(fdsm.Unknown, fdsm.Unavailable):
                    call(*arguments)
                wake.join(); block.set_timeout(None); call(*arguments)
            mapped_by_another = fdsm.attach().map()
            block.protect("u", u := numpy.ones(9)); block.restore(); block.checkpoint(1)
            u += 1; stalled(block.checkpoint, 2)
            stalled(block.protect, "large", bytearray(9 << 20))
            """
        )

    def test_a_checkpoint_with_a_variable_times_out(self):
        output = self.alone(
            """
            import subprocess, threading
            def take(step):
                try:
                    block.checkpoint(step)
                except (fdsm.Unknown, fdsm.Unavailable):
                    pass
            def returns_within(seconds, step):
                tell = lambda number: [signal_node(number, f"c/node-{node}") for node in (2, 3, 4)]
                block.set_timeout(0.2); tell(signal.SIGSTOP)
                (call := threading.Thread(target=take, args=[step])).start(); call.join(seconds)
                returned = not call.is_alive()
                tell(signal.SIGCONT); call.join(); block.set_timeout(None)
                return returned
            block.protect("u", u := numpy.ones(9))
            assert returns_within(15, 1)
            block.checkpoint(1); block.protect("large", large := bytearray(1 << 20))
            assert returns_within(15, 2)
            block.checkpoint(2); u += 1
            reader = "import fdsm; fdsm.attach('c/node-2/socket').read(14 << 20, 2 << 20)"
            subprocess.run([sys.executable, "-c", reader], check=True)
            print("copy times out:", all(returns_within(1, 3) for _ in range(5)))
            """
        )
        with known_issue("copy-ignores-timeout"):
            self.assertIn("copy times out: True", output)

    def test_a_refused_checkpoint_has_not_replaced_the_last_one(self):
        self.alone(
            """
            cells = block.map()[-(1 << 20) :].view("u8"); step, value = 123_456_789, 987_654_321
            block.protect("u", u := numpy.full(9, value, "u8")); block.restore(); block.checkpoint(1)
            import threading
            good, at = 1, numpy.flatnonzero(cells == value)[0]
            def stray():
                while step not in cells:  # The table is written last.
                    pass
                cells[at] = 0
            for _ in range(10):
                (thread := threading.Thread(target=stray)).start()
                try:
                    block.checkpoint(step); good = step
                except fdsm.Invalid:
                    pass
                thread.join(); step += 1
                assert block.restore() == good and all(u == value)
            """
        )


if __name__ == "__main__":
    unittest.main()
