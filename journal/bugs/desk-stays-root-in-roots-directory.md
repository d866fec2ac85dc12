# A desk stays root if root owns its state directory

**Found by** a model, reading the limits. The package is not affected, since its directory is the user `qmesh`'s.

**Cause.** A desk keeps its files and finds the daemon's socket in that directory, which only its owner may enter.

**Fix.** Such a desk hands its port to a front, which is a second process that runs as `nobody`. The front ends TLS and parses HTTP, and passes requests to the desk over a pair of sockets. It exits when the desk does.
The desk itself is still root. For a stranger it serves the page's files and checks a token. What an admin sends, the root daemon beside it parses in any case.

Four other ways lost.

- To refuse would leave no desk beside a daemon that runs as root. To give the directory to another user instead would let that user swap files under a root daemon.
- To drop only the capabilities leaves the owner of `/etc`, and a rule on paths still leaves it the service manager's socket.
- To drop them and change root to that directory closes both. But the desk then loses the resolver's settings, the authorities' certificates, its own renewed certificate and the signer, and can still swap the daemon's files.
- To run the whole desk as the child would move its stored files, stop it reading a certificate that only root may read, and give every process of `nobody` the daemon's socket.

**Cost.** One more process. A container that has no user 65534 must give the state directory to a user other than root.

**Test.** `TestNoProcessOfRootsHoldsADesksPort` in `e2e/desks`.
