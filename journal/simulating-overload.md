# Simulating overload

**Problem.** The network simulator passed 99.9% of its seeds while real meshes collapsed. It charged nothing for work, ran no leases or seals, and asked only whether
orders arrived. It needed to see a collapse before anyone could trust it to say that one was gone.

## What was added

[The manual](../docs/reference/testing.md#simulating-the-network) has the model and the checks. These were the choices.

| question | chosen | the other way |
|---|---|---|
| leases and seals | the real replica on every device, through the calls that the daemon makes | the two packages alone could share one membership, and so keep the size of 9,800 devices. But they were being rewritten, and a second copy of their wiring would drift |
| timers on a busy processor | they go before waiting packets, as another goroutine's would | in one queue, a device that is behind would never time out before it had read the answer |
| the idle level | measured in each seed, and itself held to 50 MB a day | a formula would need a term for each length of lease |
| load during a fault | a burst and a rate, and the rate alone once the change is 10 s old | one window either forbids a start or hides a steady excess |

The replica made a seed about four times as dear: 0.16 s of processor on average, from 0.04. Its profile is flat.

My first burst grew with the site, from about 50 kB, and 53 of 100 seeds passed it, nearly all as they started. It was a guess. The burst is now the 250 kB that was the target for a start.

## It finds the collapse

The simulator was carried back to 56a1ef9, with only the calls into routes and overlay changed. Of the first 200 seeds, 92 miss a check there, and 17 at a946c71.
For `recovery` it is 12 against none.

Then 140 sites of 4, with six hubs that stand still for 20 s and come back slower than a quick machine. The figures are a hub's control traffic in kbit/s, in the 10 s that end so long after the stall.
One run each. Idle is 30 to 70 at 56a1ef9, and about 100 after it.

| hubs slower by | code | 10 s | 20 s | 30 s | 40 s | 60 s | 120 s | most NAT entries |
|---|---|---|---|---|---|---|---|---|
| 4 | 56a1ef9 | 14,343 | 14,410 | 7,064 | 1,646 | 176 | 33 | 785 |
| | constant work, as first built | 7,394 | 416 | 94 | 88 | 93 | | 207 |
| | with the fixes below | 5,858 | 153 | 90 | 102 | 95 | 109 | 120 |
| 10 | 56a1ef9 | 6,982 | 10,492 | 11,905 | 12,489 | 14,753 | **11,375** | 1,592 |
| | as first built | 3,280 | 4,046 | 2,620 | 1,742 | 86 | | 260 |
| | with the fixes | 7,941 | 2,214 | 129 | 92 | 93 | 109 | 135 |
| 20 | as first built | 1,578 | 1,501 | 1,480 | 1,228 | **1,255** | | 430 |
| | with the fixes | 4,666 | 4,188 | 3,163 | 1,307 | 87 | 109 | 158 |

So the new layer could still collapse, on hubs twice as slow as it took before. With the fixes it recovers at each speed here, but within 10 s only up to 4.
A start with hubs 20 times slower took 60 s.

## What it found in the new layer

| fault | fix | what it gains |
|---|---|---|
| a hub that was behind made a TLS handshake for each dial that had been given up meanwhile, and so stayed behind | it looks for the other end's close first | with only this left out, hubs 20 times slower still carry 3,034 kbit/s after 120 s, and at 10 times recovery takes 40 s and not 20 |
| a connection that stalled in a fault delivered all its stale checks when TCP's backoff ended, up to 30 s after the heal. Each drew an answer and an order | a connection ends after 10 s with no acknowledgement | with the next fix, misses of `recovery` fell from 12 in 800 seeds to 1 in 600 |
| at a site of more than ten, a way out through one laptop took 100 s to over 200, against 9 s at 56a1ef9 for a site of 12. No seed drew a site of more than nine | [one rate for the site](../docs/design/links.md#looking-for-the-rest), a formula that the oracle checks, and seeds of up to 14 | the time is stated, not cured. Twenty real devices keep to 290 NAT entries in an outage of 150 s |
| the bound for a heal was never under 23 s, since it always counted the time to notice the partition | a bound of its own for a partition that has stood for 30 s, and one pass of 16 s where there were two of 12 and 20 | 18 s |

The third has a cliff that no rule removes. A router remembers a dial for 2 minutes, so trying K pairs of a device and a hub in less than that takes K entries, however they are paced.
Either all the pairs fit, or a pass takes minutes. Sites of up to ten devices keep the 30 s and may pass 300 entries. Larger ones keep the entries.

## Tried and dropped

| idea | result |
|---|---|
| dial a hub less each time that UDP answers first | nothing, once abandoned dials cost no handshake: 2,084 kbit/s at 20 s, against 2,214 |
| a receive queue of 256 packets, not 4,000 | before the first fix it was the largest gain: hubs 20 times slower recovered in 50 s. After it, nothing |
| dial each hub at most once in 11 s | hubs 10 times slower recovered 10 s sooner, and those 20 times slower not in 60 s |
| keep a silent link for a minute, not 10 s | a quarter less traffic after a stall at 10 times, and no help at 20. QUIC's backoff would hold the link's data as long |

## Wrong guesses

- **That a liar could simply drop what it was sent.** Its replica asked again without end, and the seeds blamed its neighbours for the traffic. A liar now asks for nothing.
- **That the simulator's count of NAT entries would be the router's.** The real one had 372 where about 270 were planned. The rest were copies from spare ports, LAN broadcasts,
  and a dial from each laptop as the outage began. Copies are now a quarter as frequent, and the laptops' share is smaller.
