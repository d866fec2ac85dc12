# An opener reordered a chain that a double-signer had stranded

- **Found by** the simulator, in two of 7,700 runs.
- **How it showed.** Two changes were saved in one chain. The vouchers sealed a rival of its first entry, which an admin had signed too. An honest signer of the chain then opened a term that logged the second change first.
- **Cause.** A vote record forgot every entry at or below the accepted slot, even one that it had seen saved. The admin brought the desk the second entry and not the first, so only the proposers' clocks ordered them.
- **Fix.** A record keeps a saved entry that the log has passed by, until its changes land, and hands it to each desk. That also brings the evidence of the double signature.
- **Cost.** The record holds that entry for longer.
- **Test.** `TestAnAdminBringsASavedEntryToADeskThatHasSealedItsRival` in `internal/core/signer`, and seeds 172001628 and 172001715 in `internal/proof/sim`.
