# A phone's UDP to the daemon's port number was dropped

- **Found by** an independent tester (a model) of clients and the data path.
- **How it showed.** With the gateway on port 443, a phone's QUIC to any routed machine was dropped as a routing loop.
- **Cause.** The check for a packet that a phone has sealed twice went by the port alone.
- **Fix.** At a routed address, the payload must also be a WireGuard message. At first that went for the gateway's mesh address too, which let a phone's other datagrams reach the daemon's socket again.
- **Cost.** A second WireGuard server behind the gateway cannot use the daemon's port number.
- **Test.** `TestAPhoneCannotReachTheDaemonsPortThroughItsOwnTunnel` in `internal/device/tunnel`.
