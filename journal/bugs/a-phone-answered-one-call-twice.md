# A phone answered one call twice, and fell silent

- **Found by** an independent tester (a model) of long runs.
- **How it showed.** After a blip of a pair's idle member, a phone on mobile data was silent for 15 s in 3 of 30 runs of 12 blips.
- **Cause.** A call goes by both hubs. A trace showed wireguard-go answering both copies, which two of its workers had taken at once. It kept the keys of one answer, and the gateway those of the other. The phone then waited out WireGuard's 15 s. Any call to a roaming phone could end so, as after a takeover. Earlier attempts blamed the partner's late calls, and added calls, each of which ran the same risk.
- **Fix.** A second, different answer to the last call draws a new call. Then 30 of 30 runs held, with no pause over 2.4 s.
- **Cost.** One handshake each time. Someone who sees a phone's packets can prompt one call a second, as a hub already can.
- **Test.** `TestAPhoneThatAnswersOneCallTwiceIsCalledAgain`
