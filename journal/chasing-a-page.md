# Requests that chase a page

Status: current. It replaces the rule of [pages-in-turn.md](pages-in-turn.md) that ended a line for the sake of those behind it.

**The problem.** Three stories of `Turns/*` failed under some shakes, and with them about one commit in five.

| story | failed in | what the trace showed |
| --- | --- | --- |
| `NobodyIsLeftOut*` | 4 of 36 | A load followed the page for 42 hops, and a store for 49. Each stayed the same fraction of a trip behind it |
| `APageThatAllAddTo*` | 3 of 100 | One rank was sent after the last round's leader, in every round |
| `APlannedPage*` | 6 of 100 | Five ranks sent 12 to 18 presses where the others sent one to five |

Between machines a handoff takes one trip, and so does a hop. A request that is behind a page gains nothing until the page rests.
The old cure was to end each line: a writer that came back was not lined up, and chased the page too. But a new line began as soon as the steward had counted enough epochs, so the page never rested.
A new story showed worse. Two writers that toss a page to and fro never ask the steward, and a third node's request took 244 hops.

## The design

| rule | why | without it |
| --- | --- | --- |
| Every writer that asks the steward joins the line | Whoever chases the page then has all later writers behind it | |
| A leader leaves the line only when the steward hears of its turn, or of a later one's. A line that stands still for a lease is forgotten whole | Counting epochs guessed wrong, since followers and strays have turns too | The model finds a cycle if a part is forgotten (`NO_WHOLE_LINE`) |
| A request waits for an epoch after the leader's last turn | The steward may know an earlier one, and the leader then sent its followers on | |
| A load waits at the last leader | | 10 hops for 2, on 30 machines |
| After 8 hops, and at each doubling, a request goes back to the steward. A leader is only sent on, unless the line is a new one | | An atomic takes 26 hops for 10 |
| From hop 12, a writer that the request passes asks the steward next time | It stops writers that ask each other | 244 hops for 16 |
| From hop 8, a request that is no store waits at any writer that has asked again | A crowd passes the steward by, and a queue of four may end on the next machine | A load waited for 43 turns of 16 writers in 1 of 30 shakes; with it, 0 of 91 failed. It has no staged story |
| A door's party ends at a meeting | A rank that missed one round came first in each later one, and was taken for a late member of the last | Far requests of up to 1.08 times the story's old limit, for 0.66 |
| Presses are paced by the steward's round trip | A quiet node's median may be that of its own machine | |
| A page that comes with a planned writer waiting ends the trust in its hint | The planned order turns round at each meeting, which made the hint look right | |

Far requests of the planned story, as a share of its old limit, on its six shapes and unshaken:

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Presses paced by the node's own median | 0.68 | 0.48 | 0.84 | 0.66 | 0.53 | 0.67 |
| The hint stays trusted | 0.29 | 0.54 | 0.47 | 0.57 | 0.56 | 0.26 |
| **Both rules** | **0.19** | **0.35** | **0.32** | **0.45** | **0.49** | **0.21** |

Both stories now have lower limits: 0.64 of the old one with a plan, and about 0.86 without.

## What failed, and what was not built

- **A median of far peers only** made it worse: up to 1.45 of the limit. A quiet node has so few far samples that it kept a stale median for longer.
- **Only waiting at a node that has asked again** would serve loads, but a chasing request is mostly too close behind the page to meet one. For a store it can close a cycle.
- **Sending each passed writer to wait at the chaser** needs no steward, but takes two rounds where the line takes one.
- **Leaving a copy of the request at each node** would hand the page to writers that no longer want it.

## What is missed

- The bound is on returns, five, and not on hops. The stories see 16 at most, and the model checks only that nobody waits for good.
- Writers with tickets are not lined up. Sent by way of the steward, they only come later.
- `Context::distance()` still has the median of all peers, and other code uses it.
- A guess of rank 0 still takes the page home if the line's first request comes a moment after a machine's last turn. That costs two trips.
- Nothing here was timed on real machines.
