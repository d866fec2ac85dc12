# Agreeing on a group secret without a probe

**Problem.** A removal rotates the group secret, and each pair's preshared key follows from the newest secret that both
hold. If the two ends choose differently, the handshake fails for 5 s, and a lasting mismatch ends the tunnel at 180 s.
Peers also have to exist only while in use, and wireguard-go ignores an initiation from a key that it does not know.

**What the source showed.** The first plan had a probe before each handshake. But Noise IKpsk2 mixes the preshared key in only
at the response: `CreateMessageInitiation` never reads it. So the initiation can travel with the list of epochs, the
responder chooses, and the response travels with the choice. Wrapping both in an authenticated note also names the sender,
which is what making a peer on demand needs. The probe was not built: it costs a round trip, and still needs the rest of this page.

**What each part buys.** Each was taken out in turn, under the tests in `internal/device/tunnel`. They run real wireguard-go in
simulated time, with round trips of 40 ms, or 260 ms for the rotations.

| without | result | with |
|---|---|---|
| choosing from the initiator's list (each end uses its newest) | 1,687 packets lost in ten minutes | none lost, and the same handshakes and notes as with no rotation |
| remembering the secrets that an initiation offered | when the view lets the chosen one go in flight: 488 notes, and a rekey missed | 10 notes |
| a tie-break when both ends ask at once | no session at 200 ms: each end's response cancels its own initiation | one handshake, both first packets delivered |
| repeating an initiation | three lost packets cost 15.2 s | under 4 s over 40 seeds |
| the check note | a restarted peer is reached after 15.1 s | under 2 s |
| the challenge | a peer whose clock went back is ignored | its first packet is delivered |
| the challenge's nonce (reset on any older stamp) | replayed notes: a third of the packets lost, and 34 handshakes | none lost, and 3 |
| answering WireGuard's cookie locally | no session while its handshake queue is long | one repeat |

On real daemons with TUN, 140 removals in 190 s lost none of 7,939 pings, broke no TCP connection, and left two
handshakes: the first and WireGuard's rekey (`QMESH_LONG=1 go test ./e2e/tunnels -run PastARekey`).

**Mistakes.**
- The first rotation test could not catch the second row. Its bursts were so fast that the ends shared no secret at all. Taking the code out showed that.
- Packets held for a dead peer never expired while more kept coming, so one arrived 200 s late. They now go after 30 s.

**Testing notes.** wireguard-go's finalizers touch channels from outside a `synctest` bubble, so those tests turn the collector
off. Simulated time starts in 2000, so an initiation recorded outside the bubble is a real one from the future. That is
the only test of WireGuard's own timestamp: no test sets a machine's clock.
