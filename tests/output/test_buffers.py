"""A checkpoint and a restore reach every buffer of a kept file, and a failed write is never forgotten."""

import unittest

from known_issue import known_issue
from models import ModelTest, python

FORTRAN_LOG = """
    use fdsm
    type(fdsm_block) :: dsm
    integer(8) :: step, first
    call dsm%attach(); call dsm%keep_file('log'); call dsm%restore(first)
    open (newunit=log, file='log', position='append')
    do step = first + 1, 6
      write (log, '(i0)') step
      if (step == 3 .and. first == 0) call kill(getpid(), 9)
      if (step == 2) call dsm%checkpoint(step)
    end do
    call dsm%detach()
    end
    """


class Buffers(ModelTest):
    def test_a_named_stream_is_flushed_after_the_functions_of_every_handle(self):
        self.job(self.build("model.cpp", """
            #include <fdsm.hpp>
            #include <fstream>
            int main() {
              std::ofstream log{"log", std::ios::app};
              fdsm::Block older, block, newer;
              block.keep_file("log", log);
              for (auto* one : {&older, &block, &newer}) one->before_checkpoint([&] { log << "row,"; });
              if (block.restore() == 0) block.checkpoint(1), die_once();
            }"""))
        self.assertEqual(self.text(), "row," * 3)

    def test_going_back_runs_the_functions_even_if_one_fails_and_the_first_restore_does_not(self):
        self.job(python("""
            rows = []
            def veto():
                assert step != 3
            def write():
                append("log", "".join(rows) or "early"), rows.clear()
            block.keep_file("log"), block.before_checkpoint(veto), block.before_checkpoint(write)
            for last in 3, 6:
                for step in range(block.restore() + 1, last + 1):
                    rows.append(str(step)), step % 2 or block.checkpoint(step)
            """))
        self.assertEqual(self.text(), "123456")

    def test_python_files_that_are_frozen_wrapped_late_or_compressed(self):
        self.job(python("""
            import gc, gzip, io
            def main():
                raw = open("wrapped", "ab")
                for name in "wrapped", "frozen", "zipped":
                    block.keep_file(name)
                step = block.restore()
                frozen, zipped = open("frozen", "a"), gzip.open("zipped", "ab")
                gc.freeze()
                wrapped = io.TextIOWrapper(raw)
                count_to_six(step, lambda x: (frozen.write(x), wrapped.write(x), zipped.write(x.encode())))
                zipped.close(), append("unzipped", gzip.open("zipped", "rt").read())
            main()
            """))
        self.assertEqual([self.text(name) for name in ("wrapped", "frozen", "unzipped")], ["123456"] * 3)

    def test_what_a_handler_raises_as_a_function_begins_comes_after_the_checkpoint(self):
        self.job(python("""
            import ctypes, signal
            signal.signal(signal.SIGUSR1, lambda *_: 1 / 0)
            send = ctypes.cast(ctypes.CDLL(None)["raise"], fdsm._library.Callback)
            fdsm._library.c.fdsm_before_checkpoint(block._open.handle, send, signal.SIGUSR1)
            block.before_checkpoint(lambda: append("log", "ran,"))
            try:
                block.checkpoint(7)
            except ZeroDivisionError:
                append("log", str(block.restore()))
            """))
        self.assertEqual(self.text(), "ran,7")

    def test_a_buffer_of_cout_that_only_forwards_is_flushed(self):
        self.job(self.build("model.cpp", """
            #include <fdsm.hpp>
            #include <fstream>
            #include <iostream>
            struct Forwarder : std::streambuf {
              std::ofstream log{"log"};
              int overflow(int letter) override { return log.rdbuf()->sputc(letter); }
              int sync() override { return log.rdbuf()->pubsync(); }
            };
            int main() {
              fdsm::Block block;
              std::cout.rdbuf(new Forwarder), std::cout << "line";
              block.checkpoint(1), die_once();
            }"""), status=137)
        self.assertEqual(self.text(), "line")

    def test_layers_over_a_compressor_are_flushed_from_the_outside_in(self):
        self.job(python("""
            import gzip, io, zlib
            logs = {name: io.BufferedWriter(gzip.open(name, "ab")) for name in "0123456789"}
            for name, log in logs.items():
                block.keep_file(name)
            for log in logs.values():
                log.write(b"line")
            block.checkpoint(1)
            assert {zlib.decompressobj(31).decompress(open(name, "rb").read()) for name in logs} == {b"line"}
            """))

    def test_the_search_for_python_files_leaves_other_threads_tuples_alone(self):
        self.job(python("""
            from concurrent.futures import ThreadPoolExecutor
            log = open("log", "a"); block.keep_file("log"); sys.setswitchinterval(1e-4)
            work = ThreadPoolExecutor(1).submit(lambda: [tuple(x for x in "abc") for _ in range(500_000)])
            while not work.done():
                block.checkpoint(1)
            work.result()
            """))

    def test_all_ranks_run_their_functions_as_they_go_back_if_one_keeps_a_file(self):
        self.job(python("""
            block.rank or block.keep_file("log")
            block.before_checkpoint(block.barrier), block.restore(), block.restore()
            """), ranks=2)

    def test_a_failed_close_refuses_the_checkpoint(self):
        output = self.job(self.build("model.c", """
            int main(void) {
              fdsm_t* dsm;
              FILE* const log = fopen("log", "a");
              CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_keep_file(dsm, "log"));
              fill_disk(1), fputs("1", log), fclose(log), fill_disk(0);
              CHECK(fdsm_checkpoint(dsm, 1) == FDSM_OK);
            }"""), status=3)
        self.assertIn("log lacks output", output)

    def test_no_call_hides_a_failed_write(self):
        self.job(self.build("model.c", """
            #include <sys/sendfile.h>
            #include <sys/uio.h>
            int main(void) {
              fdsm_t* dsm;
              FILE* const log = fopen("log", "w");
              const struct iovec parts[] = {{"1", 1}, {"2", 1}};
              CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_keep_file(dsm, "log"));
              for (int way = 0; way < 7; way++) {
                CHECK(!fdsm_restore(dsm, NULL) && !fdsm_checkpoint(dsm, 1));
                fill_disk(1), setrlimit(RLIMIT_FSIZE, &(struct rlimit){1, RLIM_INFINITY});
                if (way == 0) CHECK(dprintf(fileno(log), "%d%.0f", 1, 2.0) < 0);
                if (way == 1) CHECK(write(fileno(log), "12", 2) == 1);
                if (way == 2) CHECK(writev(fileno(log), parts, 2) == 1);
                while (way == 3 && sendfile(fileno(log), open("model.c", O_RDONLY), NULL, 1) == 1) {}
                if (way == 4) fputs("12", log), fflush(log), clearerr(log);
                if (way == 5) fputs("12", log), rewind(log);
                if (way == 6) fputs("12", log), CHECK(freopen("log", "a", log));
                fill_disk(0), CHECK(fdsm_checkpoint(dsm, 2) == FDSM_INVALID);
              }
              return fdsm_restore(dsm, NULL) || dprintf(fileno(log), "%s %.1f", "fine", 0.5) != 8;
            }"""))
        self.assertEqual(self.text(), "fine 0.5")

    def test_a_compressor_that_has_no_flush_begins_a_new_stream_if_its_format_allows(self):
        self.job(python("""
            import bz2, lzma
            logs = {kind: kind.open(kind.__name__, "at") for kind in (bz2, lzma)}
            for kind, log in logs.items():
                block.keep_file(kind.__name__), log.write("heading,")
            count_to_six(block.restore(), lambda x: [log.write(x) for log in logs.values()])
            for kind, log in logs.items():
                log.close()
                assert kind.open(kind.__name__, "rt").read() == "heading,123456"
            """))
        self.assertIn("only in the xz format", self.job(python("""
            import lzma
            block.keep_file("log"); log = lzma.open("log", "at", format=lzma.FORMAT_ALONE)
            log.write("line"), block.checkpoint(1)
            """), "--fresh", status=1))

    def test_a_checkpoint_within_a_frame_of_zstd_or_lz4_is_refused(self):
        self.job(python("""
            import contextlib, subprocess
            block.restore()
            for tool in "zstd", "zstd --no-check", "lz4 -B4 -BX --content-size", "lz4 --no-frame-crc":
                block.keep_file(tool); log = open(tool, "ab")
                for text in b"a line", os.urandom(200000) + bytes(300000):
                    open("text", "wb").write(text)
                    frame = subprocess.check_output([*tool.split(), "-c", "text"])
                    log.write(frame[:-1])
                    with contextlib.suppress(fdsm.Invalid):
                        block.checkpoint(1), sys.exit("it was not refused")
                    log.write(frame[-1:]), block.checkpoint(1)
            """))

    def test_rows_that_a_function_appends_are_flushed_though_it_was_given_after_a_checkpoint(self):
        self.job(python("""
            import tables
            step = block.restore(); file = tables.open_file("out", "a")
            if step == 0:
                row = file.create_table("/", "steps", {"x": tables.Int64Col()}).row
                block.checkpoint(1), block.before_checkpoint(row.append), block.checkpoint(2), die_once()
            assert file.root.steps.nrows == 1
            """))

    def test_rows_that_pytables_holds_are_flushed(self):
        self.job(python("""
            import tables
            step = block.restore(); file = tables.open_file("out", "a")
            table = file.root.steps if step else file.create_table("/", "steps", {"x": tables.Int64Col()})
            table.truncate(step), table.row, __import__("gc").freeze()
            count_to_six(step, lambda x: (table.row.__setitem__("x", int(x)), table.row.append()))
            file.flush()
            assert list(table.col("x")) == [1, 2, 3, 4, 5, 6]
            """))
        self.remove("died")
        self.job(python("""
            import tables
            step = block.restore(); table = tables.open_file("out", "a").root.steps
            rows = table.iterrows(step, 6)
            count_to_six(step, lambda x: (next(rows).__setitem__("x", 7), rows.update()))
            list(rows), table.flush()
            print(*table.col("x"), file=open("updated", "w"), flush=True)
            """), "--fresh")
        updated = (self.folder / "updated").read_text().split()
        with known_issue("pytables-updates-lost"):
            self.assertEqual(updated, ["7"] * 6)

    def test_a_fortran_streams_open_record_is_flushed_and_its_tabs_and_reads_are_as_without(self):
        source = """
            use fdsm
            type(fdsm_block) :: dsm
            character :: letter
            call dsm%attach(); call dsm%keep_file('log')
            open (10, file='input', access='stream', form='formatted')
            open (newunit=i, file='log', access='stream', form='formatted', position='append')
            do n = 1, 3
              read (10, '(1x, a)', advance='no') letter
              write (i, '(t2, a)', advance='no') letter
              call dsm%checkpoint(1_8)
            end do
            call kill(getpid(), 9)
            end"""
        (self.folder / "input").write_text("abcdef\n")
        for flags in (), ("-static-libgfortran",):
            self.remove("log")
            self.job(self.build("model.f90", source, *flags), "--fresh", "--max-restarts", 0, status=137)
            self.assertEqual(self.text(), " b d f")

    def test_a_static_fortran_runtime_is_flushed(self):
        self.job(self.build("model.f90", FORTRAN_LOG, "-static-libgfortran"))
        self.assertEqual(self.text().split(), list("123456"))

    def test_a_static_fortran_runtime_that_lacks_its_flush_is_refused_with_advice_that_works(self):
        (self.folder / "main.c").write_text("""
            #include <fdsm.h>
            int note(void), raise(int);
            int main(void) {
              fdsm_t* dsm;
              if (fdsm_attach(0, &dsm) || fdsm_keep_file(dsm, "log"))
                return __builtin_puts(fdsm_last_error()), 3;
              return note(), fdsm_checkpoint(dsm, 1), raise(9);
            }""")
        source = "subroutine note() bind(c); open (newunit=i, file='log'); write (i, '(a)') 'line'; end"
        output = self.job(self.build("note.f90", source, "main.c", "-static-libgfortran"), status=3)
        advice = output.split("link with ")[1].split(", ")[0]
        model = self.build("note.f90", source, "main.c", "-static-libgfortran", advice)
        self.job(model, "--fresh", status=137)
        self.assertEqual(self.text(), "line\n")

    def test_fortran_units_that_cannot_be_looked_for_refuse_the_checkpoint(self):
        model = self.build("model.f90", """
            use fdsm
            type(fdsm_block) :: dsm
            call dsm%attach(); call dsm%checkpoint(1_8)
            do
              open (newunit=i, status='scratch', iostat=j)
              if (j /= 0) exit
            end do
            call dsm%checkpoint(2_8)
            end""")
        output = self.job(("sh", "-c", 'ulimit -n 200; exec "$0"', *model), status=1)
        self.assertIn("cannot list the process's files", output)

    def test_fortran_keeps_what_it_has_read_from_a_pipe_and_its_other_units_are_flushed(self):
        model = self.build("model.f90", """
            use fdsm
            type(fdsm_block) :: dsm
            character :: letter
            call dsm%attach()
            open (10, file='/dev/stdin', access='stream', action='read')
            open (1000, file='log', access='stream')
            do i = 1, 3
              read (10) letter
              write (1000) letter
              call dsm%checkpoint(1_8)
            end do
            call kill(getpid(), 9)
            end""")
        self.job(("sh", "-c", 'echo abcdef | "$0"', *model), status=137)
        self.assertEqual(self.text(), "abc")

    def test_a_failed_write_refuses_checkpoints_until_a_restore(self):
        self.job(self.build("model.c", """
            int main(void) {
              fdsm_t* dsm;
              FILE* const log = fopen("log", "a");
              CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_keep_file(dsm, "log") && !fdsm_restore(dsm, NULL));
              fputs("1", log), CHECK(fdsm_checkpoint(dsm, 1) == FDSM_OK);
              fill_disk(1), fputs("2", log), fflush(log), fill_disk(0);
              for (int i = 0; i < 2; i++) fputs("3", log), CHECK(fdsm_checkpoint(dsm, 3) == FDSM_INVALID);
              CHECK(fdsm_restore(dsm, NULL) == FDSM_OK);
              fputs("23", log), CHECK(!fdsm_checkpoint(dsm, 3) && !fdsm_detach(dsm));
            }"""))
        self.assertEqual(self.text(), "123")

    def test_a_disk_that_fills_after_the_last_checkpoint_or_after_the_detach_fails_the_job(self):
        model = self.build("model.c", """
            int main(int count, char** words) {
              fdsm_t* dsm;
              FILE* const log = fopen("log", "a");
              CHECK(!fdsm_attach(NULL, &dsm) && !fdsm_keep_file(dsm, "log") && !fdsm_restore(dsm, NULL));
              fputs("last step", log), fill_disk(count > 1);
              CHECK(fdsm_detach(dsm) == (count > 1 ? FDSM_INVALID : FDSM_OK));
              fputs("summary", log), fill_disk(1);
            }""")
        for words in [], ["early"]:
            self.assertIn("log lacks output", self.job((*model, *words), "--fresh", status=1))


if __name__ == "__main__":
    unittest.main()
