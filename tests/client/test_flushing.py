"""What a process has written before a checkpoint is there after it has been killed."""

import os
import shutil
import signal
import struct
import subprocess
import sys
import unittest

import fdsm
from user import BUILD, FDSM, SOURCE, UserTest, attempt, cluster, run, socket_of

C_HEAD = r"""
#include <dlfcn.h>
#include <fdsm.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define CHECK(it) ((it) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, fdsm_last_error()), exit(1)))
static fdsm_t* dsm;
__attribute__((constructor)) static void attach(void) { CHECK(fdsm_attach(NULL, &dsm) == FDSM_OK); }
static void checkpoint_and_die(void) {
  CHECK(fdsm_checkpoint(dsm, 1) == FDSM_OK);
  raise(SIGKILL);
}
"""

NETCDF = r"""
#include <netcdf.h>
int define(const char* name, int format) {
  int file, time, variable;
  if (nc_create(name, format, &file) || nc_def_dim(file, "time", NC_UNLIMITED, &time) ||
      nc_def_var(file, "energy", NC_INT, 1, &time, &variable))
    __builtin_abort();
  return file;
}
void append(int file) {
  if (nc_enddef(file) || nc_put_var1_int(file, 0, &(size_t){2}, &(int){42})) __builtin_abort();
}
"""

NETCDF_READER = r"""
#include <netcdf.h>
int main(int, char** words) {
  int file, value = 0;
  size_t record = 2;
  return nc_open(words[1], NC_NOWRITE, &file) || nc_get_var1_int(file, 0, &record, &value) || value != 42;
}
"""

FORTRAN = """
program writer
  use fdsm
  use omp_lib
  use, intrinsic :: iso_fortran_env
  implicit none
  type(fdsm_block) :: dsm
  integer :: log, input, others(200)
  character(8) :: text
  call dsm%attach()
  call dsm%before_checkpoint(announce)
  do input = 1, size(others)
    open(newunit=others(input), status='scratch')
  end do
  open(newunit=log, file='new')
  do input = 1, size(others)
    close(others(input))
  end do
  write(text, '(i0)') log
  open(1234, file='numbered', access='stream')
  !$omp parallel num_threads(2)
  if (omp_get_thread_num() == 1) read *, input
  call sleep(1)
  write(log, '(a)', advance='no') 'half a line'
  write(1234) 'bytes'
  print '(a)', 'printed'
  write(error_unit, *) taken()
  !$omp end parallel
contains
  subroutine announce()
    print '(a)', 'announced'
  end subroutine
  integer function taken()
    call dsm%checkpoint(1_int64)
    call kill(getpid(), 9)
    taken = 0
  end function
end program
"""

ASYNCHRONOUS = """
program writer
  use fdsm
  use omp_lib
  use, intrinsic :: iso_fortran_env
  implicit none
  type(fdsm_block) :: dsm
  integer :: units(0:1) = 1234, step, at
  integer, asynchronous :: field(20000, 100)
  field = spread([(step, step = 1, 100)], 1, 20000)
  call dsm%attach()
  open(units(0), file='own', access='stream', asynchronous='yes')
  open(newunit=units(1), file='other', access='stream', asynchronous='yes')
  !$omp parallel num_threads(2) private(step, at)
  do step = 1, 100
    write(units(omp_get_thread_num()), asynchronous='yes') (field(at, step), at = 1, 20000)
    if (omp_get_thread_num() == 0 .and. step < 100) call dsm%checkpoint(int(step, int64))
  end do
  !$omp end parallel
  call dsm%checkpoint(100_int64)
  call kill(getpid(), 9)
end program
"""


def flags_of(package):
    return run("pkg-config", "--cflags", "--libs", package).split()


