# A daemon died when the reader of its log exited

**Found by** an independent tester (a model) of crashes and hangs. After `| logger` had gone, the next line ended the daemon, so removing one device ended another's tunnels.

**Cause.** Go ends a program that gets SIGPIPE on standard error, even if it was started with that signal ignored.

**Fix.** `qmesh up` takes the signal and does nothing. Other commands still end, as `| head` expects. It costs nothing.

**Test.** `TestADaemonRunsOnWhateverBecomesOfItsLog`.
