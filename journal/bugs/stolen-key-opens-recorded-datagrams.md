# A stolen key opens recorded control datagrams

This is fixed for secrets and visits, and open for the rest.

- **Found by** a review (a model), by reading.
- **How it shows.** Two devices encrypt their control datagrams under a key that follows from their two lasting keys. Whoever has recorded some, and later steals either device, reads them.
- **What that gave.** Most of it the thief has anyway, since every member holds the log and may ask for any address. Two things were more: a group secret that was fetched with no link, and the statements of what a removed device had reached.
- **Fix.** From format 6 on, those two questions name a key that is only in the asker's memory, and the answer is sealed to it with NaCl's anonymous box (`base/reply`). A device gives no bare secret off a link. The sixth release refuses unknown fields, so this waits for the switch.
- **Cost.** 34 bytes in the question and 48 in the answer, and three X25519 operations for each. A device that has not heard of the switch gets the secret only over a link, or after it has fetched the log.
- **Rejected: secrets only over links.** It needs no new field, but a device that sees a newer secret in a tunnel's handshake may have no link that has it.
- **Built, and left out: short-lived keys for the other datagrams.** [That](../forward-secrecy.md) hid look-ups, records, leases and reports, and delayed no order. But it added 18% to the bytes of a hub's start. Orders and checks cannot be hidden: a device that has just started must open them with only its disk, and a thief has that same disk.
- **Not tried: the boxes in the log.** An admin's tool encrypts each secret to five vouchers' lasting keys, perhaps days before they open it, and with no way to ask them for another. An old secret opens no recorded tunnel, since each has its own ephemeral keys too.
- **Test.** `TestARecordingOfDatagramsGivesNoSecret` in `core/secret`, `TestADeviceTellsOnlyOfARemovedKeysVisits` in `daemon`, and the simulator's check `secret-kept`.
