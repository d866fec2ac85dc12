# Phones trusted a removed key, and nothing said which

- **Found by** a reviewer (a model) of the stated limits.
- **How it showed.** Every roaming phone asked two hubs for names, even once one was stolen. After a gateway's theft, no command listed the phones that still trusted its key.
- **Cause.** The app verifies no log, and cannot update its settings.
- **Fix.** New settings name only the gateway as name server, unless `phone show` gets `--hub-dns`. Hubs still answer the phones that ask them. `receipts` lists the phones that may name a key which the removed device had, and a gateway's `status` lists its own, until `edit --via` records their new settings.
- **Cost.** Without `--hub-dns` or `--dns`, a phone has no DNS at all while its gateway is out of reach, as when it is away from a clinic with no uplink. Its user must then switch the tunnel off. A gateway that only died, and whose key was restored, has its phones listed too.
- **What is left.** The log does not say which hubs an earlier phone asks, so nothing lists those.
- **Tests.** `TestAPhoneTrustsNoHubForNamesUnlessItIsToldTo` in `gateway/phone`, and `phone_backup.txtar` in `people/cli`.
