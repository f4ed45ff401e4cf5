"""fdsm_protect and fdsm_keep_file: state that stays outside the block."""

import os
import random
import shutil
import signal
import sys
import textwrap
import time
import unittest

from c_program import c_program
from scripts import PREAMBLE, ScriptTest
from jobs import JobTest, node_pid, rank_pid, steps
from user import BUILD, FDSM, Background, attempt, cluster, python_on, run


class Variables(ScriptTest):
    SAVE = """
        u = numpy.full(3000 + rank, rank + 1.0)
        block.protect("u", u); block.restore(); block.checkpoint(5)
        """
    CHECK = """
        u = numpy.zeros(3000 + rank)
        block.protect("u", u)
        assert block.restore() >= 5 and all(u == rank + 1)
        """

    def test_another_size_or_rank_count_is_refused_and_loses_nothing(self):
        self.job(self.SAVE)
        self.job(
            """
            u = numpy.zeros(7)
            block.protect("u", u)
            assert "size of 56 bytes" in refusal(block.restore) and not any(u)
            refusal(block.checkpoint, 6)
            block.unprotect("other")
            refusal(block.checkpoint, 6)
            """,
            "--resume",
        )
        late = "block.restore(); print(refusal(block.protect, 'u', numpy.zeros(%s)))"
        self.assertIn("of 24000 in the checkpoint", self.job(late % 7, "--resume"))
        for ranks in 1, 3:
            output = self.job(late % "3000 + rank", "--resume", ranks=ranks)
            self.assertEqual(output.count("variables of 2 ranks"), ranks, output)
        self.job(self.CHECK, "--resume")
        self.job("u = numpy.ones(7); block.protect('u', u); block.restore(); assert all(u)", "--fresh")

    def test_a_new_name_is_taken_only_after_the_restore_and_one_that_is_not_protected_keeps_its_value(self):
        self.job(self.SAVE)
        new = """
            v = numpy.ones(9); block.protect("v", v)
            for _ in range(2):
                assert "lacks variable 'v'" in refusal(block.restore)
            refusal(block.checkpoint, 6)
            block.unprotect("v"); block.restore(); block.protect_new("v", v)
            assert all(v); block.checkpoint(6)
            """
        self.job(new, "--resume")
        late = "block.restore(); block.protect('u', u := numpy.zeros(3000 + rank)); assert all(u == rank + 1)"
        self.job(late, "--resume")
        self.job("block.restore(); block.checkpoint(7); block.checkpoint(8); " + late, "--resume")

    def test_a_value_of_another_step_than_the_blocks_is_refused(self):
        self.job(self.SAVE)
        with cluster(self.folder / "c"), python_on(self.folder / "c", 0, "block.checkpoint(9)") as process:
            self.assertEqual(process.finish(), (0, ""))
        early = "block.protect('u', u := numpy.zeros(3000 + rank)); "
        early += "print(f'{refusal(block.restore)} {any(u)}')"  # In one piece, since the ranks print at once.
        self.assertRegex(self.job(early, "--resume"), "step 9 has variable 'u' as it was at step 5.* False")
        late = """
            step = block.restore(); u = numpy.zeros(3000 + rank)
            for step in step + 1, step + 2:
                assert "as it was at step 5" in refusal(block.protect, "u", u) and not any(u)
                block.checkpoint(step)
            if step == 11:
                die()
            block.protect_new("u", u)
            assert not any(u)
            """
        self.job(late, "--resume")

    def test_a_value_is_stale_after_the_checkpoints_of_a_program_that_never_restored(self):
        self.job(self.SAVE)
        other = "block.protect('v', v := numpy.ones(9)); block.checkpoint(1); block.checkpoint(2)"
        self.job(other, "--resume")
        late = "block.restore(); print(refusal(block.protect, 'u', numpy.zeros(3000 + rank)))"
        self.assertIn("step 2 has variable 'u' as it was at step 5", self.job(late, "--resume"))

    def test_a_late_name_that_was_in_use_before_anothers_checkpoint_is_refused(self):
        self.job("block.restore(); block.protect('u', numpy.ones(9))")
        with cluster(self.folder / "c"), python_on(self.folder / "c", 0, "block.checkpoint(9)") as process:
            self.assertEqual(process.finish(), (0, ""))
        code = """
            block.checkpoint(block.restore() + 1); u = numpy.ones(9)
            assert "lacks variable 'u'" in refusal(block.protect, "u", u)
            """
        self.job(code, "--resume")
        self.job(code + "block.unprotect('u'); block.protect('u', u)", "--resume")

    def test_a_name_that_is_missed_after_the_restore_is_mentioned_once(self):
        code = """
            block.checkpoint(block.restore() + 1)
            for size in 1, 2:
                block.protect("v", bytearray(size))
            block.unprotect("v"); block.protect_new("v", bytearray(3)); block.unprotect("v")
            """
        self.assertNotIn("lacks", self.job(code))
        self.assertEqual(self.job(code, "--resume").count("step 1 lacks variable 'v'"), 2)

    def test_a_name_whose_protection_has_ended_is_not_missed(self):
        self.job(
            """
            spin_up = numpy.ones(9); block.protect("spin_up", spin_up)
            step = block.restore()
            assert all(spin_up == 1)
            spin_up += 1; block.checkpoint(step + 1)
            block.unprotect("spin_up"); block.checkpoint(step + 2)
            if step < 4:
                die()
            """
        )

    def test_a_variable_that_was_protected_after_a_restore_goes_back_too(self):
        self.job(
            """
            block.restore()
            u = numpy.ones(9); block.protect("u", u)
            u += 1
            assert block.restore() == 0 and all(u == 1)
            """
        )

    def test_a_handle_that_is_attached_after_the_restore_puts_things_back(self):
        self.job(
            """
            step = block.restore()
            other = fdsm.attach(); u = numpy.zeros(9)
            other.protect("u", u); other.keep_file("log")
            assert all(u == step)
            u += 1; append("log", "kept,"); block.checkpoint(step + 1)
            if step == 0:
                append("log", "lost,"); die()
            """,
            ranks=1,
        )
        self.assertEqual(self.text(), "kept,kept,")

    def test_a_process_goes_back_moves_and_resizes(self):
        self.job(
            """
            u = numpy.ones(5000)
            block.protect("u", u); block.restore()
            u += 1
            assert block.restore() == 0 and all(u == 1)
            block.checkpoint(1)
            moved = u + 1
            block.protect("u", moved); block.checkpoint_start(2)
            moved += 1
            assert block.restore() == 2 and all(moved == 2) and all(u == 1)
            block.protect("u", small := numpy.ones(3))
            assert "size" in refusal(block.restore) and all(small == 1)
            block.protect("u", moved); block.restore()
            # Together they are many times the block.
            for step in range(3, 80):
                (block.protect if step % 4 else block.protect_new)("u", u := numpy.full(2000 * step, step))
                assert all(u == step)
                if step % 10 == 9:
                    block.checkpoint(step)
            u[:] = 0
            assert block.restore() == 79 and all(u == 79)
            for bad in u[::2], b"text", 7, block.array("a", 4), numpy.array([None]):
                refusal(block.protect, "bad", bad)
            for name in "", "x" * 64, "a\\n":
                refusal(block.protect, name, u)
            """
        )

    def test_only_changed_pages_are_saved(self):
        self.job(
            """
            u = numpy.random.random(500_000)
            block.protect("u", u); block.restore()
            def cost(step):
                before = block.counter("saves")
                block.checkpoint(step)
                return block.counter("saves") - before
            assert cost(1) > 900
            u[123_456] = 0
            assert 1 <= cost(2) < 10
            """,
            ranks=1,
        )

    def test_hundreds_of_names_outlive_a_restart(self):
        self.job(
            """
            step = block.restore()
            cells = [bytearray(index % 50) for index in range(100 * rank)]
            for index, cell in enumerate(cells):
                block.protect(str(index), cell)
                assert cell == bytes([step * index]) * len(cell)
                cell[:] = bytes([index]) * len(cell)
            if step == 0:
                block.checkpoint(1); die()
            """,
            ranks=3,
        )

    def test_a_clean_stop_takes_them_and_an_archive_carries_them_to_a_larger_block(self):
        code = f"""
            count = numpy.zeros(1000 + rank)
            block.protect("count", count); block.keep_file("log")
            first = step = block.restore()
            if first == 0 and rank == 0:
                os.system("{FDSM} stop --dir c")
            while first == 0 or step < first + 3:
                assert all(count == step)
                step += 1; count += 1
                append("log", "x"); block.step(step)
            block.array("large", 20 << 20, "u1")[::4096] = 1
            block.checkpoint(step)
            assert open("log").read() == "xx" * first + "the user's" + "xx" * (step - first)
            """
        options = "--dir", "c", "--archive", "a", "--continue", "--"
        program = sys.executable, "-c", PREAMBLE + textwrap.dedent(code)
        status, output = attempt(FDSM, "run", "-n", 2, "--size", "16M", *options, *program, cwd=self.folder)
        self.assertEqual(status, 75, output)
        shutil.rmtree(self.folder / "c")
        with open(self.folder / "log", "a") as log:
            log.write("the user's")
        self.job(code, "--archive", "a", "--continue", size="40M")

    def test_a_dump_carries_them(self):
        self.job(self.SAVE)
        with cluster(self.folder / "c"):
            run(FDSM, "dump", "--dir", "c", "image.fdsm", cwd=self.folder)
        with cluster(self.folder / "d", 5, "32M"):
            run(FDSM, "load", "--dir", "d", "image.fdsm", cwd=self.folder)
            self.job(self.CHECK, "--resume", size="32M", folder="d")

    def test_a_name_belongs_to_one_handle_until_that_is_detached(self):
        self.job(
            """
            other = fdsm.attach(); sea, ice = numpy.ones(9), numpy.zeros(9)
            block.protect("first", bytes_ := bytearray(1)); other.protect("heat", ice)
            for _ in "before", "after":
                assert "another handle" in refusal(block.protect, "heat", sea)
                assert "another handle" in refusal(block.unprotect, "heat")
                block.restore(); block.checkpoint(1)
            assert all(sea) and not any(ice)
            other.close(); block.protect("heat", sea); block.restore()
            assert not any(sea)
            """
        )

    def test_a_new_handle_or_a_child_does_not_roll_a_live_variable_back(self):
        self.job(
            """
            with fdsm.attach() as first:
                first.protect("u", u := numpy.zeros(900)); first.restore(); u += 1; first.checkpoint(1)
            u += 1
            if os.fork() == 0:
                (own := fdsm.attach()).protect("u", u)
                append("log", f"{u[0]} {refusal(own.checkpoint, 2)}"); os._exit(0)
            assert os.wait()[1] != 0 and "2.0 variable 'u' has been protected by" in open("log").read()
            with fdsm.attach() as second:
                second.protect("u", u)
                assert all(u == 2) and "only once" in refusal(second.checkpoint, 2) and second.restore() == 1
            u += 1; block.unprotect("u"); block.protect("u", u); block.checkpoint(2)
            assert block.restore() == 2 and all(u == 2)
            """,
            ranks=1,
        )

    def test_unless_the_program_goes_on_to_restore(self):
        source = """
            int main(int count, char** words) {
              fdsm_t* dsm; static long sum = 1;
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_protect(dsm, "sum", &sum, 8) && !fdsm_restore(dsm, 0));
              CHECK(++sum && !fdsm_checkpoint(dsm, 1) && ++sum && !fdsm_detach(dsm));
              CHECK(!fdsm_attach(0, &dsm) && !fdsm_protect(dsm, "sum", &sum, 8));
              if (count == 1) return fdsm_restore(dsm, 0) || sum != 2 || fdsm_checkpoint(dsm, 2);
              if (*words[1] == 'e')
                CHECK(fdsm_step(dsm, 2) == FDSM_INVALID && fdsm_checkpoint(dsm, 2) == FDSM_INVALID);
              if (*words[1] == '_') _exit(0);
              if (*words[1] == 'p') execlp("true", "true", NULL);
            }"""
        command = *self.command(1, "--fresh"), c_program(self.folder, source)
        run(*command)
        for end in "exit", "_exit", "program":
            status, output = attempt(*command, end)
            self.assertEqual((status, "cannot exit with 0: variable 'sum'" in output), (1, True), output)

    def test_a_new_handle_is_refused_whatever_the_variable_holds_and_whenever_it_began(self):
        self.job(
            """
            for is_early, held in (1, 0), (1, 1), (1, 5), (0, 0), (0, 1), (0, 5):
                with fdsm.attach() as first:
                    first.restore(); first.protect_new(name := f"u{is_early}{held}", u := numpy.ones(9))
                    u += 1; first.checkpoint(1)
                    if is_early:
                        first.restore()
                with fdsm.attach() as second:
                    u[:] = held; second.protect(name, u)
                    assert all(u == held) and "only once" in refusal(second.checkpoint, 2)
                    assert second.restore() == 1 and all(u == 2)
            """,
            ranks=1,
        )

    def test_so_is_a_child_whose_sibling_has_had_the_value(self):
        self.job(
            """
            block.restore(); block.protect("u", numpy.ones(9)); block.checkpoint(1); block.unprotect("u")
            block.restore(); ends = []
            for _ in range(2):
                if os.fork() == 0:
                    (own := fdsm.attach()).protect("u", u := numpy.zeros(9))
                    append("log", str(u[0])); os._exit(0)
                ends.append(os.waitstatus_to_exitcode(os.wait()[1]))
            assert ends == [0, 1] and open("log").read() == "1.00.0"
            """,
            ranks=1,
        )

    def test_each_handle_may_bring_its_own_values_or_restore(self):
        self.job(
            """
            block.restore(); u = numpy.zeros(9)
            for step in 1, 2:
                u += 1
                with fdsm.attach() as own:
                    own.protect_new("u", u); own.checkpoint(step)
            for step in 3, 4:
                with fdsm.attach() as own:
                    own.protect("u", u := numpy.zeros(9)); own.restore(); u += 1; own.checkpoint(step)
            assert all(u == 4)
            """,
            ranks=1,
        )

    def test_a_process_outside_a_job_may_use_two_handles(self):
        both = "other = fdsm.attach(sys.argv[1]); u, v = numpy.zeros((2, 900))\n"
        both += "block.protect('u', u); other.protect('v', v)\n"
        with cluster(self.dir, 5):
            for code in "u += 1; v += 2; other.checkpoint(3)", "block.restore(); assert all(u + v == 3)":
                with python_on(self.dir, 0, both + code) as process:
                    self.assertEqual(process.finish(), (0, ""))


