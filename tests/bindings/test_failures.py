"""No binding hides a failure, or takes a negative word for a large one."""

import contextlib
import signal
import sys
import unittest

import fdsm
from c_program import c_program
from user import BUILD, FDSM, UserTest, attempt, python_on, run, socket_of

FORTRAN = BUILD / "lib" / "libfdsm_fortran.a"
CXX = r"""
#include <fdsm.hpp>
#include <mutex>
#include <thread>
int main(int count, char** words) {
  fdsm::Block block{words[1]};
  fdsm::Lock lock{block, 7};
  const auto tell_nodes = [&](int signal) {
    for (int word = 2; word < count; ++word) kill(atoi(words[word]), signal);
    usleep(50000);
  };
  %s
}
"""


class Failures(UserTest):
    def setUp(self):
        super().setUp()
        self.dir = self.folder / "cluster"
        self.addCleanup(attempt, FDSM, "cluster", "down", "--dir", self.dir)
        run(FDSM, "cluster", "up", "--dir", self.dir, "-n", 5, "--size", "16M", "--lease", "20s")
        self.block = self.enterContext(fdsm.attach(socket_of(self.dir, 1)))

    def others(self):
        return [(self.dir / f"node-{node}" / "pid").read_text().strip() for node in (2, 3, 4)]

    def cxx(self, body):
        """It may pause three other nodes, which go on afterwards."""
        nodes = self.others()
        program = c_program(self.folder, CXX % body, "-std=c++20", compiler="c++")
        try:
            return attempt(program, socket_of(self.dir), *nodes)
        finally:
            run("kill", "-CONT", *nodes)

    def repairs(self):
        calls = []
        with self.block.lock(7, lambda: calls.append(1)):
            return len(calls)

    def test_an_exception_that_leaves_a_section_tells_the_next_holder_once(self):
        with contextlib.suppress(KeyboardInterrupt), self.block.lock(7):
            raise KeyboardInterrupt
        self.assertEqual((self.repairs(), self.repairs()), (1, 0))
        self.assertEqual(self.cxx("try { std::lock_guard held{lock}; throw 1; } catch (int) {}"), (0, ""))
        self.assertEqual((self.repairs(), self.repairs()), (1, 0))

    def test_closing_a_generator_or_exiting_with_0_is_no_death_unless_a_signal_cuts_in(self):
        def rows():
            with self.block.lock(7):
                yield

        next(generator := rows())
        generator.close()
        self.assertEqual(self.repairs(), 0)
        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, lambda *_: sys.exit(0)))
        for leave, argument, repairs in (sys.exit, 0, 0), (sys.exit, 1, 1), (signal.raise_signal, 10, 1):
            with contextlib.suppress(SystemExit), self.block.lock(7):
                leave(argument)
            self.assertEqual(self.repairs(), repairs)

    def test_a_whole_section_inside_an_unwinding_destructor_tells_nothing(self):
        body = """struct Tidy { fdsm::Lock& lock; ~Tidy() { std::lock_guard held{lock}; } };
                  try { Tidy tidy{lock}; throw 1; } catch (int) {}"""
        self.assertEqual((self.cxx(body), self.repairs()), ((0, ""), 0))

    def test_an_unlock_that_is_repeated_after_a_timeout_frees_no_other_threads_lock(self):
        body = """
            {
              std::unique_lock held{lock};
              tell_nodes(SIGSTOP);
              block.set_timeout(std::chrono::milliseconds{200});
              for (int code = FDSM_UNAVAILABLE; code == FDSM_UNAVAILABLE;)
                try { held.unlock(); CHECK(false); } catch (const fdsm::Error& error) { code = error.code(); }
              tell_nodes(SIGCONT);
              block.set_timeout({});
              std::thread{[&] { fdsm_lock(block.handle(), 7); }}.join();
              CHECK(fdsm_unlock(block.handle(), 7) == FDSM_INVALID);
            }
            CHECK(fdsm_unlock(block.handle(), 7) == FDSM_OK);
        """
        self.assertEqual(self.cxx(body), (0, ""))

    def test_a_destructor_that_could_not_save_fails_the_exit(self):
        status, output = self.cxx("""
            block.array<long>("result", 1)[0] = 42;
            block.set_timeout(std::chrono::milliseconds{1});
            tell_nodes(SIGSTOP);
        """)
        self.assertEqual((status, "may not have been saved" in output), (1, True), output)

    def test_stores_after_a_close_have_no_time_limit_that_the_program_did_not_set(self):
        code = "view = block.array('late', 1); block.close(); view[0] = 1; import subprocess as s\n"
        code += f"s.run(['kill', '-STOP', *(nodes := {self.others()})])\n"
        code += "s.Popen(['sh', '-c', 'sleep 2; kill -CONT $*', 'sh', *nodes])"
        with python_on(self.dir, 0, code) as program:
            self.assertEqual(program.finish(), (0, ""))

    def test_a_negative_word_of_a_signed_array_is_below_zero(self):
        flags = self.block.array("flags", 1, "int64")
        flags[0] = -2
        self.block.wait_at_least(self.block.offset_of(flags), -2)
        self.block.set_timeout(0.05)
        for value in -1, 0, 3:
            self.assertRaises(fdsm.Unavailable, self.block.wait_at_least, self.block.offset_of(flags), value)
        self.block.set_timeout(None)
        flags[0] = 3
        self.block.wait_at_least(self.block.offset_of(flags), 3)

    def test_a_word_that_rises_from_below_zero_ends_no_wait_for_more(self):
        body = """
            auto word = std::atomic_ref{block.array<long>("flags", 1)[0]};
            word = -1;
            std::jthread flips{[&](std::stop_token stop) { while (!stop.stop_requested()) word ^= -1; }};
            const auto offset = block.offset_of(&block.array<long>("flags", 1)[0]);
            block.set_timeout(std::chrono::milliseconds{10});
            for (int turn = 0; turn < 100; ++turn)
              CHECK(fdsm_wait_at_least_signed(block.handle(), offset, 5) == FDSM_UNAVAILABLE);
            block.set_timeout({});
        """
        self.assertEqual(self.cxx(body), (0, ""))

    def test_a_signed_wait_keeps_its_timeout_if_the_page_is_out_of_reach(self):
        body = """
            void* base;
            CHECK(fdsm_map(block.handle(), &base) == FDSM_OK);
            tell_nodes(SIGSTOP);
            alarm(30);
            block.set_timeout(std::chrono::milliseconds{100});
            CHECK(fdsm_wait_at_least_signed(block.handle(), 8 << 20, 0) == FDSM_UNAVAILABLE);
            _exit(0);
        """
        self.assertEqual(self.cxx(body), (0, ""))

    @unittest.skipUnless(FORTRAN.exists(), "it needs Fortran")
    def test_fortran_keeps_no_length_of_a_message_where_threads_share_it(self):
        self.assertNotIn("slen", run("nm", FORTRAN))
