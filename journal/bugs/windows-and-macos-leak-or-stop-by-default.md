# Windows and macOS could leak, or stop, with no warning

- **Found by** an independent tester (a model) of other systems.
- **How it showed.** By reading, an empty table of group policy's makes Windows ignore the mesh's name rules, and macOS sends in the clear once its daemon stops. Under Wine, `service setup` took flags with which the service could not start.
- **Cause.** The empty table looked as it should. macOS has no guards. Ports and relative paths were not checked.
- **Fix.** The daemon deletes the empty table, macOS defaults to userspace mode, and the set-up refuses those flags.
- **Cost.** A Mac needs `--userspace=false` for a TUN interface.
- **Test.** `TestTheRulesFollowGroupPolicysTableAndNeverKeepItAlive` in `internal/device/host/osdns`, and the story in `e2e/windows`. Nothing has run on macOS.
- **What is left.** A Mac with `--userspace=false` has no guards, and none were tried, since there is no Mac to run them on. Refusing that flag would cure nothing: programs that send to mesh addresses would then leak all the time. `TestKnownIssueAMacHasNoGuardsWhileItsDaemonIsStopped` in `internal/device/host/guard` has only been compiled.
