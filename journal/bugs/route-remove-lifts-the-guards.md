# `route remove` lifted a subnet's guards at once

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** Programs that still sent to a withdrawn subnet did so unencrypted, to any LAN with those numbers.
- **Cause.** The log takes a withdrawal for a release, unless the same change gives the numbers to someone.
- **Fix.** The tool proposes a closing, and releases only with `--release`. No format has a field for a closing, so the edit asks to trade the routes for 0.0.0.0/0. The log refuses that half, still takes the routes away, and keeps them closed, because the numbers were meant for someone. Release 9ee9c0cb applies it alike, and guards the subnet too. The gateway goes on proving that LAN, so its clinic keeps its printers.
- **What a second tester (a model) broke.** The gateway itself sent to its closed subnet by the uplink, and let its other LANs in: now its guards treat that subnet as served. Its replacement proved nothing, and the release went to that heir and did nothing: now the heir proves the LAN, and such a release has no revision, so that it applies as written. `route remove` by a replaced gateway's name released its heir's subnet, and now closes it. The log takes one gateway's two subnets with the same numbers for one, so the tool refuses to route them at another clinic while the first is closed.
- **What lost.** An edit with no revision closes a subnet and leaves no note, but it misses the successor if the gateway is replaced meanwhile, so the route would stay. A mark that only upgraded devices read would leave the others unguarded. Two edits in one change count as a handover, which the log undoes when it fails.
- **Cost.** The entry holds a note that part was not done. This release hides it, and 9ee9c0cb shows it, with "route 0.0.0.0/0", in its prompt and its log. A device of 9ee9c0cb, or one whose gateway has that release, cannot prove the closed LAN, and so loses it until the release. So does every device while that gateway is removed and has no heir.
- **Test.** `TestAWithdrawnSubnetIsReachedOnlyOnItsOwnLANUntilItIsReleased` in `e2e/guards`, `TestAClosingWithdrawsARouteAndReleasesNothingWhateverItRacesWith` in `internal/core/roster`, and `admin_handover.txtar` and `mixed-closing.txtar` in `internal/people/cli`. The random histories in `internal/core/policy` have closings too.
