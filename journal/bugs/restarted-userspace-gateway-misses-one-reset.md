# A restarted userspace gateway missed one reset

This is still open.

- **Found by** a developer (a model), rerunning a tester's script on busy cores.
- **How it shows.** A gateway with 500 connections is restarted five times. In 2 runs of 14, over several builds, one end had no reset 5 s later. In the run that was read, it was the routed machine's.
- **Cause.** Unknown, and nothing was tried.
- **Test.** None, since it cannot yet be made to repeat.
