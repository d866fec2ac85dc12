# Scripts and SIEMs

## The problem

`approve` exited with 0 whether a change was in the log or had one signature of five. The log's JSON described changes in prose, and `watch` could not resume.

## Exit codes

| option | verdict |
|---|---|
| 3 for every change that waits | every released script under `set -e` would stop at its first proposal |
| **3 only under `--wait`** | chosen. No existing code changes |

`receipts` already had a `--wait`, which released scripts use, so it got `--check`.
A complete removal order counts as done before it is logged: a frozen log would otherwise keep a theft's script waiting, although the device is cut off.

A command that is run again often finds nothing to sign, because it judges by the membership after this key's waiting changes. "Done" would then be false.
So such a command reports on all that waits with its key's approval. That can say "waiting" for an unrelated change, and never "done" too soon.

## The feed

| option | verdict |
|---|---|
| a position in `watch`'s events | events are not stored, so a reader that was away has lost them |
| a line for each action | a reader that dies within an entry of 5,000 devices needs a second number to resume |
| **a line for each entry, read from the log, with events only as a wake-up** | chosen |

The types are made from a change's fields, and not from its sentences. A test sets each field in turn and fails if no action results, so a new field cannot go unreported.
