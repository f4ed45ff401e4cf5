# A job could not resume after a host was retired

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** The retired host said so and exited. The others waited for its node until they gave up.
- **Cause:** The launcher refused before it started the nodes, which still kept pages.
- **Fix:** It runs them until the cluster is healthy without them, or has stopped, and says which. A first version took any serving shard for a
  sign of life, and never ended where three retired hosts kept some by themselves. A second left while a late host kept some
  shards from serving. Only service by all shards now shortens its wait, so it stays until it gives up if it has never seen that. This is the known issue `retired-host-stays`: a launcher that has
  missed the others' visit sees what one sees whose others are late, and leaving early would make those wait.
- **Test:** `launch.retired`.
- **Cost:** Given alone on a retired host, the command waits for the others as on any host.
