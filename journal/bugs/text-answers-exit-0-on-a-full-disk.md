# Answers in text exited with 0 on a full disk

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** `invite`, `access`, `visits`, `log` and `devices` wrote nothing and exited with 0. `log --follow` dropped every entry, and also exited with 0 after Ctrl-C.

**Cause.** Lines and tables dropped the writer's error. The follower dropped the interruption.

**Fix.** Standard output remembers its first failure, which fails the command. The follower checks after each entry, and exits with 130 when interrupted.

**Cost.** A service that runs the follower should count 130 as a clean stop.

**Test.** `scripting.txtar`.
