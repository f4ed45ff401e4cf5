# Checkpoints saved memory that the variable had left

- **Found by:** an independent tester of protected variables and kept files.
- **How it showed:** After `u = cshift(w, 1)` on a protected allocatable, one kill gave a wrong sum with status 0. A vector that grows, `realloc` and
  Python's `u = u + 1` did the same.
- **Cause:** gfortran frees the array and gives it the result's memory. The library kept the old address.
- **Fix:** `FreeWatch` rebinds `free` and `realloc` in the loaded objects of a process that protects something. Checkpoints and restores are refused
  while a protected range lies in freed memory. Python's binding refuses when it alone still refers to an array. Following the Fortran descriptor is
  not possible: a `class(*)` argument gets a copy of it, and gfortran 12 rejects an overload for allocatables. A swap of two live buffers frees
  nothing, and cannot be told from a program that means the old buffer.
- **Test:** `private_state.moved`, `private_state.moved_fortran`, `private_state.python`.
- **Cost:** In such a process each `free` asks for the block's size, and one of over a page takes a mutex.