class Flushing(UserTest):
    def setUp(self):
        super().setUp()
        self.socket = socket_of(self.enterContext(cluster(self.folder / "cluster", nodes=5)))
        self.environment = {**os.environ, "FDSM_SOCKET": str(self.socket)}
        self.environment.pop("PYTHONUNBUFFERED", None)

    def build(self, name, source, *flags):
        path = self.folder / name
        path.write_text(source)
        compiler = {".c": "cc", ".cpp": "c++", ".f90": "gfortran"}[path.suffix]
        libraries = [f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-lfdsm"]
        run(compiler, path, "-o", path.stem, f"-I{SOURCE}/include", *flags, *libraries, cwd=self.folder)
        return self.folder / path.stem

    def output_of(self, *command, status=-signal.SIGKILL):
        """Its standard input is a pipe that stays open and empty."""
        outlet, inlet = os.pipe()
        with open(self.folder / "out", "w") as out, open(outlet) as source, open(inlet, "w"):
            ended = subprocess.run(
                command, stdin=source, stdout=out, stderr=subprocess.PIPE, text=True, env=self.environment,
                cwd=self.folder, timeout=60,
            )
        self.assertEqual(ended.returncode, status, ended.stderr)
        return self.text_of("out")

    def text_of(self, name):
        return (self.folder / name).read_text()

    def test_files_beside_a_thread_that_waits_for_input_and_others_that_flood_files(self):
        program = self.build("files.c", C_HEAD + r"""
            static void* await_input(void* same) { return getchar(), same; }
            static _Atomic int floods;
            static void* flood(void* file) { for (++floods;;) fprintf(file, "%f %f\n", 0.5, 3e10); }
            int main(void) {
              pthread_t thread;
              pthread_create(&thread, NULL, await_input, NULL);
              pthread_create(&thread, NULL, flood, popen("while read -r line; do :; done", "w"));
              for (int count = 0; count < 16; ++count)
                pthread_create(&thread, NULL, flood, fopen("/dev/null", "w"));
              while (floods < 17) usleep(1000);
              while (ftrylockfile(stdin) == 0) funlockfile(stdin), usleep(1000);
              printf("printed");
              fputs("logged", fopen("log", "w"));
              checkpoint_and_die();
            }""")
        self.assertEqual((self.output_of(program), self.text_of("log")), ("printed", "logged"))

    def test_a_flush_that_fails_takes_no_checkpoint_unless_nobody_wants_the_output(self):
        program = self.build("full.c", C_HEAD + r"""
            int main(void) {
              int ends[2];
              uint64_t step;
              CHECK(pipe(ends) == 0 && close(ends[0]) == 0);
              fputs("unread", fdopen(ends[1], "w"));
              FILE* const closed = fopen("closed", "w");
              CHECK(fputs("closed", closed) >= 0 && close(fileno(closed)) == 0);
              CHECK(fdsm_checkpoint(dsm, 1) == FDSM_OK);
              fputs("lost", fopen("/dev/full", "w"));
              CHECK(fdsm_checkpoint_start(dsm, 2) == FDSM_INVALID);
              puts(fdsm_last_error());
              CHECK(fdsm_restore(dsm, &step) == FDSM_OK && step == 1);
            }""")
        self.assertIn("No space left on device", self.output_of(program, status=0))

    def test_a_full_pipe_loses_nothing_to_a_signal_or_for_not_blocking(self):
        program = self.build("pipe.c", C_HEAD + r"""
            #include <fcntl.h>
            static int ends[2];
            static pthread_t first;
            static void ignore(int number) {}
            static void* drain(void* same) {
              for (int count = 0; count < 100; ++count) pthread_kill(first, SIGUSR1), usleep(1000);
              for (char letter = 0; letter != '!';) CHECK(read(ends[0], &letter, 1) == 1);
              return same;
            }
            int main(int count, char** words) {
              pthread_t reader;
              first = pthread_self();
              CHECK(!sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, NULL) && !pipe(ends));
              fcntl(ends[1], F_SETFL, O_NONBLOCK);
              while (write(ends[1], "filling.", 8) > 0) {}
              if (count == 1) fcntl(ends[1], F_SETFL, 0);
              fputs("!", fdopen(ends[1], "w"));
              CHECK(!pthread_create(&reader, NULL, drain, NULL) && fdsm_checkpoint(dsm, 1) == FDSM_OK);
              return pthread_join(reader, NULL);
            }""")
        self.output_of(program, status=0)
        self.output_of(program, "without blocking", status=0)

    def test_functions_run_in_order_for_every_handle_until_they_are_removed(self):
        program = self.build("functions.c", C_HEAD + r"""
            static int say(void* text) { return fputs(text, stdout) < 0; }
            static int refuse(void* nothing) { return 7; }
            static int nest(void* nothing) {
              return fdsm_write(dsm, 0, "x", 1) != FDSM_OK || fdsm_checkpoint(dsm, 9) != FDSM_INVALID;
            }
            int main(void) {
              fdsm_t *other, *gone;
              CHECK(!fdsm_attach(NULL, &other) && !fdsm_attach(NULL, &gone));
              CHECK(!fdsm_before_checkpoint(dsm, refuse, &other) && fdsm_checkpoint(dsm, 1) == FDSM_INVALID);
              CHECK(strstr(fdsm_last_error(), "returned 7") && !fdsm_before_checkpoint(dsm, NULL, &other));
              CHECK(!fdsm_before_checkpoint(gone, say, "gone") && !fdsm_detach(gone));
              CHECK(!fdsm_before_checkpoint(other, say, "one "));
              CHECK(!fdsm_before_checkpoint(other, say, "two"));
              CHECK(!fdsm_before_checkpoint(dsm, nest, NULL));
              checkpoint_and_die();
            }""")
        self.assertEqual(self.output_of(program), "one two")

    def test_cxx_streams_and_functions(self):
        program = self.build("streams.cpp", r"""
            #include <csignal>
            #include <fdsm.hpp>
            #include <fstream>
            #include <iostream>
            int main() {
              std::ios::sync_with_stdio(false);
              std::ofstream log{"log"};
              bool throws = true;
              fdsm::Block first;
              first.before_checkpoint([&] { std::exchange(throws, false) ? throw 7 : log.flush(); });
              fdsm::Block block = std::move(first);
              try {
                block.checkpoint(1);
              } catch (const int number) {
                std::cout << number;
              }
              log << "logged";
              block.checkpoint_start(1);
              std::raise(SIGKILL);
            }""", "-std=c++20")
        self.assertEqual((self.output_of(program), self.text_of("log")), ("7", "logged"))

    @unittest.skipUnless(shutil.which("gfortran"), "it needs gfortran")
    def test_fortran_units_from_inside_a_statement_and_beside_a_thread_that_reads(self):
        module, library = next(BUILD.rglob("fdsm.mod")).parent, next(BUILD.rglob("libfdsm_fortran.a"))
        program = self.build("units.f90", FORTRAN, "-fopenmp", f"-I{module}", library)
        self.assertEqual(self.output_of(program), "printed\nannounced\n")
        self.assertEqual((self.text_of("new"), self.text_of("numbered")), ("half a line", "bytes"))

    @unittest.skipUnless(shutil.which("gfortran"), "it needs gfortran")
    def test_asynchronous_fortran_writes_of_any_thread_come_out_whole(self):
        module, library = next(BUILD.rglob("fdsm.mod")).parent, next(BUILD.rglob("libfdsm_fortran.a"))
        self.output_of(self.build("later.f90", ASYNCHRONOUS, "-fopenmp", f"-I{module}", library))
        expected = b"".join(struct.pack("i", step) * 20000 for step in range(1, 101))
        for name in ("own", "other"):
            self.assertTrue((self.folder / name).read_bytes() == expected, name)

    def test_python_with_runtimes_that_it_loads_later_and_locally(self):
        plugin = self.build("plugin.cpp", r"""
            #include <iostream>
            extern "C" void say() { std::ios::sync_with_stdio(false), std::cout << "plugin"; }
            """, "-shared", "-fPIC")
        history = self.build("history.c", NETCDF, "-shared", "-fPIC", *flags_of("netcdf"))
        output = self.output_of(sys.executable, "-c", f"""if True:
            import ctypes, fdsm, os
            block = fdsm.attach()
            log = open("log", "w")
            block.before_checkpoint(log.flush)
            block.checkpoint(1)
            print("printed", end=" ")
            log.write("logged")
            ctypes.CDLL({str(plugin)!r}).say()
            history = ctypes.CDLL({str(history)!r})
            history.append(history.define(b"history.nc", 0))
            block.checkpoint(2)
            os.kill(os.getpid(), 9)""")
        self.assertEqual((output, self.text_of("log")), ("printed plugin", "logged"))
        run(self.build("reader.cpp", NETCDF_READER, *flags_of("netcdf")), self.folder / "history.nc")

    def test_python_hears_what_a_function_or_a_flush_raises_and_minds_no_closed_stream(self):
        output = self.output_of(sys.executable, "-c", """if True:
            import fdsm, os, sys
            block = fdsm.attach()
            def attempt():
                try:
                    block.checkpoint(1)
                    os.write(1, b"taken ")
                except BaseException as error:
                    os.write(1, type(error).__name__.encode() + b" ")
            class Interrupted:
                def flush(self):
                    raise KeyboardInterrupt
            closed, full = open("closed", "w"), open("/dev/full", "w")
            closed.close()
            full.write("lost")
            for sys.stdout in (None, closed, object(), full, Interrupted()):
                attempt()
            sys.stdout = None
            block.before_checkpoint(lambda: 1 / 0)
            attempt()
            os._exit(0)""", status=0)
        self.assertEqual(output, "taken taken taken Invalid KeyboardInterrupt ZeroDivisionError ")

    def test_netcdf_files_of_each_format_and_none_leaves_define_mode(self):
        program = self.build("formats.c", C_HEAD + NETCDF + r"""
            int main(void) {
              const int first = define("closed.nc", 0);
              const int files[] = {define("0.nc", 0), define("1.nc", NC_64BIT_DATA),
                                   define("2.nc", NC_NETCDF4), define("3.nc", NC_NETCDF4 | NC_CLASSIC_MODEL)};
              CHECK(nc_close(first) == 0 && fdsm_checkpoint(dsm, 0) == FDSM_OK);
              for (int index = 0; index < 4; ++index) append(files[index]);
              checkpoint_and_die();
            }""", *flags_of("netcdf"))
        self.output_of(program)
        reader = self.build("reader.cpp", NETCDF_READER, *flags_of("netcdf"))
        for index in range(4):
            run(reader, self.folder / f"{index}.nc")

    def test_a_thread_that_writes_netcdf_throughout_the_checkpoints_is_not_disturbed(self):
        source = C_HEAD + NETCDF + r"""
            static _Atomic int stops;
            static void* write_files(void* same) {
              for (int round = 0; !stops; ++round) {
                const int file = define("busy.nc", round % 2 ? NC_NETCDF4 : 0);
                int values[500];
                if (round % 2) CHECK(!usleep(300) && !nc_def_var_deflate(file, 0, 0, 1, 1));
                CHECK(nc_put_att_double(file, 0, "scale", NC_DOUBLE, 1, &(double){0.5}) == 0);
                if (round % 2) {
                  float share = 0;
                  CHECK(!nc_set_var_chunk_cache(file, 0, 1 << 20, 101, 0.25f));
                  CHECK(!nc_get_var_chunk_cache(file, 0, NULL, NULL, &share) && share == 0.25f);
                }
                append(file);
                for (size_t at = 0; at < 500; ++at) CHECK(!nc_put_var1_int(file, 0, &at, &(int){at}));
                CHECK(!nc_get_varm_int(file, 0, &(size_t){0}, &(size_t){500}, NULL, &(ptrdiff_t){1}, values));
                for (int at = 0; at < 500; ++at) CHECK(values[at] == at);
                CHECK(nc_close(file) == 0);
              }
              return same;
            }
            int main(void) {
              pthread_t writer;
              CHECK(!fdsm_restore(dsm, NULL) && !pthread_create(&writer, NULL, write_files, NULL));
              for (int step = 1; step < 300; ++step) CHECK(fdsm_checkpoint(dsm, step) == FDSM_OK);
              stops = 1;
              return pthread_join(writer, NULL);
            }"""
        for binding in ("lazy", "now"):
            self.output_of(self.build("busy.c", source, f"-Wl,-z,{binding}", *flags_of("netcdf")), status=0)

    def test_an_hdf5_file_that_only_a_dataset_keeps_open_however_the_library_is_linked(self):
        source = C_HEAD + r"""
            #include <hdf5.h>
            int main(int count, char** words) {
              int value = count == 1 ? 42 : 0;
              if (count > 1) {
                const hid_t data = H5Dopen2(H5Fopen("data.h5", H5F_ACC_RDONLY, 0), "energy", 0);
                CHECK(H5Dread(data, H5T_NATIVE_INT, 0, 0, 0, &value) >= 0 && !fdsm_checkpoint(dsm, 2));
                return printf("%d", value) < 0;
              }
              const hid_t file = H5Fcreate("data.h5", H5F_ACC_TRUNC, 0, 0);
              const hid_t data = H5Dcreate2(file, "energy", H5T_NATIVE_INT, H5Screate(H5S_SCALAR), 0, 0, 0);
              CHECK(H5Fclose(file) >= 0 && H5Dwrite(data, H5T_NATIVE_INT, 0, 0, 0, &value) >= 0);
              checkpoint_and_die();
            }"""
        shared = flags_of("hdf5-serial")
        static = ["-Wl,-Bstatic", *shared, "-Wl,-Bdynamic", "-lcrypto", "-lcurl", "-lsz", "-lz", "-lm"]
        for flags in (shared, static):
            with self.subTest(flags[0]):
                program = self.build("data.c", source, *flags)
                self.output_of(program)
                self.assertEqual(self.output_of(program, "read", status=0), "42")

    def test_a_forked_child_flushes_its_own_files_and_leaves_its_parents_alone(self):
        program = self.build("child.c", C_HEAD + NETCDF + r"""
            #include <sys/wait.h>
            int main(void) {
              const int files[] = {define("0.nc", 0), define("1.nc", NC_NETCDF4)};
              int ends[2], status;
              for (int at = 0; at < 2; ++at)
                CHECK(!nc_enddef(files[at]) && !nc_put_var1_int(files[at], 0, &(size_t){0}, &at));
              CHECK(pipe(ends) == 0 && fopen("2.nc", "w+"));
              if (fork() == 0) {
                CHECK(read(ends[0], &status, 1) == 1 && fdsm_attach(NULL, &dsm) == FDSM_OK);
                append(define("2.nc", 0));
                CHECK(fdsm_checkpoint(dsm, 1) == FDSM_INVALID && chdir("/") == 0);
                CHECK(fdsm_checkpoint(dsm, 1) == FDSM_INVALID && !setenv("FDSM_FLUSH", "guarded", 1));
                checkpoint_and_die();
              }
              for (int at = 0; at < 2; ++at)
                CHECK(!nc_put_var1_int(files[at], 0, &(size_t){2}, &(int){42}) && !nc_close(files[at]));
              return write(ends[1], "", 1) != 1 || wait(&status) < 0 || status != SIGKILL;
            }""", *flags_of("netcdf"))
        self.output_of(program, status=0)
        reader = self.build("reader.cpp", NETCDF_READER, *flags_of("netcdf"))
        for index in range(3):
            run(reader, self.folder / f"{index}.nc")

    def test_a_forked_child_flushes_the_inherited_files_that_it_has_written_to(self):
        program = self.build("heir.c", C_HEAD + NETCDF + r"""
            #include <hdf5.h>
            #include <sys/wait.h>
            int main(void) {
              const int files[] = {define("0.nc", 0), define("1.nc", NC_NETCDF4)};
              const hid_t plain = H5Fcreate("2.h5", H5F_ACC_TRUNC, 0, 0);
              int status;
              if (fork() != 0) _exit(wait(&status) < 0 || status != SIGKILL);
              append(files[0]), append(files[1]), H5Gcreate2(plain, "energy", 0, 0, 0);
              CHECK(fdsm_attach(NULL, &dsm) == FDSM_OK);
              checkpoint_and_die();
            }""", *flags_of("netcdf"), *flags_of("hdf5-serial"))
        self.output_of(program, status=0)
        reader = self.build("reader.cpp", NETCDF_READER, *flags_of("netcdf"))
        for index in range(2):
            run(reader, self.folder / f"{index}.nc")
        self.assertIn(b"energy", (self.folder / "2.h5").read_bytes())

    def test_a_forked_childs_writes_that_pass_no_gate_are_never_left_out_of_a_checkpoint(self):
        program = self.build("unseen.c", C_HEAD + NETCDF + r"""
            #include <hdf5.h>
            #include <sys/wait.h>
            #define UNGATED(function) ((__typeof__(&function))dlsym(NULL, #function))
            int main(int count, char** words) {
              const int file = count == 1 ? define("0.nc", 0) : -1;
              const hid_t plain = count == 1 ? -1 : H5Fcreate("1.h5", H5F_ACC_TRUNC, 0, 0);
              int status = nc_enddef(file);
              if (fork() != 0) _exit(wait(&status) < 0 || status != SIGKILL);
              if (count == 1) UNGATED(nc_put_var1_int)(file, 0, &(size_t){2}, &(int){42});
              if (count == 2) UNGATED(H5Gcreate2)(plain, "energy", 0, 0, 0);
              CHECK(fdsm_attach(NULL, &dsm) == FDSM_OK && fdsm_checkpoint(dsm, 1) == FDSM_INVALID);
              puts(fdsm_last_error());
              setenv("FDSM_FLUSH", "all", 1);
              checkpoint_and_die();
            }""", *flags_of("netcdf"), *flags_of("hdf5-serial"))
        self.assertIn("0.nc (inherited through fork)", self.output_of(program, status=0))
        run(self.build("reader.cpp", NETCDF_READER, *flags_of("netcdf")), self.folder / "0.nc")
        self.assertIn("1.h5 (inherited through fork)", self.output_of(program, "hdf5", status=0))
        self.assertIn(b"energy", (self.folder / "1.h5").read_bytes())

    def test_the_latest_attributes_and_variables_with_no_data_yet(self):
        self.output_of(self.build("attributes.c", C_HEAD + NETCDF + r"""
            int main(void) {
              const int files[] = {define("0.nc", 0), define("1.nc", NC_NETCDF4), define("2.nc", NC_NETCDF4)};
              for (int at = 0; at < 3; ++at) {
                CHECK(!nc_put_att_text(files[at], NC_GLOBAL, "step", 6, "oldest"));
                append(files[at]);
                CHECK(at == 2 || !nc_redef(files[at]));
                CHECK(!nc_put_att_text(files[at], NC_GLOBAL, "step", 6, "latest"));
              }
              define("new.nc", NC_NETCDF4);
              checkpoint_and_die();
            }""", *flags_of("netcdf")))
        for name, text in {"0": b"latest", "1": b"latest", "2": b"latest", "new": b"energy"}.items():
            self.assertIn(text, (self.folder / f"{name}.nc").read_bytes(), name)

    def test_a_thread_that_prints_to_an_unsynchronised_cout_has_each_line_once(self):
        program = self.build("lines.cpp", r"""
            #include <atomic>
            #include <fdsm.hpp>
            #include <iostream>
            #include <thread>
            int main() {
              std::ios::sync_with_stdio(false);
              fdsm::Block block;
              std::atomic<bool> stops = false;
              std::jthread printer{[&] {
                for (int line = 0; !stops && line < 1000000; ++line) std::cout << line << '\n';
              }};
              for (int step = 1; step < 200; ++step) block.checkpoint(step);
              stops = true;
            }""", "-std=c++20")
        lines = self.output_of(program, status=0).splitlines()
        self.assertTrue(lines == [str(line) for line in range(len(lines))])

    def test_what_has_no_lock_is_refused_beside_another_thread_until_the_program_says_what_it_means(self):
        program = self.build("linked.cpp", C_HEAD + r"""
            #include <fstream>
            #include <iostream>
            #include <thread>
            static int files, syncs;
            extern "C" {
            int count_NCList() { return files; }
            int nc_sync(int) { return ++syncs, 0; }
            int nc_enddef(int) { return -38; }
            int nc_set_fill(int, int, int*) { return 0; }
            int nc_inq_path(int, size_t*, char*) { return 0; }
            const char* nc_strerror(int) { return ""; }
            int nc_inq_format_extended(int, int*, int*) { return 0; }
            }
            static bool is_refused(const char* why) {
              return fdsm_checkpoint(dsm, 2) == FDSM_INVALID && strstr(fdsm_last_error(), why);
            }
            int main() {
            #pragma omp parallel num_threads(2)
              files = 1;
              std::thread{[] {}}.join();
              CHECK(fdsm_checkpoint(dsm, 1) == FDSM_OK && syncs == 1);
              static volatile bool runs;
              std::thread{[] { runs = true, pause(); }}.detach();
              while (!runs) usleep(100);
              CHECK(is_refused("static NetCDF") && syncs == 1);
              std::ofstream log{"log"};
              files = 0, std::cout.rdbuf(log.rdbuf()), std::cout << "logged";
              CHECK(is_refused("std::cout"));
              files = 1, setenv("FDSM_FLUSH", "guarded", 1);
              CHECK(fdsm_checkpoint(dsm, 2) == FDSM_OK && syncs == 1);
              setenv("FDSM_FLUSH", "all", 1);
              CHECK(fdsm_checkpoint(dsm, 3) == FDSM_OK && syncs == 2);
              raise(SIGKILL);
            }""", "-fopenmp")
        self.output_of(program)
        self.assertEqual(self.text_of("log"), "logged")

    def test_a_flush_waits_for_a_call_to_a_library_that_was_loaded_since_the_restore(self):
        self.build("slow.c", r"""
            #include <hdf5.h>
            #include <unistd.h>
            static herr_t linger(hid_t group, const char* name, const H5L_info_t* link, void* stage) {
              *(_Atomic int*)stage = 1;
              usleep(500000);
              *(_Atomic int*)stage = 2;
              return 0;
            }
            void* visit(void* stage) {
              const hid_t file = H5Fcreate("slow.h5", H5F_ACC_TRUNC, 0, 0);
              H5Gcreate2(file, "group", 0, 0, 0);
              H5Literate(file, H5_INDEX_NAME, H5_ITER_INC, NULL, linger, stage);
              return NULL;
            }""", "-shared", "-fPIC", *flags_of("hdf5-serial"))
        # It tells a flush that has overtaken the call, as a thread-safe HDF5 would hide that.
        program = self.build("loads.c", C_HEAD + r"""
            static _Atomic int stage;
            int nc_sync(int file) { return 0; }
            int nc_set_fill(int file, int mode, int* old) { return 0; }
            int nc_inq_path(int file, size_t* length, char* path) { return 0; }
            const char* nc_strerror(int code) { return ""; }
            int nc_inq_format_extended(int file, int* format, int* mode) { return CHECK(stage == 2), -1; }
            int main(void) {
              pthread_t visitor;
              CHECK(fdsm_restore(dsm, NULL) == FDSM_OK);
              pthread_create(&visitor, NULL, dlsym(dlopen("./slow", RTLD_NOW), "visit"), &stage);
              while (stage == 0) usleep(1000);
              checkpoint_and_die();
            }""")
        self.environment["FDSM_FLUSH"] = "all"
        self.output_of(program)

    @unittest.skipIf(attempt("/usr/bin/python3", "-c", "import h5py")[0], "it needs Debian's h5py")
    def test_h5py_beside_a_thread_that_writes_to_a_python_object(self):
        self.output_of("/usr/bin/python3", "-c", """if True:
            import fdsm, h5py, io, os, threading
            block = fdsm.attach()
            block.restore()
            def write():
                while True:
                    with h5py.File(io.BytesIO(), "w") as file:
                        file.update({str(name): range(100) for name in range(20)})
            threading.Thread(target=write).start()
            history = h5py.File("history.h5", "w")
            for step in range(1, 300):
                history[str(step)] = step
                block.checkpoint(step)
            os.kill(os.getpid(), 9)""")
        check = "import h5py; assert len(h5py.File('history.h5')) == 299"
        run("/usr/bin/python3", "-c", check, cwd=self.folder)

    @unittest.skipIf(attempt("pkg-config", "hdf5-openmpi")[0], "it needs parallel HDF5")
    def test_a_file_that_mpi_processes_share_is_flushed_only_if_all_take_the_checkpoint(self):
        program = self.build("shared.c", C_HEAD + r"""
            #include <hdf5.h>
            int main(int count, char** words) {
              int rank;
              CHECK(!MPI_Init(NULL, NULL) && !MPI_Comm_rank(MPI_COMM_WORLD, &rank));
              const hid_t access = H5Pcreate(H5P_FILE_ACCESS);
              H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
              H5Gclose(H5Gcreate2(H5Fcreate("shared.h5", H5F_ACC_TRUNC, 0, access), "energy", 0, 0, 0));
              H5Pset_fapl_mpio(access, MPI_COMM_SELF, MPI_INFO_NULL);
              if (rank == 0) H5Gcreate2(H5Fcreate("own.h5", H5F_ACC_TRUNC, 0, access), "energy", 0, 0, 0);
              if (rank == 0 || count > 1) CHECK(fdsm_checkpoint(dsm, 1) == FDSM_OK);
              MPI_Barrier(MPI_COMM_WORLD);
              if (rank == 0) CHECK(system("cp shared.h5 seen.h5 && grep -q energy own.h5") == 0);
              return H5close() < 0 || MPI_Finalize();
            }""", *flags_of("hdf5-openmpi"))
        mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "2"]
        self.output_of(*mpirun, program, status=0)
        self.output_of(*mpirun, FDSM, "join", "--dir", "cluster", "--fresh", "--", program, "all", status=0)
        self.assertIn(b"energy", (self.folder / "seen.h5").read_bytes())

    def test_a_closed_blocks_functions_are_called_no_more(self):
        calls = []
        with fdsm.attach(self.socket) as block:
            with fdsm.attach(self.socket) as other:
                view = other.map()
                other.before_checkpoint(lambda: calls.append(1))
                block.checkpoint(1)
            block.checkpoint(2)
            del view
        self.assertEqual(calls, [1])


