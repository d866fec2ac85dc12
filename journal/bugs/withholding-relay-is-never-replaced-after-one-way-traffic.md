# A withholding relay was never replaced after one-way traffic

**Found by** an independent tester (a model) of tunnels. Thirty seconds of one-way UDP made a pair blame its healthy relays in turn. One that then withheld data was kept.

**Cause.** A one-way flow sends notes that need no answer, and each was given a handshake's 3 s. Once every relay had been blamed, all cost the same.

**Fix.** While data is among the unanswered packets, the relay has data's 13 s, within which a keepalive comes. Of blamed relays, the one blamed longest ago is preferred.

**Cost.** A relay that withholds only the handshakes of a tunnel in use is replaced after 13 s, and not 3.

**Tests.** `TestAOneWayFlowBlamesNoRelay` and `TestRelaysThatHaveAllBeenBlamedTakeTurns`.
