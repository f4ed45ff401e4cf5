# A late save asked too few keepers

- **Found by:** The simulator, in seeds 930000178324, 930000563305 and 930000604539 at 57ac8cad: "three healthy keepers did not serve".
- **How it showed:** A recalled writer did not finish a save for 1.7 s, and the reset waited for it.
- **Cause:** Two of three answers were lost. The first hedge went only to the two other keepers, of which one had restarted and could store nothing. Stragglers had lengthened the wait for the second.
- **Fix:** If some keeper has answered, and those not yet asked cannot make up the three, the first hedge also goes to those that have not answered.
- **Test:** `KnownWaits.ASaveAsksAgainAtOnce*`. It and the first seed fail without the fix.
- **Cost:** Up to two more copies of a late parcel, while one of its keepers is away.
