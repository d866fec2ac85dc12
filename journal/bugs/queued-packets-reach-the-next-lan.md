# Queued packets reached the next LAN

- **Found by** an independent tester (a model) of clients and the data path.
- **How it showed.** A machine with a fixed address was replugged within 1.5 s, into a LAN with its clinic's numbers. A stranger there got two of the scanner's datagrams in the clear.
- **Cause.** They passed the guards between the loss of the carrier and the end of the proof, and then waited in the kernel for an answer to ARP.
- **Fix.** Once it has closed such a LAN, the daemon or the watch deletes the link's unanswered ARP entries, and their packets with them.
- **Cost.** Other packets that wait on that link are lost too.
- **Test.** `TestNoPacketWaitsForTheNextLANOnceAProofHasEnded` in `internal/device/host/guard`.
