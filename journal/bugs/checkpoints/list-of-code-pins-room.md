# The list of a program's code kept freed room from another rank

- **Found by:** CI, on a busy machine.
- **How it showed:** `private_state.room` was refused for lack of room, when a rank asked for its large variable before another had freed its own.
- **Cause:** The new list lay in the rest of a large variable's last page. That room was then given back a page short, and fitted no variable of the
  same size.
- **Fix:** The list takes whole pages.
- **Test:** `Room.test_it_does_even_if_that_one_always_asks_first`, which forces that order.
- **Cost:** One page for each rank that protects a variable.
