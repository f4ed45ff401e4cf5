# A dump beside `load --restore` copied a half-loaded block

Found by an independent test, who started the two together. The dump ended with status 0, and had pages of two files.

Cause: the dump found a restore under way and finished it. It went on with the record that this returned, in which the load had begun.

Fix: it checks that record too, and is refused. Cost: none.

Test: `Alone.ADumpThatFinishesARestore*`, which begins the load once the dump has put the first shard back.
