# Each process judges for itself whether its family has lost stores

Status: current. It adds to [exec-confirms.md](exec-confirms.md).

## The problem

Four bugs let a sync confirm a family's lost stores: [after an exec](bugs/library/exec-closes-family-file.md), [on a restarted node](bugs/library/closed-helper-settles-loss.md), [inside fork](bugs/library/fork-slips-past-fence.md) and [inside an attach](bugs/library/told-inside-attach.md).
A node's account lasts only until one member has been told, and only while that node lives. The last three each lay in a way by which a process came to its node without the news.

## Options

| option | result |
| --- | --- |
| One more check for each way of coming | That is how the bugs arose |
| The node keeps a loss until every member has been told | It does not know the members that have no handle, and may restart |
| The node trusts no later news of stores from a family that it knows | The first member to come would still be confirmed |
| The member that finds its node gone marks the stores as lost at once | Every handle would start fenced, so the family could not restore by itself first |
| Check before each request | Too early to cover the first one, and it fenced the requests inside an attach |
| **Record both facts in the family's memory, and check where success is given** | Chosen |

## The rule

- Every member maps the family's record, with or without a descriptor. It names the last stores that were lost, and the last whose node has gone. Each new link passes the second on to its node.
- An answer that confirms stores is believed only if the process has been told of the last loss. Otherwise a sync is fenced, and a write's outcome is unknown.
- A process has been told once a function of the C API has returned `FDSM_FENCED` to its program.

`client_drawn_families` draws trees of processes that fork, close their descriptors, call `exec` and spawn workers, while a restore or a node's kill loses one store. `FDSM_TEST_TREES='FIRST COUNT'` draws others.
