# A variable was saved after it was resized in place, or freed by another `delete`

**Found by** testers of the library and of real programs. Growth was found by reading the fix.

**How it showed.** `mass = mass(2:)` kept its address, and the restart had all 100 places again. With an allocator that has its own `operator delete`, a vector that had moved was saved from freed memory. Both jobs ended with 0.

**Cause.** The watch saw only `free`, and a `realloc` that moves.

**Fix.** It also sees each form of `delete` and the sized frees. A `realloc` in place ends a variable that it cuts, or that began the allocation and does not end it now, as after `a = [a, x]`. Only a `delete` in the global scope counts: the first fix gave one module's own to the others, which crashed them. Only malloc's own library can be asked for a size, so another's `delete` is seen only for a variable that begins its allocation.

**Test.** `private_state.moved`.

**Cost.** A program that protects only the head of an allocation must protect it again after each `realloc`, and not only after one that moves.
