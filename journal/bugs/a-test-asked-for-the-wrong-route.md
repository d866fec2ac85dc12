# A test asked for the wrong route

- **Found by** repeated runs of `TestAStandbyStartsAlone` on a busy machine.
- **How it showed.** In 3 of 78 runs, a laptop that had lost its proof seemed to go on routing the scanner's address to its LAN.
- **Cause.** The test was wrong. A bare `ip route get` asks about UDP with no ports, which the guards let out for dhcpcd's renewals. So the test passed only by looking before the guards had followed the link's return, and its last check could not fail.
- **Fix.** Both checks ask about a TCP connection.
- **Cost.** None.
- **Test.** `TestAStandbyStartsAlone`