class Room(ScriptTest):
    def test_a_block_that_is_too_small_says_so(self):
        self.job(
            """
            assert "--size" in refusal(block.protect, "huge", bytearray(17 << 20))
            block.array("first", 10 << 20, "u1"); block.restore()
            assert "--size" in refusal(block.protect, "large", bytearray(7 << 20))
            block.protect("small", bytearray(5 << 20))
            assert "no room" in refusal(block.array, "second", 2 << 20, "u1")
            block.array("third", 100); block.checkpoint(1)
            assert list(block.arrays()) == ["first", "third"]
            refusal(block.array, "#protected@0", 1)
            """,
            ranks=1,
        )

    def test_room_that_one_rank_has_freed_serves_another(self):
        self.job(
            """
            block.restore()
            for step in range(1, 7):
                block.protect("u", u := numpy.full(1_400_000 if rank == step % 3 else 30_000, step, "u1"))
                block.checkpoint(step)
            u[:] = 0
            assert block.restore() == 6 and (u == 6).all()
            """,
            ranks=3,
            size="4M",
        )

    def test_it_does_even_if_that_one_always_asks_first(self):
        self.job(
            """
            block.restore()
            for step in range(1, 5):
                for is_large in True, False:
                    if is_large == (rank == step % 3):
                        block.protect_new("u", bytearray(1_400_000 if is_large else 30_000))
                    block.barrier()
                block.checkpoint(step)
            """,
            ranks=3,
            size="4M",
        )

    def test_a_program_with_offsets_of_its_own_keeps_its_bytes(self):
        self.job(
            """
            raw = block.map(); u = numpy.ones(9000)
            block.protect("u", u); block.restore()
            raw[: 15 << 20 : 999] = 7
            block.checkpoint(1)
            assert all(raw[: 15 << 20 : 999] == 7)
            inside = int(numpy.flatnonzero(raw == 0x3F)[4000])
            raw[inside] = 9
            assert "block's end" in refusal(block.checkpoint, 2) and raw[inside] == 9
            u += 1
            assert block.restore() == 1 and all(u == 1)
            """,
            ranks=1,
        )
        full = "raw = block.map(); block.restore(); raw[-9] = 1; refusal(block.protect, 'u', bytearray(1))"
        self.job(full + "; assert raw[-(1 << 20) :].sum() == 1", "--fresh", ranks=1)

    def test_a_store_to_a_carried_copy_refuses_the_checkpoint(self):
        self.job("block.protect('u', u := numpy.full(9, 1.5)); block.restore(); block.checkpoint(1)", ranks=1)
        code = """
            cells = block.map().view("f8"); block.restore()
            cells[cells == 1.5] = 7
            assert "block's end" in refusal(block.checkpoint, 2)
            assert block.restore() == 1
            block.protect("u", u := numpy.zeros(9))
            assert all(u == 1.5)
            """
        self.job(code, "--resume", ranks=1)

    def test_a_store_to_a_copy_that_another_rank_has_just_taken(self):
        code = """
            end = block.map()[-(1 << 20) :].view("u8"); step, value = 123_456_789, 987_654_321
            if rank == 0:
                block.protect("u", u := numpy.full(9, value, "u8"))
            block.restore(); block.checkpoint(1)
            for take, wipes in (block.checkpoint, 0), (block.checkpoint_start, 0), (block.checkpoint, 1):
                stored = f"{os.environ['FDSM_ATTEMPT']} {take.__name__} {wipes}"
                if rank == 1 and os.fork() == 0:
                    while step not in end:  # The table is written last.
                        pass
                    end[slice(None) if wipes else end == value] = 0
                    append(stored, ""); os._exit(0)
                # The checkpoint waits for this rank's repeat.
                if rank == 2:
                    time_out(take, step); append(stored + " came", ""); await_file(stored)
                await_file(stored + " came")
                assert "block's end" in refusal(take, step)
                assert rank != 1 or os.wait()[1] == 0
                assert block.restore() == 1
            """
        self.job(code, ranks=3)
        self.job(code, "--fresh", "--no-lending", ranks=3)

    def test_a_checkpoint_that_has_timed_out_still_checks_the_copies(self):
        self.job(
            """
            import time
            cells = block.map()[-(1 << 20) :].view("f8")
            block.protect("u", u := numpy.full(9, rank + 1.5)); block.restore()
            for step in 1, 2:
                if rank == 0:
                    block.set_timeout(0.05)
                    try:
                        sys.exit(block.checkpoint(step) or "it did not wait")
                    except fdsm.Unknown:
                        block.set_timeout(None); append(f"late-{step}", "")
                while not os.path.exists(f"late-{step}"):
                    time.sleep(0.01)
                if step == 1:
                    block.checkpoint(step)
            if rank == 1:
                cells[cells == 1.5] = 7
            assert "block's end" in refusal(block.checkpoint, 2) and block.restore() == 1
            """
        )

    def test_a_store_to_the_last_page_leaves_no_checkpoint_that_cannot_be_restored(self):
        self.job(
            """
            raw = block.map(); block.keep_file("log")
            if block.restore() == 0:
                block.barrier(); raw[-4096:] = 7
                append("log", "x"); block.checkpoint(1); append("log", "y"); die()
            assert all(raw[-4096:] == 7)
            """
        )
        self.assertEqual(self.text(), "xx")


