"""The Python package, on one cluster."""

import contextlib
import gc
import signal
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

import fdsm
import numpy as np
from user import cluster, python_on, socket_of


class Python(unittest.TestCase):
    folder: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="fdsm-")))
        cls.enterClassContext(cluster(cls.folder, nodes=5))

    def setUp(self) -> None:
        self.addCleanup(gc.collect)
        self.block = self.enterContext(fdsm.attach(socket_of(self.folder)))

    def elsewhere(self, code: str) -> str:
        with python_on(self.folder, 1, code) as other:
            status, output = other.finish()
        self.assertEqual(status, 0, output)
        return output.strip()

    def test_a_view_is_the_shared_memory_itself(self) -> None:
        ice = self.block.array("ice", (3, 700), np.complex64)
        ice[2, 699] = 1j
        self.assertEqual(
            self.elsewhere("a = block['ice']; a[0, 0] = 2; print(a.dtype, a[2, -1])"), "complex64 1j"
        )
        self.assertEqual(ice[0, 0], 2)
        self.assertTrue(np.shares_memory(ice, self.block.map()))
        self.assertIn("ice", self.block)

    def test_a_slice_keeps_the_mapping_alive_and_is_the_last_to_hold_it(self) -> None:
        code = """
part = block.array('kept', 2000)[1500:]
address = part.ctypes.data
block.close()
del block
part[:] = 4
del part
again = fdsm.attach(sys.argv[1])['kept']
print(again.sum(), again[1500:].ctypes.data == address)
"""
        self.assertEqual(self.elsewhere(code), "2000.0 True")

    def test_mistakes_raise_and_say_why(self) -> None:
        salt = self.block.array("salt", 4)
        for words, mistake in (
            (r"exists as float64\[4\], not int8\[4\]", lambda: self.block.array("salt", 4, "int8")),
            ("no room for array 'vast'", lambda: self.block.array("vast", self.block.size)),
            ("not >f8", lambda: self.block.array("swapped", 4, ">f8")),
            ("null character", lambda: self.block["salt\0y"]),
            ("an offset must be", lambda: self.block.write(2**64, b"wraps to zero")),
            ("a lock's number must be", lambda: self.block.lock(2**32)),
            ("a copy", lambda: self.block.offset_of(salt + 1)),
            ("above zero", lambda: self.block.set_timeout(0)),
        ):
            self.assertRaisesRegex(fdsm.Invalid, words, mistake)
        self.assertRaisesRegex(fdsm.NotFound, "no array 'pepper'", lambda: self.block["pepper"])
        self.block.close()
        self.assertRaisesRegex(fdsm.Invalid, "closed", self.block.sync)

    def test_calls_need_no_mapping_and_let_other_threads_run(self) -> None:
        offset = self.block.size - 8
        waiter = threading.Thread(target=self.block.wait_at_least, args=(offset, 9))
        waiter.start()
        self.block.write(offset, np.array([5], np.uint64))
        self.assertEqual(self.block.fetch_add(offset, -2), 5)
        self.assertEqual(self.block.compare_swap(offset, 3, 9), 3)
        waiter.join()
        self.assertEqual(self.block.read(offset, 8), (9).to_bytes(8, "little"))
        self.block.set_timeout(0.05)
        self.assertRaises((fdsm.Unavailable, fdsm.Unknown), self.block.wait_at_least, offset, 10)
        self.block.set_timeout(None)

    def test_a_close_that_has_timed_out_saves_when_it_is_repeated(self) -> None:
        answers = [fdsm.Unavailable, fdsm.Unknown, None]
        with mock.patch.object(self.block, "sync", side_effect=answers) as sync:
            self.assertRaises(fdsm.Unavailable, self.block.close)
            self.assertRaises(fdsm.Unknown, self.block.close)
            self.block.close()
            self.block.close()
        self.assertEqual(sync.call_count, 3)

    def test_but_leaving_a_with_statement_always_closes_and_a_later_close_then_fails(self) -> None:
        with mock.patch.object(self.block, "sync", side_effect=fdsm.Unavailable):
            with self.assertRaises(fdsm.Unavailable), self.block:
                pass
        self.assertRaisesRegex(fdsm.Invalid, "closed", self.block.sync)
        self.assertRaisesRegex(fdsm.Invalid, "without saving", self.block.close)

    def test_so_does_one_after_ctrl_c(self) -> None:
        with mock.patch.object(self.block, "sync", side_effect=KeyboardInterrupt):
            self.assertRaises(KeyboardInterrupt, self.block.close)
        self.assertRaisesRegex(fdsm.Invalid, "without saving", self.block.close)

    def test_a_dead_holder_is_reported_or_repaired(self) -> None:
        self.elsewhere("block.lock(1).acquire(); block.lock(2).acquire(); os._exit(0)")
        self.assertRaises(fdsm.HolderDied, self.block.lock(1).acquire)
        self.block.lock(1).release()
        repairs: list[int] = []
        for turn in range(2):
            with self.block.lock(2, repair=lambda: repairs.append(turn)):
                pass
        self.assertEqual(repairs, [0])

    def test_ctrl_c_ends_a_wait_and_the_block_still_works(self) -> None:
        # The main thread holds the GIL until it is in the call, so the thread that prints runs only then.
        code = """
import threading
signal.signal(signal.SIGINT, signal.default_int_handler)
sys.setswitchinterval(100)
block.sync()
threading.Timer(0.1, print, ['waiting']).start()
try:
    block.lock(5).acquire()
except KeyboardInterrupt:
    print('interrupted')
with block.lock(5):
    print('locked')
"""
        self.block.lock(5).acquire()
        with python_on(self.folder, 1, code) as other:
            other.await_line("waiting")
            other.process.send_signal(signal.SIGINT)
            other.await_line("interrupted")
            self.block.lock(5).release()
            self.assertEqual(other.finish(), (0, "waiting\ninterrupted\nlocked\n"))

    def test_a_copy_of_a_block_is_the_same_attachment(self) -> None:
        code = """
import copy, gc, pickle
view = block.array('copied', 1)
copy.deepcopy({'block': block})
copy.deepcopy(block.lock(1))
gc.collect()
view[0] = 3
try:
    pickle.loads(pickle.dumps(block))
except TypeError as error:
    print(view[0], error)
"""
        self.assertIn("3.0 an attachment to fdsm belongs to one process", self.elsewhere(code))

    def test_a_lock_that_a_wrapper_has_entered_outlives_its_object(self) -> None:
        self.block.lock(8).__enter__()
        gc.collect()
        fdsm.Lock(self.block, 8).release()
        with contextlib.ExitStack() as stack:
            stack.enter_context(self.block.lock(8))
        self.assertRaises(fdsm.Invalid, self.block.lock(8).release)

    def test_file_calls_on_a_view_need_no_room_for_a_copy_of_it(self) -> None:
        code = """
import resource, tempfile
view = block.map()[4 << 20:]
reader, writer = os.pipe()
with tempfile.TemporaryFile() as file:
    used = int(open('/proc/self/statm').read().split()[0]) * 4096
    resource.setrlimit(resource.RLIMIT_AS, (used + (10 << 20), resource.RLIM_INFINITY))
    print(os.write(file.fileno(), view) >> 20, file.seek(0), os.readv(file.fileno(), [view]) >> 20)
    print(os.write(writer, bytes(5)), os.readv(reader, [view]))
"""
        self.assertEqual(self.elsewhere(code).split(), ["12", "0", "12", "5", "5"])

    def test_a_mask_is_refused_unless_it_hides_nothing(self) -> None:
        masked = np.ma.array([1.0, -999.0], mask=[False, True])
        self.assertRaisesRegex(fdsm.Invalid, "mask", self.block.allreduce, masked)
        self.assertRaisesRegex(fdsm.Invalid, "mask", self.block.broadcast, masked)
        self.assertEqual(self.block.allreduce(np.ma.array([1.0], mask=[False]))[0], 1)

    def test_the_root_of_a_broadcast_is_only_read(self) -> None:
        column = np.arange(9).reshape(3, 3)[:, 0]
        column.flags.writeable = False
        self.block.broadcast(column)
        self.assertEqual(list(column), [0, 3, 6])

    def test_a_ctrl_c_that_was_caught_spares_the_next_call_and_leaves_no_lock_held(self) -> None:
        code = """
block.set_timeout(30)
signal.signal(signal.SIGINT, signal.default_int_handler)
import ctypes
libc = ctypes.CDLL(None)
timer = ctypes.c_void_p()
assert libc.timer_create(1, (ctypes.c_int * 16)(0, 0, signal.SIGINT, 0), ctypes.byref(timer)) == 0
count = block.array('sections', 1)

def until_ctrl_c(body, microseconds):
    try:
        libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 0, 1000 * microseconds), None)
        while True:
            body()
    except KeyboardInterrupt:
        pass

def section():
    with block.lock(6, repair=int):
        count[0] += 1

for delay in range(2000, 5000, 30):
    until_ctrl_c(lambda: block.read(0, 8), delay)
    block.write(block.offset_of(count), bytes(8))
    until_ctrl_c(section, delay)
    section()
print('done')
"""
        self.assertEqual(self.elsewhere(code), "done")

    def test_a_signal_handler_may_make_calls_at_any_point_of_another(self) -> None:
        code = """
import faulthandler
faulthandler.dump_traceback_later(120, exit=True)
signal.signal(signal.SIGUSR1, lambda *_: block.sync())
def at_each_line(frame, event, _):
    signal.raise_signal(signal.SIGUSR1)
    return at_each_line
block.sync()
sys.settrace(at_each_line)
block.read(0, 8)
sys.settrace(None)
print('done')
"""
        self.assertEqual(self.elsewhere(code), "done")

    def test_a_handlers_exception_as_a_lock_is_granted_does_not_leave_it_held(self) -> None:
        code = """
def once_granted(frame, event, _):
    if event == 'return' and frame.f_code.co_name == 'noting':
        raise TimeoutError
    return once_granted
try:
    sys.settrace(once_granted)
    with block.lock(9):
        print('inside')
except TimeoutError:
    try:
        block.lock(9).release()
        print('held')
    except fdsm.Invalid:
        print('free')
"""
        self.assertEqual(self.elsewhere(code), "free")

    def test_a_ctrl_c_as_a_with_is_left_releases_the_lock(self) -> None:
        code = """
def on_leaving(frame, event, _):
    if frame.f_code.co_name == '__exit__':
        raise KeyboardInterrupt
lock = block.lock(10)
try:
    with lock:
        sys.settrace(on_leaving)
except KeyboardInterrupt:
    try:
        lock.release()
        print('held')
    except fdsm.Invalid:
        print('free')
"""
        self.assertEqual(self.elsewhere(code), "free")

    def test_a_ctrl_c_at_any_call_in_a_with_is_raised(self) -> None:
        code = """
import itertools
lock = block.lock(12, repair=int)
def interrupt(frame, event, _):
    global calls_left
    calls_left -= event == 'call'
    if calls_left == 0:
        raise KeyboardInterrupt
for calls_left in itertools.count(1):
    try:
        with lock:
            sys.setprofile(interrupt)
        sys.setprofile(None)
        break
    except KeyboardInterrupt:
        pass
print('swallowed' if calls_left == 0 else 'raised')
"""
        self.assertEqual(self.elsewhere(code), "raised")

    def test_a_kept_frame_of_an_earlier_with_releases_no_later_section(self) -> None:
        code = """
frames = []
for lock in lambda: block.lock(11), lambda kept=block.lock(11): kept:
    sys.setprofile(lambda frame, *_: frame.f_code.co_name == '__enter__' and frames.append(frame))
    with lock():
        sys.setprofile(None)
    with lock():
        frames.clear()
print('done')
"""
        self.assertEqual(self.elsewhere(code), "done")

    def test_a_lock_that_was_entered_by_hand_stays_held(self) -> None:
        code = """
import contextlib
lock = block.lock(11)
assert hasattr(lock, '__exit__')
lock.__enter__()
lock.release()
with contextlib.ExitStack() as stack:
    stack.enter_context(lock)
with lock:
    assert hasattr(lock, '__exit__')
print('done')
"""
        self.assertEqual(self.elsewhere(code), "done")

    def test_a_forked_child_leaves_the_attachment_alone(self) -> None:
        code = """
view = block.array('forked', 1)
if os.fork() == 0:
    sys.exit()
print(os.wait()[1], block.fetch_add(block.offset_of(view), 1))
"""
        self.assertEqual(self.elsewhere(code), "0 0")

    def test_copies_between_processes_pass_through_the_library_before_anything_is_mapped(self) -> None:
        code = """
import ctypes
libc, found = ctypes.CDLL(None), (ctypes.c_char_p * 4)()
libc.dladdr(libc.process_vm_writev, found)
print(b'libfdsm' in found[0])
"""
        self.assertEqual(self.elsewhere(code), "True")

    def test_forked_workers_share_their_parents_views_and_its_mutex(self) -> None:
        code = """
import ctypes, multiprocessing, time
view, mutex, libc = block.array('pooled', 1), block.array('mutex', 5), ctypes.CDLL(None)
def count(_):
    libc.pthread_mutex_lock(ctypes.c_void_p(mutex.ctypes.data))
    before = view[0]
    time.sleep(0.001)
    view[0] = before + 1
    libc.pthread_mutex_unlock(ctypes.c_void_p(mutex.ctypes.data))
with multiprocessing.get_context('fork').Pool(3) as pool:
    pool.map_async(count, range(30)).get(60)
print(int(view[0]))
"""
        self.assertEqual(self.elsewhere(code), "30")


if __name__ == "__main__":
    unittest.main()
