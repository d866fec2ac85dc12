# The packaged daemon could not read a new code

- **Found by** a tester (a model), with real daemons.
- **How it showed.** `sudo qmesh join --code` exited 0, and the running daemon never asked.
- **Cause.** The slip belonged to root, and the daemon is not root.
- **Fix.** The slip gets the state directory's owner.
- **Cost.** None.
- **Test.** `TestASlipBelongsToTheDaemonsUser`.
