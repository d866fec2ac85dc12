# Small wrong answers of the tools

Testers (models) found each of these. The tests that end in `.txtar` are in `internal/people/cli`.

| how it showed | cause | fix | test |
|---|---|---|---|
| `status` said LAPSED for 5 s after a start, with 48 hours left | it knew only two states | a third, `syncing` | `lease_syncing.txtar` |
| a helpdesk's rerun of `edit` or `phone add` failed once the change had landed | only `add` looked for its own earlier run | `edit` finds its request in the last 64 entries, and `phone add` uses `add`'s check | `delegate_stalled.txtar` |
| `devices --seen` kept a gateway's old release | a former collector's note rode on its newer sighting | the release is the word of the gateway at which the device checks in now | `TestAFormerGatewaysNoteOfAReleaseDoesNotOutliveAnUpgrade` |
| a theft's report, prompt and record ignored the owner | | `report` takes a person, and the others name one. Records are now of version 7. The log forgets a replaced device's owner, so its record names the replacement's | `questions.txtar` |
| `policy check` said that an entry withdrew a rule which never existed | it quoted the reverse of the file's change | it quotes the part of the entry itself | `questions.txtar` |
| `pending` showed three devices as two "and 2 more" | it counted the reason | it does not | `questions.txtar` |
| `voucher add` and `reseat` cut a list in mid-name | a limit in bytes | they count what they leave out | `voucher_silent.txtar` |
| staff got "permission denied" from `status` on a healthy Linux machine | only Windows said that all is well | every system does | `TestOnlyTheOwnerReachesADevice` |
