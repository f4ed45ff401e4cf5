# A rank that was over 10 s late undid its neighbour's put

- **Found by:** the developers.
- **How it showed:** A rank that stalled before or inside `fdsm_protect` put its saved halo over a put, with status 0.
- **Cause:** The others waited for 10 s, and then went on with only a notice. So the clock decided the answer.
- **Fix:** Two more states in the table. A rank is `coming` while it is in the call, where it needs no other, and is then waited for without limit.
  One that goes on alone marks its value `gone_ahead`. A latecomer that finds that mark is refused unless its variable has the first values that the
  manual asks for. The limit stays for ranks that have not called, since they may be waiting for this one, in MPI. A put that leaves the first values,
  or zeros, goes unseen, as does one to a name whose protection has been renewed. For a rank that lacks the name, see [the
  twins](../../programs-that-look-alike.md).
- **Test:** `Latecomers` in `test_open_calls.py`.
- **Cost:** One more write of the table for each such variable at a restart. If it lacks its first values, a read of every rank's table, and a refusal
  if another rank is 10 s ahead. The state has moved to the upper bits of the byte that says whether an entry has a value.
