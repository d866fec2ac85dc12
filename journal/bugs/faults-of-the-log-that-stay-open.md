# Faults of the log that stay open

Models that tested the real programs or read the rules found these. An attempt that was built says so. The others were weighed by reading the code.

| fault | the way out | why it was not taken |
|---|---|---|
| One admin slows every command with thousands of proposals | Hold only 32 entries that one admin alone has voted for | Built, and dropped. An honest admin's long queue looks the same, and the tests of long queues and of many rejections failed with `over-quota` |
| A delegate's queued request lands ahead of its revocation | Let the revocation pass it, or void it | Agents vote at once, so such a request is saved, and passing it would reorder saved changes. Voiding it changes how entries apply, which takes a new format. Removing its devices along with the revocation would also remove sound ones, for good. So it is now a limit, and [the revocation names it](revocation-did-not-name-a-queued-request.md) |
| A rejected suspension returns when a rejecter's retirement is sealed | Count retired admins as rejecters | Devices hold no retired admin's word. They would release a thief on a guess, and those of the last release would disagree |
| A restored voucher grants no lease while an entry is in doubt and a device is off | Grant leases if no entry in doubt takes access away, and hold back only the seals | A lease is also the proof that a restored device has caught up: it drops its mark, and admins may `recover` at it. Each of those would need another proof first. A [notice](../notices.md) now raises no doubt, which ends the common case for keys with agents |
| After a rejected `set format 6`, its proposer cannot vote with the sixth release's tool | Keep the switch out of the record until it is decided | A notice takes a slot too, so the record must hold its entry. Release 9ee9c0cb reads it. To go further back, log any change first, which clears the record |
| A roll call can miss a device just after its gateway restarts | Ask the silent devices again | A device that is off looks the same, so every `reject` with a laptop off would take twice as long |
| `reject --wait` never says done at an admin's computer that awaits admission | Have that computer link to a quorum of vouchers, or have its hub ask for it | The first was built, and made no link: a stranger is given no member's address, and a pass is meant to give it only the log. The second rests `done` on one hub's unsigned word. The command exits with 3, which is true, and says to run it at a member |
