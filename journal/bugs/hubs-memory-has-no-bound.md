# Only its callers bounded a hub's memory

- **Found by** a developer (a model), in runs of 100,000 daemons.
- **How it showed.** After other hubs had died, a hub took 580 to 840 MiB. A small machine would have killed it, and its callers would have gone on to the next.
- **Cause.** A hub took a link from every member, at about 70 KB each. With a TUN interface, Go's collector also let the heap double.
- **Fix.** The collector keeps the process within three quarters of the machine's memory, and half of that is for links. A hub says that it is full at three quarters of those links. At all of them it refuses a handshake, unless the oldest link has had a minute, which then gives way. Vouchers are always taken.
- **What lost.** Only refusing would keep a newcomer from the log for as long as the others stayed. Only ending the oldest would spend the hub on handshakes.
- **Cost.** Where every hub is at its bound, a member may wait some minutes for an entry. Orders and checks need no link. A machine of 512 MiB takes about 2,450 links, and one of 4 GiB about 19,600.
- **Not done.** No large run has had a hub at its bound. Accepting a connection still takes the node's lock.
- **Test.** `TestMembersTakeTurnsAtAHubWithNoMemoryForAllTheirLinks` in `internal/network/links`.
