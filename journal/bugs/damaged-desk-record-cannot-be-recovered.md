# `recover --desk` failed on a damaged record

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** With `desk-vault` cut short the page showed no card, and the command that is meant to rebuild it gave the same error.

**Cause.** `Recover` read the vault as every other caller does.

**Fix.** It puts a damaged one aside, as `recover --key` does. It then takes a spare copy, which each answer writes. Without one, the browser that signed last deposits its record again.

**The first fix was incomplete.** It had no spare. A tester of it (a model) found that a browser which had once come in by its passkey was then shut out, since only the vault knows that token. A second found that a vault which was missing, or named another key, did not count as damaged, so the spare is now taken whenever it is the newer.

The same tester flipped a bit inside the record, which `Recover` passed, and which the page then took in place of its own sound copy. Both now read the record. Damage that left the vault well formed still went unseen, and could shut out a passkey, until the vault got a checksum: `TestEveryFlippedBitOfAVaultIsNoticed`.

**Cost.** One more synced write for each answer. An upgraded desk has no spare until its next answer.

**Test.** `TestRecoveringPutsADamagedVaultAside`, `TestRecoveringTakesTheSpareOfAVaultThatIsGoneOrAnothers`, `TestARecordThatIsDamagedInsideTheVaultReachesNoBrowser` and `TestRecoveringStillAdmitsABrowserThatCameInByItsPasskey` in `internal/people/desk`.
