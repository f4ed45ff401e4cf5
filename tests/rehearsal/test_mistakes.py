"""A rehearsal names each mistake that no library can see, and passes the same program without it."""

from rehearsals import MODEL, RUN, RehearsalTest


class Mistakes(RehearsalTest):
    def check(self, culprit, code, job=(*RUN, *MODEL)):
        self.write_model(code)
        steps = "--steps", "1-2"
        output = self.rehearse(1, "A restart is not exact", *job, options=steps)
        first = next(line for line in output.splitlines() if line.startswith("A restart"))
        self.assertRegex(first, "^A restart is not exact: " + culprit)
        passed = "2 restarts, from steps 1 to 2, have changed nothing.\n"
        self.rehearse(0, passed, *job, options=steps, IS_MENDED="1")

    def test_swapped_buffers(self):
        code = """
            u, v = numpy.ones(9), numpy.zeros(9)
            block.protect("u", u), block.protect("v", v)
            for step in steps(block.restore()):
                v[:] = u + 1; u, v = v, u
                is_mended and (block.protect("u", u), block.protect("v", v))
            """
        self.check("variable '[uv]' of rank 0 differs at step 2$", code)

    def test_a_rotation_just_after_a_checkpoint_joins_periods(self):
        code = """
            block.keep_files("log")
            for step in range(block.restore() + 1, 5):
                append("log", f"{step}\\n")
                is_mended and os.rename("log", f"log.{step}")
                block.step(step)
                is_mended or os.rename("log", f"log.{step}")
            """
        self.check("file 'log.1' exists at the end only in the unbroken run$", code)

    def test_a_netcdf_index_that_is_taken_from_the_files_length(self):
        code = """
            import netCDF4
            first = block.restore()
            file = netCDF4.Dataset("out.nc", "a" if first else "w", format="NETCDF3_CLASSIC")
            first or (file.createDimension("time"), file.createVariable("step", "i4", "time"))
            for step in steps(first):
                file["step"][step - 1 if is_mended else len(file["step"])] = step
            file.close()
            """
        self.check("file 'out.nc' differs", code)

    def test_a_forgotten_variable_that_spoils_only_a_printed_line(self):
        code = """
            first = block.restore()
            os.write(1, f"rank {block.rank} starts from step {first}\\n".encode())
            for step in steps(first):
                step == 2 and not is_mended and first and os.write(1, b"step 2: a change of  -2.5\\n")
                os.write(1, f"step {step}: a change of 1.0\\n".encode())
            """
        job = *RUN[:3], 2, *RUN[4:], *MODEL
        self.check('only the restarted run prints the line "step 2: a change of  -2.5"$', code, job)

    def test_a_banner_from_before_its_file_is_kept_comes_again_after_a_clean_stop(self):
        code = """
            is_mended or append("log", "banner\\n")
            block.keep_file("log")
            is_mended and append("log", "banner\\n")
            for step in steps(block.restore()):
                append("log", f"{step}\\n")
            """
        self.check("file 'log' differs in line 5: \"4\" when unbroken, \"banner\" when restarted$", code)

    def test_a_scripts_second_job_forgets_a_variable(self):
        code = """
            total, rate = numpy.zeros(1), numpy.zeros(1)
            block.protect("total", total), (is_mended or "first" in sys.argv) and block.protect("rate", rate)
            for step in steps(block.restore()):
                rate += 1; total += rate
            """
        self.write_model(code)
        script = "sh", "-ec", '"$@" first; "$@" second', "sh", *RUN, *MODEL
        steps = "--steps", "1-2"
        self.rehearse(1, "variable 'total' of rank 0 differs at step 2 of job 2", *script, options=steps)
        self.rehearse(0, "4 restarts, from steps 1 to 2, have", *script, options=steps, IS_MENDED="1")

    def test_a_piped_log_is_not_kept(self):
        code = """
            block.keep_file("log")
            for step in steps(block.restore()):
                append("log", f"{step}\\n") if is_mended else print(step, flush=True)
            """
        pipeline = "sh", "-c", '"$@" | { all=$(cat); echo $all >> log; }', "sh"
        culprit = "file 'log' differs in line 1: \"1 2 3 4\" when unbroken, \"1 2 2 3 3 4\" when restarted$"
        self.check(culprit, code, (*pipeline, *RUN, *MODEL))

    def test_pytables_loses_the_updates_of_a_loop_that_is_under_way(self):
        code = """
            import tables
            first = block.restore(); file = tables.open_file("out.h5", "a")
            table = file.root.x if first else file.create_table("/", "x", numpy.zeros(4, [("x", int)]))
            rows = table.iterrows(first, 4)
            for step in steps(first):
                if is_mended:
                    table.cols.x[step - 1] = 7
                else:
                    next(rows)["x"] = 7; rows.update()
            is_mended or list(rows), file.close()
            """
        self.check("dataset /x in file 'out.h5' differs at the end$", code)

    def test_a_buffered_heading_repeats(self):
        code = """
            rows = [] if is_mended else ["heading\\n"]
            block.keep_file("log")
            block.before_checkpoint(lambda: (append("log", "".join(rows)), rows.clear()))
            first = block.restore()
            rows += ["heading\\n"] * (is_mended and first == 0)
            for step in steps(first):
                rows.append(f"{step}\\n")
                step == 4 and (append("log", "".join(rows)), rows.clear())
            """
        self.check("file 'log' differs in line 3: \"2\" when unbroken, \"heading\" when restarted$", code)

    def test_a_forgotten_variable_spoils_an_array(self):
        code = """
            sea, seed = block.array("sea", 2000), numpy.ones(1)
            is_mended and block.protect("seed", seed)
            for step in steps(block.restore()):
                seed *= 3; sea[:600] += 1; sea[1500] += seed[0]
            """
        self.check("array 'sea' differs at step 2, first in the 4096 bytes from 8192$", code)

    def test_a_forgotten_variable_spoils_bytes_that_have_no_name(self):
        code = """
            count = numpy.zeros(1, "u1")
            is_mended and block.protect("count", count)
            for step in steps(block.restore()):
                count += 1; block.write(40960, count.tobytes())
            """
        self.check("the block's page at byte 40960 differs at step 2$", code)

    def test_a_forgotten_sum_is_only_printed(self):
        code = """
            total = numpy.zeros(1, int)
            is_mended and block.protect("total", total)
            for step in steps(block.restore()):
                total += step; print("step", step, "at", time.time())
            print("total", total[0])
            """
        self.check('only the unbroken run prints the line "total 10"$', code)

    def test_a_log_that_is_not_kept_repeats_steps(self):
        code = """
            is_mended and block.keep_file("log")
            for step in steps(block.restore()):
                append("log", f"{step}\\n")
            """
        self.check("file 'log' differs in line 3: \"3\" when unbroken, \"2\" when restarted$", code)
