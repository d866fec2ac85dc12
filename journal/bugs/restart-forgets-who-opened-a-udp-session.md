# A restart forgot who had opened a UDP session

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** After restarts, a session that a rule had ended went on. Another, which a new rule allowed, lost its replies.
- **Cause.** The gate saved the openers of TCP connections only, so it took the first datagram after a restart for the opening one.
- **Fix.** It notes UDP sessions too, on disk and for its partner, and notes when they fall silent.
- **Cost.** Two records of 29 bytes for each session. Those to port 53 are left out, since each is one question.
- **Test.** `TestARestartRevivesNoUDPSession` and `TestAUDPSessionKeepsItsOpenerThroughARestart` in `internal/core/policy`.
- **What is left.** A gate that has lost its notes still guesses from the first datagram.
