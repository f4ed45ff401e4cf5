# A killed node starts from its outline

Status: current.

## The problem

A start read and checked the whole log before the node did anything. For 400 MB that was 0.4 to 0.8 s of a job's restart, and it would be 1.5 s on a disk of 260 MB/s.

## Options

| option | result |
| --- | --- |
| Serve programs while the log is read | Not built. The keeper would miss the restore's resets, and its return would reset all its shards again under the running job. The reading would compete with the ranks' loads |
| Store the index now and then | The outline is that already, at 2% of the log |
| **Read the outline and the log's tail** | Below |

The last map's digest vouches for the outline as it does for the log. The start is quick only after a kill, in the same boot and on the same file, with no damage seen: such a node knows as much of its disk as one that had run on.
After a stop or a reboot, when all hosts may find their rot at once, it reads everything as before.

Running nodes repair less than a start does, and give up after 1,024 damaged pieces. So a segment that the start has not read gets the start's repairs when it is first checked or reads wrong.
A disk can lose its power without a reboot, and leave orphans in a free segment. Such a segment is searched for those before it is used.

At first such a check named its lost versions once. A keeper passes over a report while its disk is full or slow, and a later report replaces one that it has not taken, so it went on counting those as copies.
They are now named until it sets each aside. The mark for a quick start was also set before recovery, so a start that found damage and was killed, or could not read, was followed by a quick one. It is now set afterwards.

## What it gained

Milliseconds to open the store, three runs in turns, on a busy machine:

| log | whole | quick |
| --- | --- | --- |
| 400 MB, 160,000 versions | 248, 279, 358 | 71, 85, 92 |
| 4 GB, 1.6 million | 2,175, 2,979, 3,171 | 781, 800, 876 |

What is left is 0.5 µs a version, mostly for sorting and for fresh memory. Reading the outline from the cache is a twentieth of it.

## Wrong guess

The log's time of change looked like a way to tell that nobody else had touched it. But a node that is killed while it saves has changed it last, and rot changes no time.
