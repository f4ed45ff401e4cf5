# Marks, transcripts and a page's states

Status: current.

Three changes that alter no behaviour, so that the engine can be rebuilt without losing its tests.

## Planted bugs as marks

The 355 bugs were 373 edits that matched text in 80 files. An edit went stale whenever its line changed, and that showed only after a second build of the engine.

| option | outcome |
| --- | --- |
| An enumeration of bugs, `planted<Bug::x>()` | Not built. The compiler would check the names, but each new bug would change a header that 80 files include |
| A string, `planted("x")`, and a test that compares marks and entries | Chosen. A new bug recompiles one folder, and `protocol.marks` takes a second and needs no build |

In the product `planted` is `consteval`. Nine of the engine's eleven objects kept their size to the byte, and two grew by 12 and 14 bytes, with the tidying of conditions around the marks. The traces of 40 seeds were the same.

One tidied mark stopped being caught: it skipped a call whose result the old edit had only multiplied by zero, and the call has effects. Run every planted bug after moving marks.

The cost is that wrong code now stands in the source, up to six lines at a mark. The library's own planted bugs are still edits.

## Transcripts

A transcript must move with the protocol, and not with the random numbers.

| option | outcome |
| --- | --- |
| Count each kind of message, under ordinary chance | The fault, the exchange and the checkpoint were the same in 24 seeds. The restart was not: one node sent from 30 to 50 releases, and which node read the job record first was a race. Counts also hide what waits for what |
| In order, with every delay of a kind equally long | Three of the four still moved with the nodes' own random numbers: the order in which shapes of meetings are tried, and the order of one turn's batches |
| The same, with meetings kept to the tree, and each instant's messages sorted | Chosen. All four were the same in 400 seeds; the test asks it of ten |

So they do not pin meetings in rounds, on a board or on lanes. They show at once that a restart repeats itself: in one instant a writer sends each keeper the same `Release` four times.

Boost 1.81 cannot name an aggregate's fields, so `sim/world/show_names.h` reads the names from the compiler's own signature of a template.

## A page's states

`Page` had 21 flags, and eight files set its rights.

One variant of all rights was the first plan. But within a step the bytes and the title come and go in either order: a grant fills the page before the node owns it, and a reader's bytes are laid aside before its title ends.
One variant would need states for those moments, or a change of order, which traces could no longer show to be harmless. So there are four small states, of 5, 6, 5 and 2 values, and `Rights::check` says how they combine between steps.

| check | result |
| --- | --- |
| Whole traces of 300 seeds, before and after | The same |
| The tallies of rare paths in 2,000 further seeds | The same, and no transition was refused |
| The four transcripts | The same |
| At each step of a page, each flag of `Hints` flipped with a chance of one in eight, and its two times disturbed | None of 1,000 seeds failed. This was a single experiment, and is no standing test |

`last_turn` and `reverted` look like hints, and are not: the first orders a line of writers, and the second is part of a call's answer. The effect on speed was not measured.
