# A rotation that was cut short is neither taken back nor repeated

Status: fixed by [kept prefixes](../../kept-prefixes.md), which replace the code that this describes.

- **Found by:** an independent tester.
- **How it shows:** At a step's start, a program renames its log to a temporary name if it has grown too large, and compresses that. After a kill during the
  compression, a whole part is missing, with status 0. The release loses it too, but the version that took every such rotation back did not.
- **Cause:** A restore [leaves](rotation-was-guessed.md) a rotation that no text has followed. The program then finds its log empty, and does not rotate. Its next
  rotation overwrites the temporary file. Only `.NAME.fdsm-saved` has the text, until another rotation is left.
- **Test:** `half-done-rotation-stays` in `output.known_issues`.
- **Why it stays:** Its calls up to the restore are those of a program that rotates just after each checkpoint, and is killed before its next flush. Taking both back was [built](rotation-was-guessed.md), and joined that program's periods, which 0.3.0 gets right.
