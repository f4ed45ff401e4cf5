# A host whose network suddenly becomes very slow can be fenced (open)

- **Found by:** A developer, who ran `Overload.HostThatHasTimeForOnlySixty*` with other seeds.
- **How it shows:** A simulated host drops at once to 60 packets a second. In 6 of 60 runs its leases end 1.5 s later, and a program with unsaved stores is fenced. At 30 packets it is 20 of 60, and at 100 none.
- **Cause:** In the run that was traced, no batch came or went for 0.35 s, and then few. The keepers took the host for deaf and gave it no grace, so no slow answer of its deputy had counted in time.
- **Fix:** None was tried. Waiting for such a host without a sign from its deputy would make one that is really deaf cost more than one failure.
- **Test:** `Overload.HostWhoseNetworkBecomesSlow*`, expected to fail as `sudden-slowness-fences`.
