# A userspace gateway passed no ping larger than the MTU

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** A ping of 1,400 bytes to a routed scanner got no answer, and a small one did.
- **Cause.** The gateway relayed each echo request by itself, and dropped fragments.
- **Fix.** gVisor puts the requests together, and the answer is cut to the MTU.
- **Cost.** Fragments that wait take up to 4 MiB, for 30 s.
- **Test.** `TestAnEchoOfAnySizeForAHostIsHandedOnWhole` in `internal/device/userspace/usernet`.
