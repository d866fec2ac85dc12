# A desk whose disk hung passed on no removal

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** With the disk frozen, the deciding tap went nowhere, and the page said that it could not reach the desk.

**Cause.** The write had no time limit, and held a lock that drawing the page took too.

**Fix.** After 15 s the orders go out as on a full disk. A vault that is stamped already is read without the lock.

**Cost.** Each answer takes 15 s meanwhile. A desk whose vault is not stamped yet still waits to draw its page.

**Test.** `TestADeskWhoseDiskHangsPassesOnARemovalAndNoVote` in `internal/people/desk`. The write now runs in another goroutine, so the test of a disk that refuses makes the folder immutable, where it changed one thread's user.
