# A restart resets a container's connections

**Found by** an independent tester (a model) of connectors under live flows.

**How it showed.** A program in a container read a feed from a member while its host's daemon restarted. The server was reset, and the container went on waiting.

**Cause.** The tunnel's interface goes with the daemon, and the kernel then forgets every connection that it has masqueraded to that interface. With `snat` it forgets none.

**A failed attempt.** A rule of the daemon's own, ahead of Docker's, gave guests the mesh address by `snat`. The feed then arrived whole. But it also let in a guest that its owner does not masquerade, which today reaches nothing, so an upgrade would have widened access unasked.
The first rule of NAT that matches is final, so the daemon cannot wait to see what the owner's rules would do.

**Not tried.** An interface that outlives the daemon, which the routing guard relies on not having. Dropping a guest's first SYN once it is seen masqueraded, and translating the next: that delays connections by a second.

**Fix.** An nftables map that outlives the daemon notes each masqueraded TCP connection when it is answered, and forgets it when it ends. A segment from the mesh that the kernel knows nothing of is translated by that map.
The owner's own NAT rules still decide which guests get in. A UDP flow is not noted, and goes on when the container next sends.

**Test.** `TestAContainersConnectionOutlivesARestart`.

The first version missed connections that opened in the seconds before the daemon had noticed that forwarding was on. A bridge for guests now brings the map too.
