# Catching up past peers that stall or lie

## The problem

A checkpoint at 9,800 members is over a megabyte, so a device fetches it from one peer at a time. Any peer can claim to be ahead and then say
nothing, send forgeries, or send a little just before each deadline. Strangers must be heard too, since every peer that a device knew may be gone,
and a stranger's key costs nothing to make.

## Options

These were settled by argument, and only the last was built.

| who is asked next | why not |
|---|---|
| every peer at once | five copies over a clinic's uplink |
| the peer with the fewest strikes, or the least time used | a fresh key has none, so a stream of strangers starves an honest peer that has once been slow |
| **the peer that has waited longest, for a turn of 1 s** | a new link joins the back of the queue, so nobody starves; members and strangers queue apart |

In `TestBadPeersOnlyCostTime`, three bad peers that are asked first and a stale one cost under 4 s of simulated time.

## What was wrong at first

The wait for a peer doubled each time that it was late, up to 8 s, to suit thin uplinks. That rewards stalling: two liars could
hold the queue for 16 s, which with a 10 s digest period comes close to the 30 s promise for a removal that is already logged. This was found by reading, not by a test.
Now only an answer that brought something earns a longer wait, twice the time that it took.

## Rate limits

Counting messages cannot tell a flood from a burst of 1,000 removals. The limit is on estimated processor time instead, and
a refused message is charged as if all of it were signatures. In the tests, 10,000 forged orders from one member are cut off after fewer than 2,000, while 1,000
real orders in one instant are not limited at all.

## The server was the slow end

`BenchmarkCatchUp` in `internal/core/replica` first took 86 ms from 5,000 entries behind and 188 ms from 50,000, though the device verified 20 entries
either way. A profile put the gap on the peer that answers: it hashed the whole history twice for each piece, to make the Merkle
proof. Since it stores the roots of the larger subtrees, the same benchmark has given 107 ms and 82 ms, on a busy machine.
