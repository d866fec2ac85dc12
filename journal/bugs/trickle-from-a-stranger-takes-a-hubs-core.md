# A trickle from a stranger took a hub's core

- **Found by** an independent tester (a model) of overload.
- **How it showed.** Fifty datagrams of 32 bytes a second took 31% of a hub's core among 9,800 phones. Among 60,000 they took all of it, and a roaming phone could not connect.
- **Cause.** A hub compares an unknown session index with every phone's, to call back a phone that a restart has lost. The limit counted searches, whatever their length.
- **Fix.** Searches that find no phone may compare 10,000 phones a second between them, and those of one address a quarter of that.
- **Cost.** While four or more addresses keep that up, a restarted hub calls few phones back. The others return by their own next handshake, within about two minutes.
- **Tests.** `TestAnAddressWhoseIndexWasNoPhonesWaitsForItsNextSearch` and `TestStrangersCauseFewComparisonsHoweverManyThePhones` in `internal/device/gateway/roam`.
