# A heartbeat's thread killed another lab's daemons

**Fixed.** `TestACutOffSiteKeepsItsLeaseAndNoMore` failed once, because four of its daemons were killed at the same moment.

The heartbeats between machines ran on locked threads, and Go ends such a thread with its goroutine. The lab's daemons ask Linux to kill them when their parent ends, and the parent is the thread that started them.
So when a test of several machines ended, it killed any daemon of another test that one of its threads had once started. A heartbeat now gives its thread back.
