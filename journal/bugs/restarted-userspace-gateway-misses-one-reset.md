# A restarted userspace gateway seemed to miss one reset

The fault was in the tester's script, and not in qmesh.

- **Found by** a developer (a model), rerunning that script on busy cores.
- **How it showed.** A gateway with 500 connections is restarted five times. In 2 runs of 14, and later in 2 of 9, one end had no reset 5 s later.
- **Cause.** The script gave each socket 2 ms, in a loop that read the clock before it read the socket. If it lost the processor for that long, it called the socket open without having read it.
- **How we knew.** A copy of the script polled each socket first, and counted its reads. In 60 restarts, with 60,000 ends, it called two open. Each had been read no times, and each had its reset waiting.
- **Wrong guess.** The proxy seemed able to pass on a clean end while it aborted a connection. gVisor's code rules that out, and no end was ever seen to be clean.
- **Test.** `TestAStackThatClosesSendsEveryReset` already covers the daemon's part.
