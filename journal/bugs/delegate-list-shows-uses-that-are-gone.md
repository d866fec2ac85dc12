# `delegate list` showed uses that were gone

- **Found by** an independent tester (a model) of the operator's everyday tools.
- **How it showed.** A request for four devices found the agents off, and was lost at a restart. The list said "0 of 4", and the next removal was refused with "has 0 left".
- **Cause.** The list counted only the uses in the log. A failed request spends its own too, and daemons kept those only in memory.
- **Fix.** The list counts as the delegate's tool does, and a daemon stores the highest use that it has seen.
- **Cost.** One small write for each request. A device that never heard the request counts too few until a later one lands.
- **Test.** `TestScripts/delegate_uses` in `internal/people/cli`.
