# `remove` sent no order when the key's disk was read-only

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It failed with "lock the vote record". On a full or hung disk the order went out.

**Cause.** Only a lock that was held too long led to the round that saves nothing. One that could not be made ended the command.

**Fix.** Any failure to lock leads to that round, which sends orders and no vote.

**Cost.** None.

**Test.** `TestARoundIsUnrecordedIfItsLockCannotBeMade` in `internal/people/adminkey`.
