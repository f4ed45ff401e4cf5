# A leap of a keeper's clock could end the lease of a tenant that did not hear it

- **Found by:** A developer, by reading. It is in 0ceac85 too, and was not shown on real processes.
- **How it showed:** In a test of one link, the keeper took the lease for over while the tenant had half a second left, in which it could load old bytes.
- **Cause:** A keeper adds a gap between its turns to its tenants' leases. But it then cut a deaf tenant's lease back to that tenant's echo, a reading from before the leap.
- **Fix:** No echo cuts a lease back behind what a gap has made of it.
- **Test:** `OneLease.ALeap*`, with a planted bug.
- **Cost:** After a keeper's pause, a deaf tenant is waited for as long as a dead one.
