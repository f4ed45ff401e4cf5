# The journal

Why the design is as it is: each decision's problem, the options with their figures, and what failed. Figures are those of the day; [performance.md](../docs/performance.md) has today's.

[bugs/](bugs) has a report for each bug, by area, and [runs/](runs) the logs of long runs and measurements.

## The protocol

| decision | status |
| --- | --- |
| [The starting point](starting-point.md) | current |
| [Where the protocol departs from the first design](protocol.md) | current, but for keeper sets: see [keeper-groups.md](keeper-groups.md) |
| [When a keeper has caught up](catching-up.md) | current |
| [Four waits beside three healthy keepers](waits-with-a-healthy-majority.md) | current |
| [Finding the owner after many migrations](forwarding.md) | current |
| [150 writers on one page](contention.md) | current |
| [A contended handoff in a job](handoffs.md) | current |
| [Pages that ranks update in turn](pages-in-turn.md) | current, but for the end of a line |
| [Requests that chase a page](chasing-a-page.md) | current |
| [One node against 350](fan-out.md) | current |
| [What an explicit call costs](calls.md) | current |
| [Knowing that a writable page was not written](unchanged-pages.md) | current |
| [In doubt, a lock reports a death](locks-in-doubt.md) | current |
| [A host whose clock stood still finds out from the first batch](stopped-clock.md) | current |
| [Overload costs time, and not the job](overload.md) | current |
| [Repeats go by the peer's progress](repeats.md) | current |
| [A slow spare](slow-spares.md) | current |

## Lending and the exchange

| decision | status |
| --- | --- |
| [Lending without marks](lending-without-marks.md) | current |
| [Only jobs that restore lend](only-restoring-jobs-lend.md) | current |
| [Keeping lent pages from a node's other processes](lent-pages-and-the-mapping.md) | current |
| [Opening the folder of a job that lent under formats 3 and 4](folders-of-jobs-that-lent.md) | current |
| [Lending](lending.md) | replaced by [lending-without-marks.md](lending-without-marks.md), but for its debts |
| [Plans move ordinary copies, in groups](pulls.md) | current, but for steady strips: see [direct-strips.md](direct-strips.md) |
| [Ranks pass steady strips themselves](direct-strips.md) | current |
| [What a direct beat costs, and imports that go wrong](direct-beats.md) | current |
| [Every edge stays on the plan](staying-on-the-plan.md) | current |
| [A lean exchange](exchange.md) | replaced by [pulls.md](pulls.md) and [learning-plans.md](learning-plans.md), but for unmapping and scheduling |
| [The ocean's halo exchange](halo-exchange.md) | replaced by [exchange.md](exchange.md) |
| [Ranks in step, between machines](lock-step.md) | current |
| [Learning plans](learning-plans.md) | current |
| [Guesses that do no harm](harmless-guesses.md) | current |
| [Meetings, sums and the barrier's shape](collectives.md) | current, but for the shape: see [meeting-rounds.md](meeting-rounds.md) |
| [Meetings in rounds, whose shape is found by trial](meeting-rounds.md) | current |
| [Ranks of one machine meet on a board](board.md) | current, but for the ocean: see [direct-strips.md](direct-strips.md), and for several machines: see [rank-sockets.md](rank-sockets.md) |
| [Ranks meet and pass strips on sockets of their own](rank-sockets.md) | current |
| [How a rank runs its beat](running-a-beat.md) | current |
| [Fewer packets and bytes between machines](trunks.md) | current |
| [Programs as people write them](prefetch.md) | current |
| [Runs of pages, by the shortest ways](runs-of-pages.md) | current |
| [A planned order for shared pages](planned-order.md) | current |
| [The first steps of a job](first-steps.md) | current, but for marks: see [lending-without-marks.md](lending-without-marks.md), and for snapshots: see [owners-extents.md](owners-extents.md) |

## Saving

| decision | status |
| --- | --- |
| [The keeper's store](storage.md) | current |
| [One sync a save](one-sync-a-save.md) | current |
| [Extents at keepers](extents-at-keepers.md) | current |
| [A killed node starts from its outline](quick-start-of-the-log.md) | current |
| [The bytes of a checkpoint](checkpoint.md) | current |
| [Checkpoints in the engine, and overlapped](overlap.md) | current, but for its meetings: see [one-checkpoint.md](one-checkpoint.md) |
| [One checkpoint procedure, in three meetings](one-checkpoint.md) | current |
| [fdsm chooses the steps for checkpoints](steps.md) | current |
| [Checkpoints in memory](memory-checkpoints.md) | current |
| [A cheaper saved page](parcels.md) | current, but for the owner's path: see [owners-extents.md](owners-extents.md), and for even shares: see [early-saves.md](early-saves.md) |
| [Extents at owners](owners-extents.md) | current, but for early saves: see [early-saves.md](early-saves.md) |
| [Large ranks, and many ranks on one node](large-ranks.md) | current |
| [Keeping the disks busy](early-saves.md) | current |
| [Saves beside running ranks](saves-beside-ranks.md) | current |
| [The cost of a moved page and of a saved page](bulk-path.md) | current |
| [The ocean on one disk](one-disk.md) | current |
| [A copy on the writer's machine](seating.md) | current, but for the other four seats: see [keeper-groups.md](keeper-groups.md) |
| [Fixed groups of keepers](keeper-groups.md) | current |
| [A process gets no lock while its checkpoint is under way](lock-waits-for-own-checkpoint.md) | current |
| [A checkpoint first flushes the process's output](flushing.md) | current |

## Scale and failures

| decision | status |
| --- | --- |
| [Growing the cluster](scale.md) | current, but for readers' registrations and heartbeats: see [lists.md](lists.md) |
| [Lending at 400 hosts](four-hundred.md) | current, but for marks: see [lending-without-marks.md](lending-without-marks.md), and for registration: see [lists.md](lists.md) |
| [Where the main job's time goes, at full size](where-the-time-goes.md) | current |
| [The transport and the wire format](transport.md) | current, but for TLS records: see [tls-records.md](tls-records.md) |
| [TLS makes the handshake, and no records](tls-records.md) | current |
| [Shared memory between the nodes of one machine](rings.md) | current |
| [Couriers](couriers.md) | current |
| [One connection between two machines](gateways.md) | current |
| [One rule for routes, and the late answers](routes.md) | current |
| [Readers of many shards go by their keepers' lists](lists.md) | current |
| [Control traffic that does not grow with the cluster](control-traffic.md) | current |
| [One pulse renews all leases](pulses.md) | current |
| [A restore skips the shards that nobody has written](skipped-restores.md) | current |
| [Resetting shards that everyone uses](crowd-resets.md) | current |
| [Shortening the wait after a failure](recovery-time.md) | current |
| [A node's memory](memory.md) | current |
| [Keepers stay apart in the host list](spread-in-the-list.md) | current |
| [Whoever passes over a rank's node first ends its attempt](passing-over-a-rank.md) | current |

## Jobs

| decision | status |
| --- | --- |
| [Jobs without a manager](jobs.md) | current, but for how ranks end and the record changes: see [verdicts.md](verdicts.md) and [job-record-state-machine.md](job-record-state-machine.md), and for hosts that return: see [stragglers.md](stragglers.md) |
| [The job record as a state machine](job-record-state-machine.md) | current |
| [Success needs a record from every process](verdicts.md) | current |
| [A stopped job goes on only when asked](continue-only-when-asked.md) | current |
| [Surviving under Slurm](slurm.md) | current |
| [What a job goes on from, and what it waits for](resuming.md) | partly replaced by [continue-only-when-asked.md](continue-only-when-asked.md) and [job-record-state-machine.md](job-record-state-machine.md) |
| [The first step after a restart](restarts.md) | current |
| [Pages come back ahead of their faults](reloading.md) | current |
| [The step that meets a lost machine](a-lost-machine.md) | current |
| [Where a protected job's time goes](cost-of-protection.md) | current |
| [A node for each rank, up to 1,000](nodes-on-a-host.md) | current |
| [A host's ranks can share a node, but do not by default](shared-nodes.md) | current |
| [Each rank has its own cores, and polling goes by the job's](cores.md) | current |
| [A lost host: where its ranks go, and how soon they run](lost-host.md) | current |
| [Each move draws a number, which greetings must share](each-move-draws-a-number.md) | current |
| [Where a run's time goes](time-split.md) | current |
| [A clean stop](clean-stop.md) | current |
| [Stragglers, drains and a view of the job](stragglers.md) | current |
| [A drain moves seats](draining-seats.md) | current |
| [When a host is lost](when-a-host-is-lost.md) | current |
| [An archive of checkpoints](archive.md) | current |
| [A restart runs the same build](a-restart-runs-the-same-build.md) | current |
| [A rank keeps its count of cores](a-rank-keeps-its-cores.md) | current |
| [Inputs are compared before every attempt](inputs-before-every-attempt.md) | current |

## The library

| decision | status |
| --- | --- |
| [Paging, calls and the pause guard](paging.md) | current |
| [Ways round the mapping's protection](escapes.md) | current |
| [A process that a raw call may have spoilt does not end well](containing-raw-calls.md) | current |
| [Spare timers park the threads that have none yet](spare-timers.md) | current |
| [MPI, futexes and children of fork](mpi-and-futexes.md) | current, but for children of `fork`: see [fork-maps-the-block.md](fork-maps-the-block.md) |
| [One family, one account, one node](one-family-one-node.md) | current |
| [`fork` returns with the block mapped](fork-maps-the-block.md) | current |
| [Fortran calls that store take `class(*)`, and refuse components](fortran-arguments-are-never-copied.md) | replaced by the next |
| [Fortran's calls recognise the compiler's copies](fortran-copies-are-recognised.md) | current |
| [Variables and files outside the block](private-state.md) | current |
| [Programs that the library cannot tell apart](programs-that-look-alike.md) | current |
| [MPI receives through a copy, and no GPU registers the block](closing-pins.md) | current |
| [An exec confirms its family's stores, or ends the process](exec-confirms.md) | current |
| [Each process judges for itself whether its family has lost stores](who-is-told.md) | current |
| [Flushing streams that the program has not named](flushing-unnamed-streams.md) | current |
| [No seccomp filter guards the block's mapping](no-seccomp-filter.md) | current |
| [One value for each name](one-value-for-each-name.md) | current |
| [Output files when a host is lost, or hosts share one](output-of-lost-hosts.md) | current |
| [Rehearsals](rehearsal.md) | current |
| [Kept files: record what they were, and never what was done to them](kept-prefixes.md) | current |
| [A restore writes into the file, and a checkpoint syncs file systems](restoring-in-place.md) | current |

## Arrays and dumps

| decision | status |
| --- | --- |
| [Named arrays, bindings and dumps](arrays-and-dumps.md) | current |
| [Where a tiled array's cells lie](tiles.md) | current |
| [A process releases its views before an array is cut anew](views-are-released-before-a-recut.md) | current |
| [A dump is one moment](dump-is-one-moment.md) | current |

## Testing

| decision | status |
| --- | --- |
| [Shelved work on relays, pulses and groups](shelved-work.md) | not in the product |
| [The simulator, and what it found](simulator.md) | current |
| [Testing the promises on real processes](fault-test.md) | current |
| [What the code assumes of its surroundings](assumptions.md) | current |
| [A quick loop](quick-loop.md) | current |
| [A sound commit lands](a-sound-commit-lands.md) | current |
| [Auditing lending](auditing-lending.md) | current |
| [Stories that passed by their seed](lucky-stories.md) | current |
| [Marks, transcripts and a page's states](marks-transcripts-states.md) | current |
| [A starved host](a-starved-host.md) | current |
