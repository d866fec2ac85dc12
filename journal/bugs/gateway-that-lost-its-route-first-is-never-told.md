# A gateway that lost its route before its removal was never told

- **Found by** an independent tester (a model) of large removals.
- **How it showed.** While a clinic's uplink was down, the admins withdrew its gateway's route, and then removed the gateway and a laptop. The uplink returned, and the gateway went on carrying the removed laptop to a scanner.
- **Cause.** Only a removed gateway is sent the order against itself. The hubs judged that by what the device had at its removal, and this one had no route by then. But it had not heard of that either.
- **Fix.** If the roster does not show that a removed caller was a gateway, the log says whether it ever was.
- **Cost.** Such a gateway is told 2 s later than one that kept its routes. The first removed device to call has each hub [skim its log](hubs-read-the-whole-log-after-a-large-removal.md) once, and each removed caller costs one look-up every 2 s.
- **Tests.** `TestAGatewayIsToldThoughItLostItsRoutesBeforeItsRemoval` in `internal/network/transport`, and `TestADeviceThatLostItsRouteBeforeItsRemovalWasAGateway` in `internal/core/replica`.
