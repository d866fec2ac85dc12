# A returning clinic was slow to hear of a large removal

- **Found by** an independent tester (a model) of hubs and links.
- **How it showed.** A clinic on 256 kbit/s was dark for 100 s, while 9,000 members were removed. Once back, it took 35 to 53 s to bar them, and about 3 MB crossed its uplink.
- **Cause.** A hub packed a list, and had a site take turns for it, only for a minute after its entry. Later the gateway and the borders each pulled the whole entry at once.
- **Fix.** What a peer is sent follows from the length of its log, and not from the time. `chain.MissedRemovals` finds the large removals that it lacks in the last 8,192 entries. The hub sends those orders first, packs their lists, and says that they are bulky, so that the site takes turns.
- **The same mistake elsewhere.** Four more things sent a list whole, and each is mended:
  - A device over 32 entries behind got no order, only a checkpoint.
  - A hub that had restarted packed nothing for a peer that was behind, in case that was release 66a9f5b0.
  - Keys beyond the newest 32,768 had lost their names, and so were taken never to have been members.
  - One key that the reader had not heard of made it ask for all of them whole. It now names the prefixes that it cannot tell. A hub of release 9ee9c0cb ignores those, and sends all.

| the clinic's last device bars the keys | before | after |
|---|---|---|
| 9,000 removed | 44 s | 8.3 s |
| the same, then 40 more removals, and every hub restarts | 79 s | 12.4 s |
| 40,000 removed | not run | 12.0 s |

- **Cost.** A hub of a mesh that has removed over 1,024 keys reads up to 8,192 entries when its first caller links. A device that is asked keeps up to 32 such orders in memory, with 100,000 keys in all.
- **Tests.** `TestAnOldLargeRemovalCrossesAnUplinkOnceAndPacked` in `internal/core/replica`, and `TestAKeyThatIsNoLongerRememberedNeverReturns` in `internal/core/roster`.
