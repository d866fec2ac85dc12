# `why` said "cannot reach" of a flow that worked

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** Asked at head office about two devices of a clinic that was cut off, it said `blocked`.

**Cause.** It took its own failure to reach them for theirs.

**Fix.** Silence counts only against a flow that crosses the asking machine.

**Cost.** A flow from a device that is off is `unknown` when asked elsewhere.

**Test.** `TestWhySaysCanReachOnlyWhenItHasSeenIt`.
