# A handover that failed at a live gateway released the subnet

- **Found by** a developer (a model), by reading.
- **How it showed.** `route add NEW SUBNET` waited while another change took part of the wider subnet, or moved NEW to another network. Only the old route's withdrawal took effect, so devices stopped guarding the subnet.
- **Cause.** A handover is two edits, and the log applied each by itself. The earlier fix covered only a new gateway that was removed.
- **Fix.** From format 5 on, the old gateway keeps a subnet that the change leaves neither routed nor closed, and the log shows that part as not done. In format 4 the tools refuse to approve such a handover.
- **Cost.** In format 4 the subnet is still released if the handover has its quorum before the other change overtakes it. The log then keeps no trace by which a device could tell.
- **Test.** `TestAHandoverThatFailsAtALiveGatewayReleasesNothing` in `internal/core/policy`.
