# Idle strangers took a hub's TCP places

**Found by** an independent tester (a model) of limits. With 2,048 silent connections at the hub, a clinic with no UDP served a thief for over 70 s.

**Cause.** A full hub refused every newcomer.

**Fix.** The source with the most strangers' connections loses its oldest. A member's connection is never closed for room.

**Cost.** A full hub looks through its connections at each accept.

**Tests.** `TestStrangersCannotKeepAMemberFromATCPPlace`.
