"""Files that are not kept still have all that was written before the checkpoint."""

import unittest

from known_issue import known_issue
from models import ModelTest, python

HEAD = """
    #include <sys/wait.h>
    #include <fdsm.hpp>
    #include <fstream>
    #include <thread>
    #include <vector>
    """
ONE_STREAM = HEAD + """
    int main() {
      fdsm::Block block;
      std::ofstream log{"log", std::ios::app};
      if (block.restore() == 0) log << "saved", block.checkpoint(1), die_once();
    }"""


class Unkept(ModelTest):
    def test_cxx_streams_of_each_kind_wherever_they_have_moved(self):
        source = HEAD + """
            std::ofstream global{"global", std::ios::app};
            int main() {
              fdsm::Block block;
              if (block.restore() != 0) return 0;
              std::vector<std::ofstream> moved;
              for (const char* name : {"0", "1", "2", "closed"}) moved.emplace_back(name) << name;
              moved.pop_back(), std::swap(moved[0], moved[1]), moved[1].swap(moved[2]);
              std::fstream both;
              both = std::fstream{"both", std::ios::in | std::ios::out | std::ios::trunc};
              std::wofstream wide{"wide"};
              block.before_checkpoint([&] { global << "global", both << "both", wide << L"wide"; });
              block.checkpoint(1), die_once();
            }"""
        names = "0", "1", "2", "closed", "global", "both", "wide"
        for level in "-O0", "-O2":
            self.remove("died", *names)
            self.job(self.build("model.cpp", source, level), "--fresh")
            self.assertEqual(tuple(map(self.text, names)), names)

    def test_a_cxx_stream_is_refused_if_it_fails_or_another_thread_or_process_may_use_it(self):
        self.job(self.build("model.cpp", HEAD + """
            fdsm_t* dsm;
            bool is_refused(const char* words) {
              return fdsm_checkpoint(dsm, 1) == FDSM_INVALID && strstr(fdsm_last_error(), words);
            }
            int main() {
              std::ofstream log{"log"}, full{"/dev/full"};
              log << "once";
              if (int status = 0; fork() != 0) _exit(wait(&status) < 0 || status != 0 || !log.flush());
              CHECK(!fdsm_attach(nullptr, &dsm) && is_refused("FDSM_FLUSH"));
              CHECK(!setenv("FDSM_FLUSH", "guarded", 1) && !fdsm_checkpoint(dsm, 1));
              full << "lost";
              CHECK(is_refused("No space left") && !unsetenv("FDSM_FLUSH"));
              _exit(fdsm_detach(dsm));
            }"""))
        self.assertEqual(self.text(), "once")
        self.job(self.build("model.cpp", HEAD + """
            int main() {
              fdsm_t* dsm;
              std::ofstream log{"log"};
              static std::atomic<bool> runs;
              std::thread{[] { runs = true, runs.notify_one(), pause(); }}.detach();
              runs.wait(false), log << "line";
              CHECK(!fdsm_attach(nullptr, &dsm) && fdsm_checkpoint(dsm, 1) == FDSM_INVALID);
              CHECK(strstr(fdsm_last_error(), "/log, which another thread") && log.flush());
              _exit(fdsm_checkpoint(dsm, 1) || fdsm_detach(dsm));
            }"""), "--fresh")

    def test_a_cxx_buffer_whose_sync_closes_its_file(self):
        self.job(self.build("model.cpp", HEAD + """
            struct Once : std::filebuf {
              explicit Once(const char* name) { open(name, std::ios::out), sputn(name, 1); }
              int sync() override { return close() != nullptr ? 0 : -1; }
            };
            int main() {
              fdsm::Block block;
              if (block.restore() != 0) return 0;
              Once x{"x"}, y{"y"}, z{"z"};
              block.checkpoint(1), die_once();
            }"""))
        self.assertEqual("".join(map(self.text, "xyz")), "xyz")

    def test_a_cxx_buffer_that_throws_refuses_the_checkpoint(self):
        self.job(self.build("model.cpp", HEAD + """
            int main() {
              fdsm_t* dsm;
              CHECK(!fdsm_attach(nullptr, &dsm));
              auto log = std::make_unique<std::wofstream>("log");
              *log << L"20 \\u00b0C";
              CHECK(fdsm_checkpoint(dsm, 1) == FDSM_INVALID && strstr(fdsm_last_error(), "/log"));
              log.reset();
              CHECK(!fdsm_checkpoint(dsm, 2));
              return fdsm_detach(dsm);
            }"""))

    def test_a_stream_of_a_static_cxx_library_and_none_that_has_been_closed(self):
        source = HEAD + """
            std::fstream global;
            int main() {
              fdsm::Block block;
              std::ofstream log{"log", std::ios::app};
              if (block.restore() != 0) return 0;
              auto gone = std::make_unique<std::ofstream>("gone");
              global.open("global", std::ios::out), *gone << "gone", block.checkpoint(1), gone.reset();
              FILE* plain = fopen("plain", "w");
              log << "log", global << "global", fputs("plain", plain), block.checkpoint(2), die_once();
            }"""
        names = "log", "gone", "global", "plain"
        for level in "-O0", "-O2":
            self.remove("died", *names)
            self.job(self.build("model.cpp", source, level, "-static-libstdc++"), "--fresh")
            self.assertEqual(tuple(map(self.text, names)), names)

    def test_nor_should_it_lose_lines_once_it_has_been_moved(self):
        source = ONE_STREAM.replace("log{", "first{").replace("  if (", "  auto log = std::move(first); if (")
        self.job(self.build("model.cpp", source, "-static-libstdc++"))
        with known_issue("unseen-stream-loses-lines"):
            self.assertEqual(self.text(), "saved")

    def test_python_files_of_each_kind_after_the_programs_functions(self):
        self.job(python("""
            if block.restore() == 0:
                text, binary, both = open("text", "a"), open("binary", "wb"), open("both", "w+")
                block.checkpoint(1), block.before_checkpoint(lambda: text.write("text"))
                binary.write(b"binary"), both.write("both"), block.checkpoint(2), die_once()
            """))
        for name in "text", "binary", "both":
            self.assertEqual(self.text(name), name)

    def test_python_streams_that_are_half_made_or_have_no_file(self):
        self.job(python("""
            import gzip, io
            class Sink(io.RawIOBase):
                def writable(self): return True
                def fileno(self): raise NotImplementedError
            if block.restore() == 0:
                log, sink = open("log", "a"), io.BufferedWriter(Sink())
                try:
                    gzip.open("missing")
                except OSError:
                    log.write("saved"), block.checkpoint(1), die_once()
            """))
        self.assertEqual(self.text(), "saved")

    def test_a_python_childs_checkpoint_does_not_repeat_its_parents_lines(self):
        self.job(python("""
            log = open("log", "a"); log.write("parent,"); block.close()
            if os.fork() == 0:
                log.write("child"), fdsm.attach().checkpoint(1), os._exit(0)
            assert os.wait()[1] == 0
            """))
        self.assertEqual(self.text(), "parent,child")

    def test_a_python_file_that_cannot_be_flushed_refuses_the_checkpoint(self):
        self.assertIn("File too large", self.job(python("""
            import resource
            block.restore(); log = open("log", "a"); log.write("lost")
            resource.setrlimit(resource.RLIMIT_FSIZE, (0, -1))
            try:
                block.checkpoint(1)
            except OSError as error:
                resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1)), print(error)
            """)))


if __name__ == "__main__":
    unittest.main()
