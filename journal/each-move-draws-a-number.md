# Each move draws a number, which greetings must share

Status: current.

It replaces what [copy-shares-a-host.md](bugs/launching/copy-shares-a-host.md) left open.

**Problem.** A copy of a cluster's folder keeps its id and key. If it moved to hosts of which the original listed several, their nodes there took each other for their own, for the two leases until their lists were compared.

| option | outcome |
| --- | --- |
| Hear a peer only once its list has agreed | Built and taken back. Lists differ in every change of hosts: calls took 0.46 s for 0.01, and one outdated address stopped the cluster |
| A new cluster id at each move | The id is in every node's `identity` file and in the job record, which cannot all change at one stroke |
| Count the moves | Two copies that have each moved once would agree |
| Draw a number | **Chosen** |

It had been feared that a host might miss the number. But a move needs the folder of every founder and a stopped cluster, so they all read the same description.

Hosts of one allocation make the move at once, and used to write the same text. With a random number that would rest on the file system's locks, which do not always reach other hosts, and two numbers
would split the cluster. So the draw is a file that is linked into place, and all take the first.

The greeting keeps its 48 bytes, since the block's size now goes as a count of pages. A description without the number has zero, and is written as before, so older folders open and keep their ids.

**Left.** A copy whose addresses are edited by hand has the same number, unless that is edited too. The digest of both ends' addresses still refuses it where the lists have one host in common.
