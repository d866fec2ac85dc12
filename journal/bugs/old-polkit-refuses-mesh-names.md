# Under polkit 0.105 the service could not set up mesh names

- **Found by** an independent tester (a model) of the systems around qmesh.
- **How it showed.** On Debian 11, mesh names never resolved, and `status` warned. Ubuntu 22.04 has the same polkit.
- **Cause.** That polkit reads no JavaScript rules.
- **Fix.** The package grants the same actions in a `.pkla` file. That polkit has not been run with it.
- **Cost.** Two files must agree.
- **Test.** `TestThePackageGrantsTheSameUnderOldAndNewPolkit` in `internal/device/host/osdns`.
