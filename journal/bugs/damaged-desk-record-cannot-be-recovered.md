# `recover --desk` failed on a damaged record

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** With `desk-vault` cut short the page showed no card, and the command that is meant to rebuild it gave the same error.

**Cause.** `Recover` read the vault as every other caller does.

**Fix.** It puts a damaged one aside, as `recover --key` does. The browser that signed last deposits its record again.

The tester also read that the vault has no checksum, so damage that leaves it well formed goes unseen. That was not tried.

**Cost.** A passkey's copy of the key goes aside with it, until a browser that has the key deposits it again.

**Test.** `TestRecoveringPutsADamagedVaultAside` in `internal/people/desk`.
