# Callers whose datagrams it had not read buried a hub in TCP connections

- **Found by** the swarm, with `experiments/swarm/two-thousand-callers.yaml`. Wide hubs among 30,000 real daemons grew to 600 MiB when they were short of processor time, probably for the same reason.
- **How it showed.** Hubs of one core with 2,000 callers were busy for 27 s at a start, held 330 MiB, and granted no lease for most of that time.
- **Cause.** Callers dial a hub that is late. It [keeps a handshake waiting](late-hubs-are-buried-in-handshakes.md) only if it has heard the caller by UDP, and a hub that is behind has not. Each connection then had a reader of its own, with as many turns at the routes as a whole queue of the UDP port. So datagrams were read ever later, and more callers dialled.
- **Fix.** Past 128 dials at once, and 50 a second, a caller that has not been heard waits 1 s and is then judged. All the connections together get one reader's turns, except for removals and tunnels.
- **Cost.** At a hub that a crowd is dialling, a caller that has only TCP waits 1 s more. It waits 8 s if another connection from its address is heard in that second.
- **Test.** `TestAHubThatIsDialledByACrowdFirstReadsItsDatagrams` in `internal/network/route`. Only the scenario shows the turns.
- **Later.** That shared turn held up the tunnels of sites with only TCP, and [was replaced](../walled-sites.md).
