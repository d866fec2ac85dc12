# A flow whose only relay died ignored its former direct path

- **Found by** a model, with a one-way flow between two NATs. The sixth release has it too.
- **How it showed.** The direct path was cut, and came back just as the only hub died. The flow was silent for 10 s, until its receiver's keepalive began a search from the other end.
- **Cause.** A search probed the addresses in the peer's record, which need not hold the one that a punch had found. Only the tries for a better path probed that, and they pause during a search.
- **Fix.** From its fourth round, a search that left a relayed path also probes where the peer has answered before.
- **Test.** `TestAFlowWhoseOnlyRelayDiesReturnsToItsFormerDirectPath` in `internal/network/route`, which was silent for 8.1 s.
