# Four ways of going on that are still open

Each has a test that is expected to fail. No fix was built for any.

- **`strange-hosts-start-over`:** Blank hosts from a host file, with no archive and no folder in common with the last ones, see exactly what a first start sees. Refusing `--continue` there would refuse first starts that the manual allows, and every systemd unit.
- **`resume-undoes-later-writes`:** The launcher could refuse `--resume` on a given-up job whose block was written since its checkpoint. But versions do not say who wrote, so that would also refuse a job that was given up with `--accept-loss`, which the manual lets `--resume` take up.
- **`edited-copy-shares-hosts`:** A copy whose addresses were edited is, to its peers, a node that has a newer host list. Hearing a peer only once the lists agree [was tried](../../each-move-draws-a-number.md).
- **`image-forgets-holder-death`:** [A copy](copy-forgets-holder-death.md) reads the lock tables of a pinned checkpoint. An image may be of the block as it stands, whose tables no call gives, and its trailer has no place for them.
