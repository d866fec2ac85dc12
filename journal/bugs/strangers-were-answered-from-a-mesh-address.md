# Strangers were answered from a mesh address

- **Found by** an independent tester (a model) of stress.
- **How it showed.** A pair's leader got a new LAN address. It then sent ICMP errors from 10.52.0.1 to internet hosts, through the router. They held no user's data.
- **Cause.** Packets for its old address were routed into the tunnel, and the gate's refusal answered any sender. The filter passed on whatever came out of the tunnel, and stopped only the device's own mesh address.
- **Fix.** There are two rules, and each is enough. The daemon answers only this machine's addresses and the hosts that it serves. The filter passes what comes out of the tunnel only to a served host, a guest or a published port.
- **Failed attempt.** At first the daemon answered only the mesh address. A program that sent from a LAN address then hung, where it had been refused at once.
- **Cost.** A machine that sends to the mesh through a member which neither routes its subnet nor lends it an address now waits for its own timeout.
- **Test.** `TestAStrangerIsNotAnsweredFromAMeshAddress` in `e2e/guards`.
