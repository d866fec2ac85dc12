# `route add` took another clinic's subnet

- **Found by** an independent tester (a model) of clients and the data path.
- **How it showed.** Two clinics with the same numbers had gateways in one common network. Routing one's LAN took the other's route.
- **Cause.** A handover needed only some network in common.
- **Fix.** It needs the same first network, which is the clinic. Otherwise the route is refused as taken.
- **Cost.** None.
- **Test.** `TestAFormerGatewayPassesNoAnswerToTheRouter` in `e2e/guards`.