class Files(ScriptTest):
    WRITE = """
        block.keep_file("log")
        if block.restore() == 0:
            append("log", "kept,"); block.checkpoint(5); append("log", "after,")
        """

    def refused(self, code):
        command = FDSM, "run", "-n", 1, "--size", "16M", "--dir", "c", "--resume", "--", sys.executable, "-c"
        status, output = attempt(*command, PREAMBLE + textwrap.dedent(code), cwd=self.folder)
        self.assertEqual(status, 1, output)
        return output

    def test_old_text_stays_and_lines_before_the_first_checkpoint_do_not_double(self):
        (self.folder / "log").write_text("old,")
        code = """
            log = open("log", "r+"); log.seek(0, 2)
            block.keep_file("log"); log.write("heading,")
            if block.restore() == 0:
                log.write("one,")
                if first_time("early"):
                    log.flush(); die()
                block.checkpoint(1)
            block.keep_file("later"); append("later", "two,")
            if first_time("late"):
                die()
            log.write("two,"); log.close()
            """
        self.job(code, ranks=1)
        self.assertEqual((self.text(), self.text("later")), ("old,heading,one,two,", "two,"))
        self.assertEqual(self.text(".later.fdsm-cut"), "two,")
        self.job(code, "--fresh", ranks=1)
        self.assertEqual(self.text(), "old," + "heading,one,two," * 2)

    def test_a_file_that_was_replaced_shortened_or_removed_is_refused_until_it_is_let_go(self):
        log = self.folder / "log"
        for text in "another file, and a longer one", "ke", None:
            log.unlink(missing_ok=True)
            self.job(self.WRITE, "--fresh", ranks=1)
            log.write_text(text) if text else log.unlink()
            self.assertIn("fdsm let-go", self.refused(self.WRITE))
            run(FDSM, "let-go", log), self.job(self.WRITE, "--resume", ranks=1)
            self.assertEqual(self.text() if log.exists() else None, text)

    def test_a_rank_that_comes_back_to_its_first_hosts_disk_cuts_no_saved_line(self):
        code = """
            step = block.restore()
            block.keep_file("disk/log"); append("disk/log", str(step)); block.checkpoint(step + 1)
            """
        disk = self.folder / "disk"
        for host in "a", "b", "a":
            (self.folder / host).mkdir(exist_ok=True)
            (self.folder / host).rename(disk)
            if self.folder.joinpath("c").exists():
                self.assertIn("fdsm let-go", self.refused(code))
                run(FDSM, "let-go", disk / "log")
            self.job(code, "--resume", ranks=1)
            disk.rename(self.folder / host)
        self.assertEqual((self.text("a/log"), self.text("b/log")), ("02", "1"))

    def test_a_branch_does_not_cut_its_parents_file_and_the_parent_still_does(self):
        self.job(self.WRITE, "--archive", "a", ranks=1)
        output = self.job(self.WRITE, "--archive", "a", "--from", 5, ranks=1, folder="branch")
        self.assertIn("another job", output)
        self.assertEqual(self.text(), "kept,after,")
        self.job(self.WRITE, "--resume", ranks=1)
        self.assertEqual((self.text(), self.text(".log.fdsm-cut")), ("kept,", "after,"))

    def test_what_was_added_between_two_runs_is_set_aside(self):
        self.job(self.WRITE, ranks=1)
        with open(self.folder / "log", "a") as log:
            log.write("a remark")
        self.assertIn(".log.fdsm-cut", self.job(self.WRITE, "--resume", ranks=1))
        self.assertEqual((self.text(), self.text(".log.fdsm-cut")), ("kept,", "after,a remark"))

    def test_a_file_whose_folder_has_another_path_loses_no_saved_line(self):
        code = """
            log = os.readlink("where") + "/log"
            block.keep_file(log); step = block.restore()
            append(log, str(step)); block.checkpoint(step + 1); append(log, "x")
            """
        folder = self.folder / "new"
        folder.mkdir()
        for name in "a", "b", "a":
            folder = folder.rename(self.folder / name)
            (self.folder / "where").unlink(missing_ok=True)
            (self.folder / "where").symlink_to(name)
            self.job(code, "--resume", ranks=1)
        self.assertEqual(self.text("a/log"), "012x")

    def test_lines_before_the_first_restore_do_not_double(self):
        (self.folder / "log").write_text("old,")
        code = "block.keep_file('log'); append('log', 'heading,'); first_time('a') and die(); block.restore()"
        command = FDSM, "run", "-n", 2, "--size", "16M", "--dir", "c", "--"
        status, output = attempt(*command, sys.executable, "-c", PREAMBLE + code, cwd=self.folder)
        self.assertEqual(status, 137, output)
        self.job(code, "--continue")
        self.assertEqual(self.text(), "old,heading,heading,")

    def test_ranks_that_come_late_to_a_shared_file_cut_nothing_of_the_others(self):
        code = """
            first = block.restore()
            for step in first + 1, first + 2:
                for turn in reversed(range(block.ranks)):
                    if turn == rank:
                        block.keep_file("log"); append("log", f"{step}.{rank} ")
                    block.barrier()
                if step == first + 1:
                    block.checkpoint(step)
            """
        self.job(code, ranks=2)
        self.job(code, "--resume", ranks=3)
        self.job(code, "--resume", ranks=1)
        self.assertEqual(self.text(), "1.1 1.0 2.2 2.1 2.0 3.0 4.0 ")

    def test_what_is_no_regular_file_is_refused(self):
        os.mkfifo(self.folder / "pipe")
        self.job("for path in '', '.', 'pipe', 'no/folder': refusal(block.keep_file, path)", ranks=1)


