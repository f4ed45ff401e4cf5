"""Runs every COUNT-th test of a module or class: part.py TESTS INDEX COUNT, with INDEX from 1."""

import sys
import unittest


def cases(suite):
    for test in suite:
        yield from cases(test) if isinstance(test, unittest.TestSuite) else [test]


if __name__ == "__main__":
    index, count = map(int, sys.argv[2:])
    chosen = list(cases(unittest.defaultTestLoader.loadTestsFromName(sys.argv[1])))[index - 1::count]
    result = unittest.TextTestRunner(verbosity=2).run(unittest.TestSuite(chosen))
    sys.exit(not (chosen and result.wasSuccessful()))
