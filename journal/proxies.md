# Passing what a proxy holds

## The problem

An HTTP proxy reads megabytes that the link beyond it cannot carry. Nothing overtakes those bytes on the same connection, so the lanes that put an order first do not help.

The first cure was a window. Each end sent tallies of what it had read, and only about 2 s of data could be on its way. [That left two faults](bugs/removal-waits-in-a-proxys-buffers.md):

- When a link collapses, 2 s of the old rate is over a minute of the new one.
- When the tallies stall, the sender cannot tell that from a collapse. It had to assume the worst, and so starved a healthy download.

A review proposed a second connection for control traffic, and deleting the window.

## The measurement

`BenchmarkProxy` in `e2e/bench` runs real daemons and Squid. A hub sends 5 Mbit/s of UDP to a laptop, and the link beyond the proxy falls from 50 Mbit/s to 128 kbit/s. Five seconds later an admin removes a device.
"Removal" includes the admin's command. "Call" is the time until a new TCP connection through the same tunnel echoes 100 bytes, and gives up at 150 s. The machine was very busy. Each cell has three runs, and the designs ran side by side.

| design | removal, s | call, s |
|---|---|---|
| the window alone (66a9f5b0) | 52, 6.7, 55 | 105, 11, 97 |
| two connections, and no window | 1.7, 1.2, 1.2 | 67, 149, over 150 |
| two connections that end together, with the window | 1.5, 0.9, 1.4 | 104, 105, over 150 |
| **two connections, of which a clogged one is replaced** | **0.8, 1.5, 1.6** | **3.9, 12, 13** |

## What each part gains

**The second connection** gives all of the removal's gain, and nothing else.

**The window stays.** We expected the shaper to replace it, since that learns a path's rate. But it learns from echoes, which wait in the same proxy. Without the window, other traffic waits for minutes.
The window is also what protects a half-upgraded mesh, where there is only one connection.

**Stalled tallies** are now read the hopeful way: the far end is taken to read on at its last rate. That was unsafe while an order depended on it. In the test, a download keeps over 90% of its rate, where it kept under half.

**Replacing a clogged connection** gives the call's gain. The first design missed the need for it, and was worse than the old one in one way. The old code's probes waited in the proxy too, so it gave the connection up after about 50 s, and the proxy dropped its backlog by accident. Once probes had their own connection, nothing did that.
A connection now counts as clogged when tallies have shown four windows on their way for 2 s. One late tally is not enough, because those that TCP repeats after a stall arrive old, and all at once.

## Which connection is the second

The first design added an "express" for control traffic, and ended both connections together. It is in `experiments/proxies`. Ending both would have cut orders off each time that data clogged.
So the connection that the routes know keeps control traffic, and the one that can be thrown away carries the rest. Its failure needs no timer of ours: whichever end sees it says so on the first.

## What failed

- **Sending data on the first connection while the second is redialled.** In a test at 64 kbit/s it delayed the probes, the routes gave the connection up, and the device dialled 79 times in a minute. Data is now dropped for up to 6 s, and only then falls back.
- **One token for each stream.** By reading, each end's hang-up would have made the other end a new connection, for ever. Each second connection now has its own token.

## Not tried

- Sending control traffic on both connections. Every question would be answered four times.

## Every connection, later

At first only a dialler that went through `HTTPS_PROXY` had the window and the second connection. We reasoned that giving them to all would halve the callers that fit a hub's 2,048 places, and that nobody had seen an order wait elsewhere.
[Testers then saw it](bugs/removal-waited-on-a-direct-tcp-connection.md) behind a hub's web server, and with no middlebox at all. Neither end can know what lies between them, so no dialler asks any more.

| option | outcome |
|---|---|
| a hub with `--share-tcp` asks for both | Not built. It misses the direct connection, and a transparent proxy |
| the window alone, everywhere | Not built. The first table shows that it takes 52 s after a collapse |
| a second connection at every dial | Not built. It doubles the TLS handshakes at a thin or late hub, which are what already delays a site with only TCP |
| **a second connection once the first has carried 24 KiB in 10 s** | Built. A caller that only checks and renews never has one |

Three things go with that choice:

- Until the second connection is open, or if it is refused, the first has at most 32 KiB on its way. Before, it had 2 s of the old rate. I first chose 64 KiB, which left an order 11 to 16 s behind [a flood](bugs/relayed-messages-passed-the-window.md) at 64 kbit/s.
- A second connection gives its place up once it has joined, so a hub still takes 2,048 callers.
- An ack for every 6 KiB would be thousands a second on a fast link. So a second connection sends at most 256 for each window.
