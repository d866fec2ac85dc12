# A daemon of the lab stood still as it started

- **Found by** a run of `co-op-rural-faults` with 9,800 daemons on 35 machines, at 29f87fb4.
- **How it showed.** One restart of 329, of a laptop at a site that passes only TCP, gave no answer to `Start` in a minute. The lab killed it and kept no stacks. It had logged nothing: no removal, no stall and no wait for the database. So it stopped before the daemon watches its own pulse, or as a whole.
- **Wrong guesses.** A pause cannot meet a start, since the steps on one device take turns under its lock. A stuck port or stuck links in a daemon that had started would have logged a stall. At one such site on one machine, 1,316 restarts during removals all worked, 592 of them among 9,700 members.
- **A cause that fits, and is not proven.** In Go 1.26.8, `reentersyscall` looks for a pending stop of the world before it marks its goroutine as in a system call. `stopTheWorldWithSema` looks for such goroutines only once. One that falls between the two keeps its processor, and `sysmon`, which would take that, sleeps until the next timer, or for 60 s if there is none. The lab's daemon went back to a blocking read of its standard input just as `Start` began to load the log. That brings the first collection, and no timer exists yet.
- **For it.** With an overlay that has the main goroutine sleep 20 ms between those two steps, 8 restarts of 12 hung, all while stopping the world. Three of them were left for the whole minute, and failed with the same words. With the fix and the same overlay, 30 of 30 worked.
- **Against it.** With no overlay, a small program raced a blocking read against a stop of the world over 5 million times, and never stood still. The real machine's host was taking half of its processor time just then, which makes such a gap likelier, but nobody has measured by how much.
- **Fix.** The lab's daemon reads its calls through Go's poller. `qmesh up` takes no calls that way. A daemon that does not answer `Start` now gets SIGQUIT, and its stacks go in `logs.txt.gz` of the summary, so another hang will name its cause.
- **In the product.** `qmesh up` logs every stack and exits if its start takes three minutes, so that its service starts it again. It counts those in single seconds, so a pause is no hang, and a timer always exists.
- **Tests.** `TestADaemonThatHangsAsItStartsLogsItsStacksAndExits`, `TestADaemonBlocksNoThreadToWaitForCalls` and `TestTheSummaryHasTheStacksOfADaemonThatWasGivenUp`. Neither provokes the race, which takes the overlay.
- **Not explained.** Another run of the scenario never ended on five machines, and left no record.