class InAJob(UserTest):
    def test_every_step_is_printed_and_a_repeat_after_a_timeout_runs_no_function(self):
        rank = """if True:
            import fdsm, os
            block = fdsm.attach()
            cells = block.array("prepared", (2, 512), "int64")
            step = block.restore()
            def prepare():
                cells[block.rank, 0] += 1
            block.before_checkpoint(prepare)
            while step < 6:
                step += 1
                print("step", step)
                if block.rank == 1 and step == 4 and os.environ["FDSM_ATTEMPT"] == "1":
                    os.kill(os.getpid(), 9)
                if block.rank == 0 and step == 5:
                    block.set_timeout(0.05)
                    try:
                        block.checkpoint(step)
                    except fdsm.Unknown:
                        block.set_timeout(None)
                        open("timed-out", "w").close()
                while step == 5 and not os.path.exists("timed-out"):
                    pass
                block.checkpoint_start(step) if step != 5 else block.checkpoint(step)
            print("prepared", cells[block.rank, 0])
            block.close()"""
        environment = {name: value for name, value in os.environ.items() if name != "PYTHONUNBUFFERED"}
        status, output = attempt(
            FDSM, "run", "-n", 2, "--size", "4M", "--label", "--dir", "cluster", "--",
            sys.executable, "-c", rank, env=environment, cwd=self.folder,
        )
        self.assertEqual(status, 0, output)
        for rank in (0, 1):
            for line in [*(f"step {step}" for step in range(1, 7)), "prepared 6"]:
                self.assertIn(f"[{rank}] {line}\n", output)
