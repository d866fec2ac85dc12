# How other signed logs prevent forks and rollbacks

| system | what it does | what qmesh takes |
|---|---|---|
| [Tailnet Lock](https://github.com/tailscale/tailscale/blob/main/tka/tka.go) | An update needs one trusted signature. Nothing prevents a fork, and nodes rank the rival branches. State is rebuilt from the last checkpoint | Checkpoints inside the chain. It does not take the ranking, which can undo what a device has acted on |
| [Transparency log witnesses](https://github.com/C2SP/C2SP/blob/main/tlog-witness.md) | A witness cosigns a tree only with a proof that it extends the last one, and stores the tree before it answers | Vouchers as witnesses, votes written before they are sent, and Merkle proofs of ancestry |
| [CometBFT](https://github.com/cometbft/cometbft/blob/main/spec/consensus/consensus.md) | Validators vote in two phases, each needing over two thirds. A split round times out into a new one. A fork needs a third to misbehave, and their votes show who | Echo, lock and commit; terms; evidence made of the culprit's own votes |
| [The Update Framework](https://github.com/theupdateframework/specification/blob/master/tuf-spec.md) | A new root needs a threshold of both old and new keys. Versions never fall, and expiring timestamps bound how stale a client can be | Verifying each change of authority in turn; online keys for freshness, and offline keys for decisions |
| [Ethereum's slashing protection](https://github.com/ethereum/EIPs/blob/master/EIPS/eip-3076.md) | A signer refuses whatever conflicts with its own history, which moves with its key | The admin's vote record, and the log's id in every signature |
| [Roughtime](https://github.com/ietf-wg-ntp/draft-roughtime/blob/main/draft-ietf-ntp-roughtime.md) | A server signs a Merkle tree of clients' nonces, so its reply is fresh whatever a client's clock says | Lease grants on nonces, signed in batches |

## What none of them had to do

**The quorum is a bare majority of people.** Two sets of 5 among 9 admins may share only one admin. CometBFT's margin would mean 7 of 9 for every change.
qmesh keeps 5 of 9 for deciding, and puts the two-phase vote among the vouchers, which are many and always on.

**There is no log server.** Admins race from both sides of a partition, so the vouchers must choose among rivals, and the loser's changes must be carried over.

**A removal cannot wait for agreement.** A removed key never returns, so a removal needs no place among other changes, and can take effect at once.

## Lessons from their faults

- A Tailnet Lock node that was away for long could find no common ancestor, and never caught up ([tailscale#19444](https://github.com/tailscale/tailscale/pull/19444)). So every qmesh device keeps
  every authority entry and every entry's hash.
- A network passed its limit on signing keys unnoticed, which then blocked
  removals ([tailscale#16607](https://github.com/tailscale/tailscale/issues/16607)). So in qmesh a limit
  voids the addition that would cross it, and never a removal.
