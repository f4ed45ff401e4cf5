"""Marks the one assertion of a test that fails because of a bug in the README's known issues."""

import contextlib
from collections.abc import Iterator


@contextlib.contextmanager
def known_issue(name: str) -> Iterator[None]:
    """Fails if the body passes. A failure outside the body, or of another kind, is still a failure."""
    try:
        yield
    except AssertionError as failure:
        print(f"known issue {name}: {failure}")
    else:
        raise AssertionError(f"the known issue {name} is gone: take it out of this test and of the README")
