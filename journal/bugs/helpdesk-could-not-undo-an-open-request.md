# The helpdesk could not undo a request that was still open

**Found by** a tester (a model), with real daemons.

**How it showed.** The helpdesk put the wrong laptop into a network, and that waited behind an unrelated proposal. `edit --leave` said that the laptop was not in that network. The mistake then landed.

**Cause.** A command judged its effect by the queue, and a request waits outside that until it has a way in.

**Fix.** An edit that has no effect on the queue's roster is judged again after the delegate's own open edits. The log takes the two for concurrent, so only a correction that takes something away can work. A second tester (a model) undid a move, and left the laptop in no network. Such a correction is now refused, with the id of the request that is in its way.

**Cost.** The mistake may be in force from its entry until the next.

**Test.** `delegate_open_requests.txtar` in `internal/people/cli`.
