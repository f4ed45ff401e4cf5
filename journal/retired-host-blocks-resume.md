# A job could not resume after a host was retired

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** The retired host said so and exited. The others waited for its node until they gave up.
- **Cause:** The launcher refused before it started the nodes, which still kept pages.
- **Fix:** It runs them until the cluster is healthy without them, or has stopped, and says which. A first version took any serving shard for a
  sign of life, and never ended where three retired hosts kept some by themselves.
- **Test:** `launch.hosts`: `test_a_job_resumes_after_a_host_was_retired_between_its_runs` and the test after it.
- **Cost:** Given alone on a retired host, the command waits for the others as on any host.
