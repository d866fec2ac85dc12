# Reading the code against what it relies on

Our tests replace the disk, the clocks and the init system with models that we wrote, so they share our beliefs
about those things. This was a reading of the code beside the sources of wireguard-go, quic-go 0.66 and bbolt 1.5,
made apart from its writing, with two questions: can a removed or lapsed key's packet pass, and can a
saved change be lost? Both could. None of the faults was in the membership protocol.

| finding | kind | how it was shown | fix |
|---|---|---|---|
| A cleartext packet from the LAN reached the mesh address | wrong answer | a real daemon in namespaces | a firewall rule |
| A board with no clock battery got its lease back after days off | wrong answer | reading, then tests on models. No such board was tried | two checks |
| A retry after a failed sync overwrote the last durable state | data loss | real bbolt on a modelled disk | write the meta page again first |
| Two processes could each create `state.db` | data loss | a test of the race | a hard link |
| systemd-networkd deleted the routes that guard a stopped daemon | leak | a real systemd | a drop-in |
| Strangers could park 512 MiB in a voucher's QUIC buffers | denial of service | reading only | small windows |
| The pair key did not cover the two public keys | no harm found | reading, then a test | it does now |

## The kernel goes round the gate

Linux delivers a packet for any of its addresses, whichever interface it came by (CVE-2019-14899). Our routing rule
kept *replies* from the mesh address inside the tunnel, which stops a TCP connection and so looked like enough. With
`rp_filter=2`, a UDP socket bound only to `100.96.0.2` received a datagram sent over the LAN with the source
`100.96.0.9`. A removed laptop in the clinic could have sent one-way traffic as any member.

A routing rule cannot stop that, because the `local` table is consulted first. Strict `rp_filter` is a setting for the
whole machine. An nftables rule, like `wg-quick`'s, drops what comes for the mesh address from any other interface.
With it the same experiment delivers nothing, and the daemon can set it from inside the unit's sandbox.

## Clocks

`Battery` was true when `/sys/class/rtc/rtc0/hctosys` said that the kernel had set the time from a hardware clock.
It says the same of a clock with no battery. The first plan counted on such a board starting in 1970, before the stored
lease. But `fake-hwclock` and `systemd-timesyncd` move the time on to the last shutdown, so a week without power
looks like seconds. They leave the hardware clock alone, so it must now agree with the wall clock to 5 s.

That leaves a board which restarts from one fixed date and is never corrected. Its two clocks agree. The lease code
noticed when less time had passed than the machine had been up, and *repaired* the figure. It now takes that as proof
that the clock is wrong. macOS claimed a battery unconditionally. Nobody has run it, so it now claims none.

Sound: the gate reads `CLOCK_BOOTTIME` after its blocking read, so the first packet after a suspend is judged rightly.
WireGuard's timers stand still in a suspend, which keeps a session alive and lets nothing pass. `Slept` is the
difference of two readings, so a stall between them can fake a wake, which only causes a sync.

## bbolt

**A failed sync.** `Commit` writes the meta page and syncs. If that fails it "rolls back", but reloads the free list
from the memory map, which already shows the new page. The pages that the failed transaction freed are then free at
once, though the only meta page on the disk points at them. Linux does not write a page again after an error. We retried
every 500 ms, so a power cut during a retry destroyed the database: `TestPowerCutAfterFailedSyncs` ends in
`invalid freelist page` without the fix. It takes a disk that fails at the sync, as a worn card or a full copy-on-write
file system can. A full ext4 fails earlier, at the write, which is safe.

| option | verdict |
|---|---|
| stop writing until a restart | the restart reads the same cached page, and a disk that has room again stays unusable |
| close and reopen | gives up the file lock, and has the same flaw |
| write that page again, and sync it, before anything else | chosen. Opening does it too, for a failure in the last process |

**Creation.** After "move it aside and run `qmesh up`", the daemon and a polling `qmesh status` both find no file. They
shared one temporary name and renamed it over the real one, so the later could replace a database that the earlier had
open. With three racers, all ten rounds of the test went wrong, with errors that may have hidden silent losses.

**Left as it is.** If the newest meta page rots, bbolt falls back one transaction and says nothing. Refusing to start
would also refuse a page torn by a power cut, which must be survived. It counts as an old disk.
Locking, copying values out of the map, and the checksums on records were sound.

## WireGuard

No way through was found. What the gate rests on:

- The receiver checks a packet's source against the allowed IPs before it calls `Write`, with one peer's packets at a
  time. `RemovePeer` waits for that goroutine. So when an address moves, no packet of the old holder is judged as the new one's.
- We call `ConsumeMessageInitiation` directly. It keeps the timestamp and flood checks, and skips only the MAC and
  cookie, which the sealed note replaces. The preshared key is first mixed in at the response, so choosing it in between is safe.
- A replayed initiation after a restart makes only a `next` key pair, which the replayer cannot use.
- The bind reads session indexes before authentication, and they decide only when to send. Forged packets with a live
  index do fill the inbound window, for 5 ms at a time. Whoever can see the index can usually drop packets anyway.

## Sealed messages

A pair's key comes from X25519 between two device keys, with a random 96-bit nonce and the sender's key as associated
data. No forgery or reflection was found. But sixteen Ed25519 points give one shared secret, so a message sealed to
the stranger −B opened at B. RFC 7748 advises hashing both public keys in. There is no replay protection by design:
lease answers carry nonces, handshakes carry stamps, and votes are signed.

## QUIC

The key in the certificate is compared after the handshake and before any use, and there is no resumption or early data.
We throttled how fast strangers are *read*, but quic-go lets each of 1,024 links send 512 KiB unread. Their windows now start small.

## DNS

Checked with `dig` and systemd-resolved: mixed case, an empty answer for AAAA and for a network's name, NXDOMAIN, a dot
inside a label, a foreign name and PTR were all right. Negative answers have no SOA, so they are not cached, which
suits a device that is about to be added. There is no TCP or EDNS, and no answer needs them. systemd-resolved sends us only
the suffix, so reverse look-ups work only when asked of our address.

## systemd

The package ran under systemd 252, in a `debootstrap` of Debian 12 booted by `systemd-nspawn --private-network`, with a
second device in a namespace. These worked unchanged: install, enable, TUN under the unit's sandbox, names through polkit and
resolved, a restart of resolved, `kill -9`, an upgrade, a boot and a purge. The machine has no hardware clock, so reading one
from inside the sandbox was not tried.

With the daemon stopped, `networkctl reconfigure eth0` deleted our rules and `unreachable` routes, and `ip route get` for a
member then gave the default route. A restart of networkd had not, which nearly hid it. A running daemon had put them back
a second later. The package now turns off `ManageForeignRoutes` and `ManageForeignRoutingPolicyRules`.
