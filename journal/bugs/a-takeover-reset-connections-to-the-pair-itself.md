# A takeover reset connections to the pair itself

- **Found by** an independent tester (a model) of long runs, and by one of standby gateways.
- **How it showed.** A drill reset a phone's or a scanner's connection to a service on the old leader. It also ended each machine's own connection to a scanner's name.
- **Cause.** No connection with an end at either machine was mirrored. And a leader files a scanner under its plain address, while a machine that stands aside files it under the address that it dialled.
- **Fix.** Connections that end at the partner are mirrored. A partner still has no say over those that end here, which the gate refiles at their first packet after the move.
- **Cost.** None.
- **Test.** `TestConnectionsToTheOldLeaderFollowTheLead` and `TestAMembersOwnConnectionToAUniqueAddressFollowsTheLead`.
