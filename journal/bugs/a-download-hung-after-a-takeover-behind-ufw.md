# A download hung after a takeover behind ufw

- **Found by** an independent tester (a model) of the systems around qmesh.
- **How it showed.** With the manual's lines for ufw, a download from a scanner hung at a takeover.
- **Cause.** The lines let packets in from the mesh, and left the answers to connection tracking. To a new leader the scanner's next segment is a new connection.
- **Fix.** The manual also gives `ufw route allow out on qmesh0`. qmesh changes no other program's rules.
- **Cost.** An operator must run that line on each machine of a pair.
- **Test.** `TestTheManualHasUfwForwardBothWays`.
