# Fortran calls that store take `class(*)`, and refuse components

Status: replaced by [fortran-copies-are-recognised.md](fortran-copies-are-recognised.md), since gfortran 14 copies for `class(*)` too.

It replaces [fortran-ways-to-declare-an-argument.md](bugs/bindings/fortran-ways-to-declare-an-argument.md), [fortran-failed-get-copied-back.md](bugs/bindings/fortran-failed-get-copied-back.md) and
[fortran-sound-arguments-refused.md](bugs/bindings/fortran-sound-arguments-refused.md).

**Problem.** gfortran passed `p%x`, and any section of a `contiguous` argument, as a copy, and put all of it back after the call. In the block that undid other ranks' stores:
at the root of a broadcast, beyond the bytes of a `read`, and after a `get` that failed. With `-Ofast` the copy lay on the stack.

| the argument is | `p%y` | `field(2:)` after `field => p%y` | `a(::2)` |
| --- | --- | --- | --- |
| `contiguous` | Copied | Copied | Copied |
| Of one type and any rank | Copied | Misplaced, but can be refused | Right |
| In a `bind(c)` procedure | Right | Misplaced, and cannot be told | Right |
| `class(*)` | Misplaced, but can be refused | Misplaced, but can be refused | Right |

**Choice.** `class(*)` is the only one that is never silently wrong. It had been rejected because it refuses `p%x` in private memory too, but a copy is one more line for such a program.
A trial gave it 44 forms, with gfortran 12.2 at `-O0`, `-O1` and `-Ofast` and with gfortran 11: 36 were right, 8 were refused (all components), and none was wrong or copied.
A 16 MB strided section passed on a 4 MB stack. Three procedures replace 26.

**What a further 58 forms showed.**

- The span is not set for an array of a derived type or of `class(*)`, so those cannot be told from components. `read` takes their first element.
- `z%im` comes as `z`, with a complex type and a span that fits it. Only `storage_size` differs.
- A scalar substring's descriptor has the length of the whole variable, and `storage_size` gives 1 for any text. The length is taken from beside the descriptor.
- The binding itself put its packed copy back after any failure but `FDSM_INVALID`, so `class(*)` alone did not mend the failed `get`.
- A section of an array of texts of deferred length, declared in the main program, has a wrong address however the argument is declared. That is so for a call of any procedure.

**Not changed.** `put` and `write` only read, so a compiler's copy is harmless there, and `class(*)` would refuse `p%x` for no gain.

**A wrong guess.** In the trial, empty arrays came with an extent of 0 and an assumed size with -1. That holds only for constant bounds. With `n` = 1 at run time, `v(3:n)` has the descriptor
of `y(*)` word for word, as [before](bugs/bindings/fortran-empty-sections.md). To take both for empty would leave out a sum silently, so `fortran-empty-taken-for-assumed-size` stays, as a refusal.
It now also covers `allreduce` and `get` of such a section of an assumed-shape argument, which the compiler's copy used to describe otherwise.
