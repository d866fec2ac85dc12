# The guards returned after the switch to userspace

- **Found by** an independent tester (a model) of packaging.
- **How it showed.** A computer lost its own LAN once its link had gone down and up.
- **Cause.** The watch raised the old fence before the daemon replaced it, and took the empty one for a lost one.
- **Fix.** A userspace daemon marks the fence as lifted, and the watch then takes the guards down.
- **Cost.** Starting a daemon with `--userspace` unguards the machine at once, where it took a reboot.
- **Test.** `TestTheWatchTakesTheGuardsDownOnceTheDaemonRunsInUserspace` in `e2e/guards`.
