# A drain moves seats

Status: current.

`cluster drain` moved ranks and left pages. Three drained hosts that were then switched off could be three keepers of one shard, and the run was gone: see [the report](bugs/launching/drained-hosts-take-pages.md).

| option | why not |
| --- | --- |
| Refuse a drain that has three seats of a shard | At 400 hosts a rack without domains always has. Two drained keepers would also leave nothing for a real failure |
| Retire the hosts | That is for good, and must be given on every host |
| Put the drained set into the era, from the job record | It would add up to 128 bytes to each batch, and a cluster with no job has no such set |
| The launcher holds a mark for as long as it is attached | The same hole: three drains of one host each, with no job, would each be safe alone |
| **Each node says of itself that it is drained** | Chosen |

It is one bit in a batch, beside those for a slow or doubted disk, so pulses already carry its changes. Stewards treat the node as they treat a retired one. Each move is an ordinary replacement, so no promise rests on the bit:
a node that forgets it, by starting again, only gets seats back. The command tells the nodes, and each launcher keeps its own as the job record has them.

The command's verdict does not rest on the bit either. Its survey names the hosts, and is complete only when no more of their seats can move, the copies are made, and each shard has three keepers elsewhere that have caught up.

**Cost.** A drain now takes as long as a retirement, and each shard stands still while its leaver's pages are copied. Hosts that a job keeps off because their libraries differ are drained too, and so give up their seats.
The batch and the observer's question have changed, so nodes of this version do not talk to older ones.
