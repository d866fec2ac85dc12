# TUN on macOS had no guards

- **Found by** reading. The code had never run.
- **How it would show.** The routes go with the interface. So with `--userspace=false`, packets for the mesh followed the default route in the clear while the daemon was stopped.
- **Not chosen.** Guards in `pf` could not be tested without a Mac. A warning leaves the leak in place.
- **Fix.** A system with no guards gets no TUN interface. The flag is refused, and the code for its routes, its resolver files and its ARP table is gone.
- **Cost.** On a Mac, programs reach the mesh only through `--forward` and `--socks5`.
- **Test.** None runs. CI compiles and lints the Mac's build.
