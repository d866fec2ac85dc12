# A queue for removals that nothing else can fill

## The problem

A gateway of 120 laptops on 4% of a core took 3 to 16 s to bar a thief. Up to 12 MB of checks stood in the socket that orders shared, and each order then waited for the port's lock.
Anyone could fill that socket on purpose, since a packet's lane is one byte in the clear. Windows and macOS had one socket for everything.

An order for 50 devices did not leave a 1 Mbit/s uplink in 60 s while another device offered that uplink 4 Mbit/s. The order has three pieces, a full queue takes at most one of a burst, and each try had a new serial.

## Telling orders from checks

| option | verdict |
|---|---|
| a new lane byte for checks | release 58bc3ff would put those checks behind its lookups, and its own would still sit among the orders |
| by length: over 150 bytes in the first lane | **chosen.** It works for both releases. A long check or list of names also lands there, which costs only a step |

In a first sketch, a socket of their own cut the worst cut-off from 3–16 s to 1.6 s, and skipping the lock as well cut it to 1.1 s. Skipping the lock alone did nothing.

## Keeping floods out

| option | verdict |
|---|---|
| read fast, and queue fairly in the daemon | a starved daemon cannot read fast. It is all that other systems allow, so they do this |
| let the kernel pass known source addresses | a relay forwards a thief's packets from its own address |
| let the kernel pass known keys | keys are in the clear, so anyone can claim one. It is kept for 58bc3ff's senders, with a budget apart |
| a secret ticket for each pair, in the nonce | **chosen.** It needs no exchange, crosses relays, and looks like a random nonce to 58bc3ff |

The list of tickets is loaded only during a flood. Loading it at each change of links would have the kernel compile a program each time, on every device, for nothing.
Overrunning a budget moves a sender to the checks' queue and bars nobody, so the budget can be low. What that sender already had in the queue is dropped, and the next check repairs it.

The rule is written once, as a BPF program. Other systems run the same program in Go's interpreter, at the cost of one more copy of each control packet.

## Large orders

| design | worst cut-off of 50 devices through that uplink |
|---|---|
| a new serial for each try | over 60 s |
| the same bytes for each try, and the receiver asks for what it lacks | 8.5 s, in one run |
| and a 7-byte notice after the pieces | 1.0, 1.3 and 1.3 s |

The second row was expected to be enough. But a receiver cannot ask until one piece has come, and the pieces for all hubs leave in one burst that mostly meets a full queue. A queue that counts bytes nearly always has room for the notice.

Sealing each piece as its own message would add up across relays too, but 58bc3ff could not read it, and nothing on the wire says which release a peer runs. Erasure codes need as many packets, and do not know when to stop.

Repeating the bytes needs a repeated nonce. It is a MAC of the sender and the order, so only identical plaintexts share one. With 72 bits, a million orders between one pair collide with odds of one in 10^10.

## What is left

A flood of short packets can still drown checks, so a lost order is then repaired late. Inside one TCP connection, an order waits for what the peer sent before it.
Floods were tested by sorting and blocking readers, and not with a flood at line rate.
