# `fdsm.hpp` did not compile with clang 14

- **Found by** an independent test of the library.
- **Showed as** errors in `<ranges>` from the `#include` alone, with libstdc++ 12.
- **Cause.** Clang 14 cannot instantiate `std::views::iota`, and `Tile::indices` did so when it was parsed.
- **Fix.** The expression depends on the template's arguments. A call of `indices` still needs a newer clang.
- **Test.** By hand: CI does not build with clang 14.
- **Cost.** None.
