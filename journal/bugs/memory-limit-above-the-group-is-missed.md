# A memory limit above the daemon's control group was missed

- **Found by** a model, which read the code.
- **How it showed.** No run showed it. A daemon in a slice with a limit would size its collector and its links by the whole machine, and be killed.
- **Cause.** It read only its own group's `memory.max`, which is "max" when the limit is set further up.
- **Fix.** It takes the least limit of its group and of all that it can see above it.
- **Cost.** A few more files are read at the start.
- **Test.** `TestTheLimitOfAGroupAboveCounts` in `internal/device/daemon`.