class Kills(JobTest):
    def test_variables_and_logs_are_right_through_kills_of_ranks_and_nodes(self):
        job = self.enterContext(Background(*self.command(3), BUILD / "bin" / "test-protected", self.folder))
        job.await_line("passed")
        for kill in range(int(os.environ.get("KILLS", 6))):
            time.sleep(random.random() / 20)  # To vary the moment.
            os.kill((node_pid if kill % 2 else rank_pid)(self.dir, kill % 3), signal.SIGKILL)
            self.await_restart(job)
        output = self.finish(job)
        self.assertNotRegex(output, "REFUSED|left as it is")
        every = range(1, steps("ends", output)[0] + 1)
        for rank in range(3):
            self.assertEqual((self.folder / f"log{rank}").read_text().split(), list(map(str, every)))
        lines = (self.folder / "log").read_text().splitlines()
        self.assertCountEqual(lines, [f"{step} {rank}" for step in every for rank in range(3)])


class Fortran(JobTest):
    def test_variables_of_every_kind_and_a_unit_that_was_open_at_the_restore(self):
        output = run(*self.command(2), BUILD / "bin" / "test-protected-fortran", self.folder / "log")
        self.assertEqual(steps("began at", output), [5, 5], output)
        lines = (self.folder / "log").read_text().splitlines()
        self.assertEqual(lines, ["heading", *map(str, range(1, 11))])


if __name__ == "__main__":
    unittest.main()
