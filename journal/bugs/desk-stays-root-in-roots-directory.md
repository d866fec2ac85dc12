# A desk stays root if root owns its state directory

**Found by** a model, reading the limits. The package is not affected, since its directory is the user `qmesh`'s.

**Cause.** A desk keeps its files and finds the daemon's socket in that directory, which only its owner may enter.

**Still open.** Four ways were weighed, and none was built.

- To refuse would leave no desk beside a daemon that runs as root. To give the directory to another user instead would let that user swap files under a root daemon.
- To drop only the capabilities leaves the owner of `/etc`, and a rule on paths still leaves it the service manager's socket.
- To drop them and change root to that directory closes both. But the desk then loses the resolver's settings, the authorities' certificates, its own renewed certificate and the signer, and can still swap the daemon's files.
- A root parent that passes on the socket and the certificate's files to a child would do, with the desk's files in a directory of their own. That moves stored files, and is too large for a fix.

**Test.** `desk_known_linux_test.go` in `internal/people/cli`, which is expected to fail.
