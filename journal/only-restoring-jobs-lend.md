# Only jobs that restore lend

Status: current.

## The problem

Exchanges are quickest when pages are lent. Nothing in the rules of [lending](lending-without-marks.md) needs a restore, and its model holds without one if `unsaved` names its attempt. So every job could lend from its start.

## Why not

After a lost attempt, pages keep different moments. A restore mends that. A job that never restores goes on, with `--resume`, from the block as it stands, and the released manual promises it that a store is saved before another node sees it.

Rank 0 stores a count, and rank 1 copies it to another page, with barriers and no sync. After 1,000 rounds rank 0's node is killed, and a second run reads the block as it stands.

| | produced | consumed |
| --- | --- | --- |
| Not lending | 1,000 | 1,000 |
| Lending, by a job that restores and is given up with `--accept-loss` | 0 | 1,000 |

The survivor saves its page, and the dead node's debt is gone. Refusing to resume such a job would withdraw the promise as well. So these jobs save first, as before, and the exchange serves them too.
