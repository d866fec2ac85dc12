# An iPhone prefers a Wi-Fi with a clinic's numbers

- **Found by** a tester (a model), from Apple's documents. No iPhone has been run.
- **How it would show.** At a home on 192.168.1.0/24, an app that is set to a clinic's 192.168.1.50 sends to the home's Wi-Fi, unencrypted.
- **Cause.** The settings listed the subnet whole, and the system's own route wins over one that is no narrower. Only the subnet that holds the gateway's endpoint was listed in parts.
- **Fix.** The settings also list both halves of the 16 subnets that most need it: the phone's own clinic's, those that rules open to it, and then those with the commonest numbers. TunnelKit blocks a local network on Apple's systems in the same way, and [its author reports](https://github.com/partout-io/tunnelkit/pull/96) that this stops outgoing traffic. That report is from 2019, so the known issue stays until an iPhone has been tried.
- **What it cannot cover.** A subnet that is routed later or is past those 16, the gateway's own address, and a Wi-Fi that is narrower than a half. Phones need new settings to gain it.
- **Cost.** A full QR code names about 30 fewer subnets one by one, and wider ranges stand for those. An iPhone loses a home printer with those numbers, as an Android phone does.
- **Test.** `TestARoutedSubnetWinsOverAWiFiWithTheSameNumbers` in `internal/device/gateway/phone` checks the list.
