# UDP replies stopped early after a takeover

- **Found by** an independent tester (a model) of tunnels and pairs.
- **How it showed.** After a takeover, a reply that came after 130 s of silence was refused. The manual says 3 minutes.
- **Cause.** A session's note was renewed once a minute, and the next gate counted the silence from the note.
- **Fix.** The note is renewed every 10 s, and a gate that has only the note allows for packets in those 10 s.
- **Cost.** 174 bytes a minute for each busy session, where it was 29. Replies can pass for 10 s too long.
- **Test.** `TestRepliesPassForTheWholeIdleTimeAtTheNextGate` in `internal/core/policy`.
