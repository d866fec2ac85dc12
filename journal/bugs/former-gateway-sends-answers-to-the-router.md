# A former gateway sent its LAN's answers to the router

- **Found by** an independent tester (a model) of clients and the data path, and one of standby gateways.
- **How it showed.** After a subnet was handed to a gateway on the same LAN, the old one passed a monitor's UDP answers to the router in the clear. A member of a pair did so after one cable blip in 18.
- **Cause.** The machine still tracked the flow, and the LAN was now proved to it. The guards let any answer leave by a proved link.
- **Fix.** An answer that came in by that link is not this machine's, and does not leave by it.
- **Cost.** None.
- **Test.** `TestAFormerGatewayPassesNoAnswerToTheRouter` in `e2e/guards`.
