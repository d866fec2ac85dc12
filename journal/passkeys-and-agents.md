# A passkey that authorises an agent

## The problem

A [key in the browser](approving-in-a-browser.md) signs only while its page is open. So an admin with a phone could serve no helpdesk, and could not [vote sparingly](sparing-votes.md). A co-op had to choose between phones and agents.

The earlier entry rejected "the server holds the key, and a passkey authorises each use", because a break-in takes the key at rest. That is still the price. But a co-op with a helpdesk pays it already, and the process that faces the internet need not be the one that holds the key.

## Who verifies the assertion

| option | verdict |
|---|---|
| the desk, which holds the key | one bug in a web server gives the key |
| the desk, which then tells the agent | whoever controls the desk approves anything, at any time |
| every device, from the log | the log could then prove that a person approved. But it needs a new format, a lost phone would be a change of the log, and an agent's votes would still need a key |
| **the agent, which has no network** | chosen. The desk only forwards |

The desk serves the page's code, and no phone shows what a passkey is signing. So a hostile desk can turn each unlock into an answer of its own choice, and no design here prevents that. The aim was to make it one answer:

- **Approve all** is not offered, since one assertion over a list would be good for any list.
- A tap had fields that did a second thing: propose a group secret, dismiss any reports, or say that the record was recovered. That was harmless while the browser held the key. The agent refuses a mixture, and ignores what a desk says of restores.
- An agent that was started with `--yes` signed a pass for whichever device its daemon called unadmitted. The desk runs as the daemon's user, and could pose as it. I found that only by listing every use of the key that follows from the daemon's word.

## Nonces

| option | verdict |
|---|---|
| the passkey's own counter | synced passkeys always say 0, and a restore takes the stored counter back |
| a table of nonces on disk | a restore brings spent ones back |
| a table in memory | a browser that has lost its storage must ask for a nonce unauthenticated, so a flood could push the admin's out |
| **a time and its MAC, under a secret in memory that each accepted assertion replaces** | chosen. It stores nothing for a nonce, and a desk cannot hold an approval back until after the admin's rejection |

Two tabs that are unlocked at once spoil each other's nonce, and one must tap again.

My first version refused sign-ins past five a second. Anyone on the internet could then have kept out an admin whose browser had lost its storage, during a theft. They now take turns, and checking one takes under 0.4 ms.

## Pairing

Only root at the agent's machine can make a link, and the agent keeps only its hash. A desk that is hostile at the moment that the link is opened can pair a passkey of its own. Comparing digits would not help, since that desk draws the page. Attestation would not either, since the thief has a real phone too. So a link lasts an hour, and the threat model says so.

I planned to keep the browsers' tokens at the desk, as for a key in the browser. But then a restored desk and a running agent could disagree about a lost phone. The agent now keeps them, and the desk stores nothing. The cost is that a dead agent shows no new cards, which nobody could answer anyway.

An admin who has a key file cannot just add a desk to it. The log records a desk only with a new key, and without that record two admins could share a domain unnoticed.

While an admin moves, the desk serves both keys to one browser, and goes by which is an admin's. Switching at once would have left that admin unable to answer a theft until the others had approved the new key.

## Figures

Each is the mean of three taps in Chromium, with the whole lab on two cores of a busy machine: `go test ./e2e/desks -run - -bench Phone -benchtime 3x`.

| seconds | link to card, browser | agent | tap to signature, browser | agent |
|---|---|---|---|---|
| 140 members | 0.54 | 0.51 | 0.35 | 0.06 |
| 9,800 members | 0.96 | 0.62 | 0.51 | 0.51 |
| 300 changes waiting | 1.3 | 1.4 | 4.3 | 1.9 |

With an agent, a phone does not fetch the 3.4 MB signer or the log. go-webauthn adds 2.5 MB to a program of 44 MB, and 65 KB to what each start allocates.

A tap runs beside the agent's rounds, under the vote record's lock, as a command with the same key file does. A round can wait seconds for the vouchers, and a theft must not.
