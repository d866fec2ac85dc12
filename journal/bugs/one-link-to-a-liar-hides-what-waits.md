# One link, to a liar, hides what waits

The independent check found both cases. Both are fixed. Neither delays a complete order or a sealed entry, because checks compare those with several hubs.
Checks say nothing of proposals, signatures and reports. Those cross only links, so they need a link to an honest hub.

## A lone laptop

A command makes a lone laptop link to all its hubs for two minutes. A restart forgot that, and the laptop then linked to one hub.
So what it made with no uplink went to that hub alone. The same followed if the uplink returned over two minutes after the command.

`TestLoneLaptopsDoTheAdminsWork` showed it with `-liar`, where one of four hubs lies: a report reached the liar and nobody else. It failed whenever a laptop that matters happened to rank the liar first.
In the lab, four laptops reported a theft and four signed a removal, behind four hubs of which two withheld. Six were heard within seconds of the uplink's return. One report and one signature were still unheard
after 260 s, and came out when the lab's last command ran on their laptops. `scenarios/lone-words.yaml` is that signature alone.

The missing rule is that what a device has made itself must reach M hubs, whenever it gets a link. That needs a saved note, since a laptop cannot tell its admins' signatures from those that it was sent.
Linking to every hub while a laptop holds anything that waits needs no note, but many laptops would then do so at once, so that was not tried.

**The fix** is that note, in `replica/untold.go`. An import that brings anything new writes a mark in the same batch. While a lone device has the mark, it links to all its hubs, as it does after a command.
The mark goes once nothing waits, or M linked peers (and at least two) give the same digest as the device. Those digests were sent already, so a device with no mark does no more work, and nor do its hubs.
`TestALoneDeviceWantsAllItsHubsUntilEnoughHoldWhatWasSignedAtIt` failed without the rule. A device that reaches fewer than M hubs keeps its links to those for as long as anything waits.

**That first fix missed reports,** which come by no import and are in no digest. The independent check still lost one of four, although `TestLoneLaptopsDoTheAdminsWork` had passed once with `-liar`.
A report names its reporter, so it needs no mark: a lone device links to all its hubs until its own report is closed. At most 1,024 are open at once. `TestALoneDeviceWantsAllItsHubsWhileItsOwnReportIsOpen` failed without that.

## A gateway among congested hubs

`Linker.hasRoom` spares a hub that is or was lately congested the handshake of any device that has another link. That other link may be to a liar.

In `scenarios/rations-and-liars.yaml`, relayed data fills four hubs. Two lie or withhold, and the other two restart in turn. Each desk's gateway was then left with one link, to a hub that passed nothing on,
and still was 60 s later, which was 15 s after the load had ended. In both runs, two proposals never reached the second admin. Without the load, all four removals were signed and cut off within 0.5 s.

My first guess was that a hub which restarts under load takes its full queue for its shortest, and so never rations. The restarted hubs' logs disproved that, and `qmesh status` showed the links.

**The fix** is to dial until M links stand. I had feared the handshakes that the rule exists to spare. Over 16 simulated meshes of 100 to 270 devices, with four hubs at 256 kbit/s, a hub's handshakes
took 4,160 bytes a second in place of 4,060, and no cut-off was later. With stalled hubs, the cut-offs were the same. A hub that is too congested for any handshake still gets none.
`TestAGatewayKeepsMLinksToHubsThatWereCongested` in `internal/network/overlay` fails without it, and so does the scenario.
