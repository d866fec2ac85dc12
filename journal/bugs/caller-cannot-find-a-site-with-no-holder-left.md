# A caller cannot find a device whose record has no holder left

Among [9,800 daemons](../where-the-time-goes.md#the-co-op), one flow was silent for 23 s, and for 27 s when the seed was played again. It was put down to NATs that changed address.

**Cause.** The run's record showed that the sender had just restarted, and so had to look its peer up. A device leaves its record with its gateway and two hubs. That gateway was dead, and twelve of the 28 hubs were dead or cut off.
A holder that has once said that it has a record is not asked again for a week, so the device never noticed that it had none left. It could be found again only when its record next changed.
`reach/no-holder-left` repeats this among about 200 daemons: of 22 flows, seven took 17 to 26 s, and one had not begun when the run ended.

The search was slow even where a holder was left. It asked the dead gateway first for the record, and again for the records of the site's borders. It spent three rounds in six on hubs that had no copy, and tried one way in each round.

**Fix.**

- A device whose holders are all silent gives its record to the next hub that is not. Most devices of a site link to no hub, so they go by their LAN's word on which are silent.
- If a record did not come from its first holder, the borders' records are asked of the second at once.
- Later rounds keep returning to the three true holders.
- A new tunnel whose first way has failed tries four at once, unless the hubs are late.

The same 22 flows then took 1.5 to 6.9 s from their sender's lease, with a median of 2.4 s. Six still took over 3 s, since each holder that is out costs a round.
That run missed the scenario's limit by 0.1 s, at one flow when the gateway died. Two earlier forms of the scenario gave at most 4.3 s, against 9.6 and 25 s before.

**Cost.** One more copy of each record that has lost all its holders. A record that still has one is not copied, or three dead hubs among 100,000 devices would draw some 40,000 at once.
A tunnel to a device that is switched off costs about a dozen more relayed probes.

**Tests.** `TestARecordGetsAnotherHolderOnceAllItsHoldersAreSilent` and `TestANewTunnelFindsASiteWhoseGatewayIsDead`, which took 6.5 s before and takes 3.1 s.
