# LLMNR raised a false warning of a leak

- **Found by** an independent tester (a model) of other systems.
- **How it showed.** With Debian's systemd-resolved, each boot warned of packets in the clear to 224.0.0.252.
- **Cause.** LLMNR stayed on for the mesh's links, and the guards dropped its multicasts.
- **Fix.** The daemon turns it off there.
- **Cost.** One more polkit action.
- **Test.** `TestTheMeshsLinksSendNoLLMNR` in `e2e/tunnels`.
