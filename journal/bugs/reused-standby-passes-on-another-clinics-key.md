# A reused standby passed on another clinic's key

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** A withdrawn standby was paired at another clinic, and gave its new partner the key of its former clinic's removed gateway, which phones there still trusted. Reused as a gateway, it gave the live gateway's key too.
- **Cause.** Nothing said which clinic a key was held for.
- **Fix.** [Format 6](../format-6.md#the-keys-that-a-phone-dials) records the keys that each phone may dial. A pair passes on only those, and deletes the others once its partner has answered.
- **For phones from before format 6,** a member of a pair notes each former key's home network and phones in `pair-keys`. So does a lone gateway with phones, which a new tester showed to be missing at first. At another network it passes a key on only if most of those phones have come too, as when a clinic's network is renamed.
- **Rejected.** Deleting the keys at a withdrawal could destroy the only copy of a restored one.
- **Cost.** One more file, rewritten when the pair's phones change. If a few phones move with the machine, they need new settings.
- **What is left,** for those phones. The machine itself keeps the keys, and `phone backup` writes them all. If it was withdrawn under an earlier release, or has lost that file, nothing says whose they are.
- **Failed attempt,** at that. [A machine passed on no key that lacked a note](../../experiments/pairs/withhold-unnoted-keys.patch), and noted each key as its partner gave it. That ends the passing on, but two tests then showed a pair keeping its own phones' key from its other half, so that those phones would stop at a takeover.
  `phone restore` could write the note too. That would not help a machine which has lost the file and stayed at its clinic, or which had the key before there were notes. It holds the same keys and no note, as the reused one does.
  A phone that dials the key would settle it, but a phone may be off, and never dials an idle standby. The leak gives a key to another of the organisation's own gateways, and the cure stops care, so the leak stays until `edit --via` records the keys.
- **Tests.** `keys_test.go` and `custody_test.go` in `internal/device/gateway/pair`.
