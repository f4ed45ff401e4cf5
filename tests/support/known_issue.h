// Marks the one condition of a test that is false because of a bug in the README's known issues.
#pragma once

#include <gtest/gtest.h>

// Fails the test once the promise holds.
#define KNOWN_ISSUE(name, promise_holds)                 \
  EXPECT_FALSE(promise_holds) << "the known issue " name \
                                 " is gone: take it out of this test and of the README"
