# Borders behind their gateway never reached a lone laptop

**Found by** an independent tester (a model) of the core under faults. A clinic's router let only the gateway out. Its ordinary devices opened tunnels through the gateway, and its borders never could.

**Cause.** A border tries the hubs itself, and marked them all silent. It then left out each of the peer's homes and each holder of its record, though the gateway could reach them.

**Fix.** Silent hubs are left out only while there is another. Otherwise packets for them go by the site's other ways out, and the record is looked up again too.

**Cost.** While a peer's homes are truly down, a search sends its probes one step further before they are dropped.

**Test.** `TestABorderThatNoHubAnswersCallsThroughItsGateway`.
