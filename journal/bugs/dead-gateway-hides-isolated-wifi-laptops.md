# A dead gateway hid laptops on isolated Wi-Fi

**Found by** an independent tester (a model) of orders and routes under faults. The site's borders were laptops, which the other laptops could not hear. With the gateway dead those had no way in or out.

**Cause.** A device trusted its lower neighbours to lead to a border. That holds for orders, and tunnels need a border that it can reach itself.

**Fix, cost and test.** [A device that hears of no border becomes one](no-broadcast-lan-hides-a-server.md).
