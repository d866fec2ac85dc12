# A leader that had hung ignored what its successor told it of their connections

- **Found by** the first runs of a seeded test of pairs under random faults, written by a developer (a model).
- **How it showed.** In one run of six, a leader that had hung and woken said for 30 s that it knew of none of its successor's connections, while both said that the pair was ready. Other tests' wait for the same count had once failed five times under load, perhaps for this reason. A connection that was answered during the hang is then forgotten within minutes, and the next takeover resets it.
- **Cause.** A gate that carries keeps its own notes over its partner's. The woken leader's first reply came before the tick at which it stepped aside, so it dropped the notes and still acknowledged them.
- **Fix.** A member that yields the lead asks under a new nonce, so that its partner tells it everything afresh. A partner on an earlier release does that too.
- **Cost.** One more copy of the connections crosses the LAN at each change of leader.
- **Test.** `TestALeaderThatHungTakesItsSuccessorsWordOnAConnection` in `internal/device/gateway/pair`, and `TestAPairKeepsWhatALoneGatewayWouldThroughRandomFaultsAndChanges` in `e2e/gateways`.
