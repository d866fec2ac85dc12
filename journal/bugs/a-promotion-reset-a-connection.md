# A standby's promotion reset a connection

- **Found by** CI, in `TestARemovedGatewayYieldsWithNoUplinkAndItsReplacementStandsBy`.
- **How it showed.** A transfer "stalled" as the gateway's removal was logged. Once the test named the transfer's error, 2 of 64 runs on a busy machine showed a reset of the scanner's connection.
- **Cause.** The first batch of packets under the new log refiles the subnet's connections under the standby. A batch that had begun under the old log, on another goroutine, then saw a connection whose address led to another gateway, and ended it. One that it opened stayed filed under the removed gateway.
- **Fix.** A routed end is held by either member of its pair, and what an overtaken batch opens is refiled too. Then 60 of 60 runs passed.
- **Cost.** None.
- **Test.** `TestABatchThatAPromotionOvertakesEndsNoConnection`
