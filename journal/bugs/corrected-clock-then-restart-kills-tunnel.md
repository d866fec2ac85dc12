# A corrected clock and a restart killed a tunnel

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A laptop's clock was an hour fast, and was corrected. After a rekey and a restart its tunnel stayed dead.

**Cause.** Only the note's stamp drew a challenge. WireGuard's own had stayed ahead of it, and an older one was dropped as forged.

**Fix.** Either stamp draws the challenge.

**Cost.** An old initiation is decrypted before it is challenged. The responder needs the upgrade.

**Test.** `TestATunnelReturnsAfterAClockIsCorrectedAndTheDaemonRestarts`.
