# A large split with one bridge ends healthy writers when processors are short (open)

- **Found by:** An independent tester of the fixes to relays.
- **How it showed:** With 132 hosts on four cores, and all links cut between a group of 45 to 65 and the rest but through one host, writers
  died in 19 of 24 rounds. With 0.2.0 they did in 2 of 15, and on eight cores in 0 of 5.
- **Cause:** Not traced. Without the scouting of [distant-relay](distant-relay.md) it was 4 of 9 against 8 of 9, side by side on a shared
  machine, so that has a part in it.
- **Fix:** None was tried. If the cause is not found, that scouting should be taken back: it mends only a late answer.
- **Test:** None.
- **Cost:** None.
