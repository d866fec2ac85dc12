# A machine that was moved with its carrier up kept its proof for seconds

- **Found by** a reviewer (a model) of the stated limits.
- **How it showed.** Behind a dock or a hypervisor, a machine sent a clinic's addresses to another LAN in the clear, until it noticed the new router.
- **Cause.** It asked for the router's MAC every 5 s, and read the answer 5 s later.
- **Fix.** It must learn a new MAC before it can send to anyone there. So each new MAC on a proved link has it ask the router at once, and so does the router's answer.
- **What lost.** Repeating the gateway's proof every few seconds would close a clinic's own LAN whenever its gateway is down.
- **What is left.** The packets that wait for that first MAC still leave. A LAN whose router has another address, or the same MAC, shows no move. Windows still asks every few seconds.
- **Test.** `TestANewMACOnAProvedLinkIsToldAtOnce` in `host/guard`.
