# Forty-one links in a subnet turned the tunnel off

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A gateway with routed containers had no tunnel, and was told to load kernel modules.

**Cause.** One rule named every link, and nftables allows it 128 expressions.

**Fix.** Each link has a rule of its own.

**Cost.** None.

**Test.** `TestAGatewayServesASubnetOfManyLinks`.
