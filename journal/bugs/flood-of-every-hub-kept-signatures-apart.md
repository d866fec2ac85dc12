# A flood of every hub kept signatures apart

- **Found by** an independent tester (a model), from reading and from runs of `scenarios/shared-ration.yaml`.
- **How it showed.** A sender that ignores its ration fills a thin hub's downlink. With every hub offered five times what it carries, five signatures from five simulated sites had not met after 30 s. Each try of a ration then slowed only the honest senders.
- **Cause.** A signature went in one datagram to each of M vouchers, and after that only by links, which stall under such loss. Each desk also chose other vouchers. The hub could not tell who had filled its link.
- **Fix.** Three rules:
  - The device at which a signature was made repeats it for 2 minutes, each second at first. Every such device ranks the hubs by the key that is to go, so the signatures meet at the same M.
  - A hub relays nothing for a sender that has offered over twice its ration for 2 s, until it keeps to it.
  - A full hub has no ration while two thirds of what it is given comes from such senders, barred keys and strangers. A full link loses a third, so they alone would fill it.

| simulated | before | after |
|---|---|---|
| every device bars the key, with every hub flooded | over 30 s | 24 s, [in one lucky draw](signatures-met-past-a-flood-only-by-luck.md) |
| seconds of a minute under a ration, beside a sender that ignores its own | 39 | 0 |

- **Not chosen.** [The earlier attempt](../../experiments/thin-hubs/lodge-again.patch) repeated only while hubs said that they were congested, and an idle hub never notices a flood. An acknowledgement would end the repeats sooner, but release 9ee9c0cb sends none.
- **Cost.** An undecided removal costs each signer's device about 30 small messages to each of M hubs. A thief who sends twice as much as all others can keep a hub from rationing, even if only its uplink is full. No rule stops the flood itself, so relayed tunnels still lose their share of packets.
- **Tests.** `TestSignaturesMeetAtHubsThatAreAllFlooded` and `TestASenderThatIgnoresItsRationIsCutOffAndCostsTheOthersNone` in `internal/proof/sim/reach`, and `TestWhatABarredKeyWantsRelayedIsCountedApart` in `internal/network/transport`.
