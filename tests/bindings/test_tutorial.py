"""Follows docs/tutorial.md: saves its program, applies its diffs, and runs its commands."""

import re
import subprocess
import unittest

from landlock import REHEARSE
from user import SOURCE, UserTest, attempt, install, run


class Tutorial(UserTest):
    def test_it_works_as_written(self) -> None:
        self.environment = install(self.folder / "prefix")
        self.addCleanup(
            attempt, "fdsm", "cluster", "down", "--dir", self.folder / "cluster", env=self.environment
        )
        blocks = re.findall(r"^```(\w+)\n(.*?)^```", (SOURCE / "docs/tutorial.md").read_text(), re.S | re.M)
        self.assertEqual({kind for kind, _ in blocks}, {"sh", "c", "diff", "console"})
        for kind, text in blocks:
            if kind == "c":
                (self.folder / text.split()[1].rstrip(":")).write_text(text)
            elif kind == "diff":
                subprocess.run(
                    ["patch", "--batch", "--fuzz=0"], input=text, text=True, cwd=self.folder, check=True
                )
            elif kind == "console":
                self.type_in(text.splitlines())

    def type_in(self, lines: list[str]) -> None:
        """The lines shown must be printed, in order. `...` stands for anything."""
        script = "\n".join(line[2:] for line in lines if line.startswith("$ "))
        script = script.replace("fdsm rehearse", " ".join(["fdsm", *REHEARSE]))
        shown = [re.escape(line).replace(r"\.\.\.", ".+") for line in lines if not line.startswith("$ ")]
        output = run("bash", "-e", "-c", script, env=self.environment, cwd=self.folder)
        self.assertRegex(output, "(?ms)" + ".*".join(f"^{line}$" for line in shown))


if __name__ == "__main__":
    unittest.main()
