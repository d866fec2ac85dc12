# A removal overlooked the requests that waited outside the queue

**Found by** a tester (a model), with real daemons.

**How it showed.** While the helpdesk's handover of a laptop waited, `remove --owner` left a leaver the laptop that she was getting, or removed for good the one that had gone to a colleague. It said `done`, as it did when her replacement was still to land. `remove pc` said nothing of a new key that was about to take that name.

**Cause.** Changes of owner were looked for only in the queue, and only drew a warning. `--wait` dropped the error about a waiting addition.

**Fix.** A device whose owner any waiting change or request would alter is left out, since nobody can tell yet whose it is. The command signs the rest, waits as asked, and then fails with the name of each device that it has left.

**Cost.** A leaver's device with a waiting handover must be removed by its name.

**Test.** `delegate_open_leaver.txtar` in `internal/people/cli`.
