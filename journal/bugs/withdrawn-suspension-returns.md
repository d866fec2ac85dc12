# A withdrawn suspension returned as a clinic reconnected

- **Found by** an independent tester (a model) of cut-off.
- **How it showed.** A false alarm was withdrawn during a clinic's outage, and another device was then removed. At the heal the clinic suspended the innocent laptop for up to 2 s, which reset its connections.
- **Cause.** A hub repairs a peer with every order since that peer's digest. Those included the suspension, while its withdrawal travels only on links.
- **Fix.** A device forgets a suspension's datagram once any key that it suspended is released.
- **Cost.** If one signature suspended several keys and only some are released, the rest reach a returning site over its links.
- **Test.** `TestASuspensionIsRepeatedOnlyWhileItStands` in `internal/network/overlay`, and `TestASuspensionSaysWhomItSuspendsAndARemovalDoesNot` in `internal/core/replica`.
