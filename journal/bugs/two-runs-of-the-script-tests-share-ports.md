# Two runs of the script tests took the same ports

**Found by** developers who ran the command tests at the same time on one machine. It is a bug of the tests, not of the product.

**How it showed.** `TestUpgradeFromTheSecondRelease` failed 2 runs of about 19, one of them at `set format 3`. Those two logs were not kept, so the cause below is of the failures that could be repeated.

**Cause.** Each process counted ports from 7001, and a port is free between being chosen and being used, and again while a daemon restarts.
Of 30 runs, six at a time in one network namespace, several failed with "address already in use". Of 48 in a namespace each, none failed.

**Wrong guess.** A change to how proposals that are run again are recognised, which was made at the same time.

**Fix.** A script holds the port above each of its own for as long as it runs, and passes over one whose neighbour is held.

**Cost.** None. **Test.** The same 30 runs in one namespace.
