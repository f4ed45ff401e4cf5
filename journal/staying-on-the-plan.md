# Every edge stays on the plan

Status: current.

## The problem

The slowest edge sets the pace of all ranks, and edges fell off the plan without a sign. On a wire with a delay of 10 ms, the ocean with waits took 326 trips a step beside its twin's 147,
because one rank waited for a word in a page that it never loaded. Five such causes had been found one at a time. A strip also needed two pulls and a trial before it was imported.

## The method

`protocol.graphs` came first. It draws jobs, and counts what the nodes do in each step. Every cause below but the first three was found by it, by following one page through one draw.
The table gives draws that were still not steady after 16 steps. Changes were tried in these groups, and not each alone, since a build took minutes. The old learner was not put through this test.

| on top of the rows above | never steady | steady from the third step |
| --- | --- | --- |
| Import at the first reading after an invalidation; the word's page is planned; promises; invalidations name their rank | 23 of 200 | 80 |
| A stream's guess counts only if the page was rewritten together with one that faulted | 21 of 200 | 80 |
| A loop's end fails no trial; a node's ranks imitate each other; a writer's stream stops at pages that are being read; replay leaves copies that have yet to be invalidated | 9 of 200 | 82 |
| Imitation by the beat's name, with mailboxes too; unlogged barriers keep their names; one missing page refutes no cue | 0 of 200; 18 of the next 800 | 82 |
| No guess takes a page twice that is only read; a page's mailbox must be its writer's | 1 of 500 | 211 |
| A guess's failure says nothing of its site; a use confirms a suspended cue | 3 of 700 | 296 |
| A start-up barrier is no reason to distrust the first use; only sure readers imitate | 2 of 600 | 297 |
| A copy's life is shorter than its period | 1 of 600, after 14 steps | |

## The ocean on a wire

One-way trips of steps 9 and 10, with a delay of 10 ms. Single runs on a crowded machine, which adds 10 to 40 to each. "Now" has the lanes' pouches and trunks too, which came meanwhile.

| | the twin | at the start | now | the third step now |
| --- | --- | --- | --- | --- |
| 9 hosts of 1, waits | 138; 147 at the start | 326 | 149 | 169 |
| The same, barriers | | 236 | 157 | 179 |
| 9 hosts of 4 on a node each, waits | 170 | | 177 | 278, before the last two rows above |
| The same, barriers | | | 185 | 242, likewise |
| The same on a node a rank, waits | | | 194 | 232, likewise |

On 9 ranks, the third step's load faults went from 522 to 1 once a start-up barrier no longer kept halos from being asked for at their first invalidation.

## What was found

| way off the plan | now |
| --- | --- |
| A wait whose page is never loaded | The wait counts as a load. The separate subscriptions for pages of flags are gone |
| An invalidation of the old copy ended the new import | It spares later serials, and the owner keeps a request until its page is idle |
| First touches passed for an array that ranks share, for 4,096 visits | Pages that nobody has written do not count. |
| With waits, the first rank of a node had gone on before the last let go of the old copy | The import is promised at the first one's beat, and begins later |
| Strips of two ranks of one node were taken for one, or put down to the other's flag | The invalidation names the rank |
| A copy was dropped by plan before any invalidation had shown that it is rewritten | It stays until then |
| A reader's stream ran on into the other of two strips, and taught it the wrong beat | Such a use is forgotten |
| In a loop of four rounds, every second trial fell on its end and suspended the cue | A trial counts only at the site where the cue was last right |
| Only the first of a node's readers faults, so the others learnt double periods or nothing | They imitate it |
| A node that only writes did not hear of barriers on the board, so its invalidations named a beat long past | It counts them by the rank's own number |
| A page was never pushed if its writer had just faulted on it, so it faulted again | A beat shows that the store has been made. This, and no crossing, was the known issue `crossed-strip-leaves-plan` |
| After a restart a node did not know which of its ranks writes a page, and refused for good | It guesses, and the true writer's fault corrects that |
| After a restart an import had pages that their writer had never mapped, so it sent none | The owner maps them first |
| The news of a barrier overtook a reader's `done` | The writer waits for that |
| One hastened pull made the owner refuse the import | The rule is gone. An import that comes late rests sooner |

## What failed, and wrong guesses

- **Sparing later serials was unsafe as first written.** An overtaken request could lower the serial in the copy set, and the next invalidation then spared a live import. `spec/entries.pml` shows it with `NO_HIGHEST_SERIAL`.
- **Retiring an import after 256 beats** left a long loop's way out unlearnt, since a retired page had no last use. The node now works that out from its log of sites when an import ends, so it can retire one at once.
  Having the rank publish its last use was not built: mailboxes count their own beats.
- **Giving a site no script for eight visits,** and counting a shared array only at its second sign, had each cost global arrays time. Neither was taken.
- **A term that began at two visits and grew eightfold** gave the global ocean on 8 nodes 168,000 and 216,000 faults in 15 steps, against 147,000 and 142,000 at the start.
  One run that was cut short pointed at the term, and not at the writers' streams or replay's hand-backs, so it was taken out. Six steps then took 169,000 faults and 957,000 pages, against 155,000 and 1,217,000 at the start, in one pair of runs on a crowded machine.
- **Joining the cues of a node's readers** left each with its own trust and trials, and they took turns to end each other's imports. Copying the whole state cured that.
- **Holding a strip back until all its pages had passed a trial** made one rank pull what another imported.
- **One flag for both strips cannot take one trip.** The writer raises it while the reader still has the page. A message with the word's value would do, but the word may have been lowered before the wait began. The last line names such an edge.

## What is missed

- The third step is steady in under half of the draws. Their strips lie side by side and are a few pages long, so streams run over at both ends.
- On real processes under load, drawn graphs took 1.2 to 3 trips a round, and some edges rested after ranks had been held up. No idle machine was tried.
- Two faults in a row vouch for the next five pages of a strip on trial, so an import can include pages that nobody reads. In 10 draws of 200 it covered the page after the last strip.
- Replay's scripts are not merged with the learner, and the code has grown. Switching off `claims`, `updates` or `partings` moved four patterns by up to half, either way, in single runs on a crowded machine. That shows nothing, so none was deleted.
- Threads that wait at the same time still call the node, which ends the import of their page.
- A wait that outlasts the rank's patience ends its import, which then begins again.
