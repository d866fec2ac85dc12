# `visits` lacked the tries that the caller's own gate stopped

- **Found by** an independent tester (a model).
- **How it showed.** A laptop tried a forbidden port, and neither its journal nor the server's had a line. An auditor would read that as no try.
- **Cause.** Only packets from a peer were counted when the gate stopped them.
- **Fix.** The caller files such a try under its own key. The target cannot, since no packet reaches it.
- **Cost.** None on the path of packets that pass. Whoever has root on the caller can delete its journal.
- **Test.** `visits.txtar` in `internal/people/cli`.
