# An order never crossed a tunnel between two busy servers

**Found by** an independent tester (a model) of orders and routes under faults. With the hubs down, two servers with 37 tunnels each had a tunnel in use, and one region still served the thief after 151 s.

**Cause.** A lost device checked one partner a second, the one asked longest ago. It forgot a partner 30 s after asking, which made it "never asked" again, so only the 30 lowest keys were ever asked.

**Fix.** `overlay/consult.go`. Each end of every tunnel in use checks the other in rounds of at most 24 s, or 12 s where the links are seen to have failed, until their digests agree, and again after each new order.
It covers relayed tunnels and those on the LAN, and does not wait for a device to believe that it is lost.

**Cost.** One check, of about 220 bytes, for each new tunnel and for each tunnel in use at a removal. A device with 500 tunnels sends 21 a second for 24 s. Agreeing ends send nothing.
With rounds of 12 s everywhere, 200 daemons with all their tunnels in use spent a fifth more processor time on a run with six removals, so the usual round was doubled.

**Tests.** `TestAnOrderCrossesOneTunnelOfMany` and `TestABusyServerThatSuspectsNothingStillTellsEachPartnerInTime`.

**Not taken.** Polling every tunnel for ever is simpler, and would cost 500,000 checks a round among 1,000 members who all talk.
