# One large datagram cut a TCP-only site off

- **Found by** an independent tester (a model) of bad input from members.
- **How it showed.** A member had a hub relay 34,000 bytes to a device that has only TCP, and the device hung up. At ten such datagrams a second, 15 kB of a download arrived in 10 s, against 46 MB before.
- **Cause.** The hub wrote on the connection whatever it was given to relay, and the reader ended the connection at any frame over `packet.MaxSize`.
- **Fix.** `stream.send`, through which every packet enters a connection, drops an oversized one. The reader skips one too, since a hub that has not been upgraded still sends them. So either end's upgrade is enough.
- **Cost.** One comparison for each packet.
- **Tests.** `TestAStreamWritesNoOversizedPacket` and `TestAnOversizedFrameDoesNotEndTheStream` in `internal/network/transport`.
