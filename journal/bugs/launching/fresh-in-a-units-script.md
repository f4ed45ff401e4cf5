# `--fresh` in a unit's script erased at each restart

- **Found by:** The developers. The manual only warned of it.
- **How it showed:** A systemd unit ran a script that gave `--fresh`. Each reboot erased the checkpoint.
- **Cause:** Only a unit's main process was recognised.
- **Fix:** Under a unit, with no terminal, a run that erases notes the unit and its start in the folder. Another start's `--fresh` is refused, and changes nothing.
  Going on unasked was set aside, since the user may have restarted the unit for new inputs. So was a refusal at the first start: build servers and notebooks run under units too.
- **Test:** `launch.units`. It sets systemd's variables by hand.
- **Cost:** A timer that means to erase one folder each time must remove that note, or the folder.
