# A home's UDP feed reaches the clinic from another uplink

**Found by** an independent tester (a model) of the last fixes to the host's guards.

**How it showed.** A home's machine subscribed to a laptop's feed, on a LAN with a routed subnet's numbers. The clinic's machine with that address got the feed while the Wi-Fi was down beside a spare uplink, and after a move to a LAN that does not clash.

**Cause.** The filter keeps its rules for such callers only while a LAN clashes, or there is no uplink at all.

**Fix.** None was tried: it was found too late to test one. The rules could stay while their sets hold any caller.

**Test.** `e2e/known/homes-udp-feed-reaches-the-clinic-while-wifi-reconnects.sh` and `homes-udp-feed-reaches-the-clinic-from-another-uplink.sh`, expected to fail.
