"""The units of a Fortran compiler other than gfortran: $FDSM_OTHER_FC, or else flang."""

import os
import shutil
import textwrap
import unittest

from known_issue import known_issue
from models import ModelTest
from user import BUILD, FDSM, SOURCE, attempt, run

FLANGS = (shutil.which(f"flang-{version}") for version in range(30, 19, -1))
COMPILER = os.environ.get("FDSM_OTHER_FC") or next(filter(None, FLANGS), None)
BINDING = SOURCE / "bindings" / "fortran"


class OtherCompilers(ModelTest):
    def compile(self):
        run(COMPILER, "-w", f"-I{BINDING}/runtimes/other", BINDING / "fdsm_c.f90", BINDING / "fdsm.f90",
            "model.f90", "-o", "model", f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-lfdsm",
            cwd=self.folder)

    def test_the_bindings_flush_comes_last_is_told_of_the_files_and_can_refuse_a_checkpoint(self):
        self.job(self.build("model.c", """
            static int pending, fails, is_told;
            int fdsm_flush_units(const char* paths, size_t bytes) {
              for (size_t at = 0; at < bytes; at += strlen(paths + at) + 1)
                is_told |= !strcmp(paths + at, "log");
              return bytes == 0 ? 0 : (pending = 0, fails);
            }
            static int fill(void* nothing) { return pending = 1, 0; }
            int main(void) {
              fdsm_t* dsm;
              CHECK(!fdsm_attach(NULL, &dsm) && fopen("log", "a"));
              CHECK(!fdsm_before_checkpoint(dsm, fill, NULL));
              const int refused = fdsm_keep_file(dsm, "shared") == FDSM_INVALID;
              CHECK(!refused || strstr(fdsm_last_error(), "only gfortran's units can append"));
              int count = refused;
              CHECK(!fdsm_restore(dsm, NULL));
              CHECK(!fdsm_allreduce(dsm, &count, 1, FDSM_INT32, FDSM_SUM) && count == 1);
              CHECK(!fdsm_checkpoint(dsm, 1) && !pending && is_told);
              fails = 1;
              CHECK(fdsm_checkpoint(dsm, 2) == FDSM_INVALID && strstr(fdsm_last_error(), "a Fortran unit"));
            }"""), ranks=2)

    @unittest.skipUnless(COMPILER, "it needs flang 20 or later")
    def test_units_kept_or_not_lose_no_line_however_they_were_opened(self):
        (self.folder / "model.f90").write_text(textwrap.dedent("""
            program model
              use fdsm
              implicit none
              type(fdsm_block) :: dsm
              integer(8) :: step
              integer :: units(4) = [0, 0, 1234, 54321], at
              logical :: is_first
              interface
                subroutine raise(signal) bind(c)
                  integer, value :: signal
                end subroutine
              end interface
              call dsm%attach()
              call dsm%keep_file('early'); call dsm%keep_file('late')
              open (newunit=units(1), file='./early', position='append')
              call dsm%restore(step)
              is_first = step == 0
              open (newunit=units(2), file='late', position='append')
              open (units(3), file='./loose', position='append')
              open (units(4), file='high', position='append')
              do while (step < 6)
                step = step + 1
                if (step == 3 .and. is_first) then
                  do at = 1, 2
                    write (units(at), '(a)') 'undone'; flush (units(at))
                  end do
                  call raise(9)
                end if
                do at = 1, 4
                  write (units(at), '(i0)') step
                end do
                print '(a, i0)', 'printed ', step
                if (mod(step, 2_8) == 0) call dsm%checkpoint(step)
              end do
              call dsm%detach()
            end program
            """))
        self.compile()
        self.assertEqual(self.job(["./model"]).count("printed"), 6)
        for name in "early", "late", "loose", "high":
            self.assertEqual(self.text(name), "1\n2\n3\n4\n5\n6\n", name)

    @unittest.skipUnless(COMPILER, "it needs flang 20 or later")
    def test_a_row_that_spans_a_checkpoint_is_right_or_refused_and_whole_rows_are_right(self):
        (self.folder / "model.f90").write_text(textwrap.dedent("""
            use fdsm
            type(fdsm_block) :: dsm
            integer(8) :: step
            call dsm%attach(); call dsm%restore(step)
            open (10, file='table', status='replace', action='write')
            open (11, file='stream', status='replace', access='stream', form='formatted')
            open (12, file='cells', status='replace', access='direct', form='formatted', recl=3)
            open (13, file='bytes', status='replace', access='stream')
            open (14, file='model.f90', position='append')
            open (15, file='unused')
            do step = 1, 28
              write (10, '(i3)', advance='no') step
              if (mod(step, 7_8) == 0) write (10, '(a)') ''
              write (11, '(i3)') step; write (12, '(i3)', rec=step) step; write (13) step
              if (mod(step, 7_8 + 3 * command_argument_count()) == 0) call dsm%checkpoint(step)
            end do
            call dsm%detach()
            end
            """))
        self.compile()
        for arguments in (), ("within",):
            command = FDSM, "run", "-n", 1, "--size", "16M", "--", "./model", *arguments
            status, output = attempt(*command, cwd=self.folder)
            if status != 0 and arguments:
                self.assertIn("unit 10 has an unfinished record", output)
            else:
                self.assertEqual((status, self.text("table").split()), (0, [*map(str, range(1, 29))]), output)
        with known_issue("flang-unfinished-record"):
            self.assertEqual(status, 0)


if __name__ == "__main__":
    unittest.main()
