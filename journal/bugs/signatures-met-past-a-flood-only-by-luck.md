# Signatures met past a flood only by luck

**Found by** a model, when an unrelated change made `TestSignaturesMeetAtHubsThatAreAllFlooded` fail. It played one draw of the network's losses.

**How it showed.** Of 40 draws, 7 barred the key everywhere within 30 s, and 27 had not after 90 s. So [the earlier fix](flood-of-every-hub-kept-signatures-apart.md) seldom worked.

**Cause.** A flooded hub gets one datagram in ten, so a signer's device gives it up as silent. The device then repeated its signature to vouchers that are no hubs. What it did send to a silent hub went by another hub as a relay, or nowhere. And one repeat a second is too few.

**Fix.** If fewer than M hubs answer, the repeats go to the silent ones next, and eight times as often. A replica's datagram for a silent voucher also goes straight to its last address.

| repeats, with the other two changes | draws of 40 within 30 s | median |
|---|---|---|
| as often as before | 5 | 90 s |
| four times as often | 36 | 10 s |
| **eight times** | 39 | 8 s |

**Cost.** While a removal is undecided and a signer's device has under M hubs, it sends each about 240 messages in 2 minutes, where it sent 30.

**What is left.** In the fortieth draw a signer's own device gathered the quorum. It then stopped repeating signatures, and offered the order only for 3 s, and later only to a hub that had just answered. No hub had it after 90 s.

**Test.** `TestSignaturesMeetPastAFloodInMostDraws` in `sim/reach`.
