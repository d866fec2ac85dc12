# A stranger's datagram undid an operator's renice

- **Found by** a tester (a model), before any release had it.
- **How it showed.** An operator set a running daemon's niceness to 15. After one datagram that looked like an order, its threads had 0 for good.
- **Cause.** [Going ahead for an order](../crowded-cores.md) set every thread back to 0, whatever it had had.
- **Fix.** It raises only the threads that have 0, and lowers only those that have its own niceness. That is now -11, since an operator may well choose -10.
- **Cost.** One more system call for each thread, each way. A daemon that was reniced no longer goes ahead.
- **Test.** `TestAThreadKeepsTheNicenessThatAnOperatorGaveIt` in `internal/base/prompt`.
