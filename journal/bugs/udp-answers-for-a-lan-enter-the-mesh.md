# UDP answers for a clashing LAN entered the mesh

**Found by** the test of random hosts. It had been made a limit.

**How it showed.** A server that names no source address, or a container, answered a home's machine, and the clinic's machine with that address got
the answer.

**Cause.** Routing cannot tell such an answer from a new datagram, and it leaves under another source, so connection tracking cannot either.

**Fix.** The filter keeps the address and ports of what such a LAN has sent for 30 s, and drops what would answer them into the tunnel. `status` names
it.

**Cost.** The LAN still gets no answer. It can hold up a flow to the mesh whose ports it guesses.

**Test.** `TestAHomesUDPAnswersStayOutOfTheMesh`.

**Second fix.** Answers that came after 30 s still went astray. A second set keeps each caller for a day, renewed by every answer that is dropped, and is emptied when the machine leaves that LAN.
`TestALateUDPAnswerForAHomeStaysOutOfTheMesh` shows it. Sending the answers to the LAN instead was rejected: a LAN that guessed the ports of a flow to the mesh would be given it in the clear.
