# Keepers stay apart in the host list

Status: current.

**The problem.** Without domains, the deal of [groups](keeper-groups.md) puts a shard's keepers a fifth of the list apart. A replacement came from the next group, whose hosts are the neighbours of the keepers that stay.
After one loss among 20 hosts, the shortest stretch that took a shard with it fell from 9 hosts to 5, while the cluster was called healthy. A test on real nodes lost 2.8 MB of a block that way.

| option | verdict |
| --- | --- |
| Take the candidate that is farthest from the other four | It scatters the keepers, which groups exist to prevent, and mends no folder that is crowded already |
| Treat stretches of the list as domains | Three keepers can lie across the border of two, and the founders' domains are part of the stored format |
| **A third measure after machines and domains: what each three lack of twice the number of groups** | Chosen. It is zero for every shard at home, so a new cluster moves nothing, and no format changes |

Replacements, spreading and the way home all use it, so a folder of an earlier release is mended once it is started. Squares make the closest three count most.
The way home cannot get stuck: the rule is a set of differences between sorted places, so one of the missing hosts can always come back without breaking it.

**Writers.** The first host of another group is always close to two keepers. So an empty shard that follows its writer ignores the measure, and is not spread, until it has arrived or given up.

**What went wrong first.** After the loss of a long stretch, the best candidates are the dead hosts in it, and a steward waited half a lease for each in turn. It now calls four more for each that stays silent.
With 24 of 60 hosts lost in a row, every shard has replaced its first keeper within three leases of `replace_after`. The shortest fatal stretch ends at 18, which is the best that the two remaining runs of 18 allow.
