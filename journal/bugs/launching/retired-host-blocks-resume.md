# A job could not resume after a host was retired

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The retired host said so and exited. The others waited for its node until they gave up.
- **Cause:** The launcher refused before it started the nodes, which still kept pages.
- **Fix:** It runs them until the cluster is healthy without them, or has stopped, and says which. A first version took any serving shard for a
  sign of life, and never ended where three retired hosts kept some by themselves. A second left while a late host kept some
  shards from serving. Only service by all shards now shortens its wait, so it stayed until it gave up if it had never seen that.
- **Test:** `launch.retired`.
- **Cost:** Given alone on a retired host, the command waits for the others as on any host.

## It stayed after a visit that it had missed

- **Cause:** A launcher that has missed the others' visit sees what one sees whose others are late, and leaving early would make those wait.
- **Fix:** In a cluster with retired hosts, a launcher that has been served changes a note as it leaves. If the note changes while a retired host
  waits, and no working host answers, that shortens its wait as service does.
- **Test:** `launch.retired`: `test_nor_does_one_stay_that_has_missed_the_others_visit_and_gets_no_note`.
- **Cost:** A small file, which a retired host reads four times in a lease.

## It still stayed where hosts share no folder

- **Cause:** The note never reached it. Nor was one written if the others' command was refused.
- **Fix:** The note is gone. The retired host's own node counts the starts of working nodes that it hears. Three more of those, with no working host answering now, are a visit.
- **Test:** `launch.retired`: `test_nor_does_one_stay_that_has_missed_the_others_visit_and_gets_no_note`.
- **Cost:** One comparison for each batch that a node receives, and a field in its report.
