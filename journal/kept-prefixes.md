# Kept files: record what they were, and never what was done to them

Status: built.

## The problem

Version 0.3 followed each `rename` of a kept log, and at a restore guessed whether the program would make it again. Six of the README's rows came from that.
Of 200 drawn programs with rotated logs, run on real jobs with kills, 12 ended with status 0 and wrong files, and 22 were refused or failed.
Two histories with the same calls needed different restores, so no better guess exists. See [the pairs](bugs/output/rotation-was-guessed.md).

## Options

| Option | Result |
| --- | --- |
| Follow more calls | Each fix had bred another. Commands such as `mv` and `gzip` stay unseen |
| A hard link to each file at each checkpoint | `gzip`, `bzip2` and `xz` refuse a file with two links, so a run with no failure breaks. A link does not outlast a truncation |
| A copy of all that begins with a declared prefix | Chosen. A Python prototype gave 200 of 200 |

## How it works

- **Each rank that keeps a prefix looks in its turn,** under a control lock, after its own flush. The prototype had one rank look for all. That needs another meeting, and a
  rank that is sure to last. It also misses a second flush, and what another host has yet to write back. A later rank only compares times, so the cost is ranks × files calls of `statx`.
- **The checkpoint has the list's digest,** and the list lies with the copies. A record keeps its 48 bytes.
- **A copy grows only at its end,** and only if no other list has the rest. The first look of an attempt trusts neither times nor copies. The first draft trusted copies, and
  after `fdsm let-go` it built on the very copy whose damage had caused the refusal.
- **Copies go** when no look needs them: the last checkpoint's, a pinned one's, and one for each of the archive's copies. The launcher names the archive. Keeping the last N pinned
  ones needs no name, but each `fdsm dump` pins too.
- **A stop gives a leave.** The job record cannot serve: a rank that dies after a stop was asked for also ends its run as stopped, with a half-done step in the files. A rank that
  sees the request first spreads it, so that the leader is sure to stop at this checkpoint. A stop that comes between that look and the cut gives no leave, and its restore is exact.
- **Descriptors follow their names.** What is set aside keeps its path below `.NAME.fdsm-undone/N`, so a rank can tell later what its descriptor stood for.

## What is left of `rotated-log-repeats-steps`

It needs a single file that no checkpoint has text of, and a rotation that the `rename` hook does not see.

| Tried | Result |
| --- | --- |
| The folder's time | Any other output changes it |
| Note the first file to have the name, when a rank opens it, by inode and time of birth | Built. A move or removal by a command is refused, also if the inode is used again |
| The same for a copy and a truncation | No fix. The file keeps its identity, and is as empty as at the checkpoint. Only its first write would tell, and libc's own writes do not pass through the library. Its time shows nothing once it has new text |

Openings are seen only where the launcher has ranks report them. Under a prefix none of this arises.

## Results

Drawn programs on real jobs (`output.drawn`). A kill can come before any sync, cut or new folder of the library's own. A power cut spoils the text that was not synced, but no name.

| Programs | Equal to the unbroken run | Kills | Power cuts | Clean stops |
| --- | --- | --- | --- | --- |
| 500 on one host | 500 | 1,067 | 541 | 409 |
| 100 on three hosts, as loopback addresses with one local folder | 100 | 191 | | |

They catch 13 of 16 planted bugs again and again (`output.planted`). A missing file that is only emptied was caught once, by a seed that did not do so again; `output.single_rotations` asserts that.
A restore that puts back a whole copy needs a look that is lost and a file that is then spoilt, and no seed of three minutes'
search had both. A rotation that does not stop its job only turns an upgrade into a refusal, which those programs allow; `output.single_rotations` asserts the stop. Nothing has run on NFS or Lustre.

Milliseconds for a checkpoint of one rank with one file under the prefix, on a local disk. The cores were shared, at a load of 100, so these are upper bounds. Medians of five, of three for the rewrite, and single runs for the first and last two rows.

| The file | 10 MB | 1 GB |
| --- | --- | --- |
| Is new | 103 | 2,866 |
| Is not kept | 14 | 7 |
| Is unchanged | 39 | 49 |
| Is unchanged, and a small log beside it has grown | 46 | 38 |
| Has grown by 1 KB | 47 | 776 |
| Is rewritten in place | 72 | 3,199 |
| The restore | 114 | 947 |
| The first checkpoint after it, which reads the copy too | 50 | 1,985 |

A hope that failed: `client/output` has grown by about 350 lines. Following rotations took some 800, and prefixes, leaves and the copies' lifetimes take more.
