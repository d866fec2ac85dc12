package paths

import (
	"fmt"
	"os"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// On the kernel's own TCP, with its retries and backoff. Four laptops are left only port 443, which
// one voucher of 20 offers. A fifth is cut off for longer than any link lasts, and regains one voucher by TCP alone.
func TestKernelOneVoucherOfManyIsFoundOverTCP(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	m.Join("stolen", "clinic").Daemon.Stop(os.Kill)
	m.Forget(m.Devices[1])
	var hotels []*rig.NATSite
	var laptops []*ns.Device
	for i := range 5 {
		hotels = append(hotels, rig.NewNATSite(t, m, "fully-random"))
		laptops = append(laptops, hotels[i].Join(fmt.Sprint("laptop", i)))
	}
	const vouchers, firstHost = 19, 13
	add := []string{"voucher", "add"}
	for i := range vouchers {
		name, options := fmt.Sprint("town", i), []string{"--endpoint", fmt.Sprintf("10.0.0.%d:41820", firstHost+i)}
		if i == 0 {
			options = append(options, "--endpoint", fmt.Sprintf("tcp://10.0.0.%d:443", firstHost))
		}
		m.Join(name, name, options...)
		add = append(add, name)
	}
	m.Change(add...)
	time.Sleep(15 * time.Second) // to learn where the new vouchers are

	const firewall = "table ip hotel { chain c { type filter hook forward priority 0; policy drop; %s }; }"
	hotels[4].Router.Run("nft", fmt.Sprintf(firewall, ""))
	cut := time.Now()
	for _, hotel := range hotels[:4] {
		hotel.Router.Run("nft", fmt.Sprintf(firewall, "tcp dport 443 accept; tcp sport 443 accept;"))
	}
	m.Sign(0, "remove", "stolen")
	cutOffWithin(t, 15*time.Second, laptops[:4])

	time.Sleep(time.Until(cut.Add(40 * time.Second)))
	one := fmt.Sprint("10.0.0.", firstHost+vouchers/2)
	hotels[4].Router.Run("nft", fmt.Sprintf("add rule ip hotel c ip daddr %s ip protocol tcp accept; add rule ip hotel c ip saddr %[1]s ip protocol tcp accept", one))
	cutOffWithin(t, 20*time.Second, laptops[4:])
}

// cutOffWithin requires that devices drop the one called "stolen" in time, from now.
func cutOffWithin(t *testing.T, limit time.Duration, devices []*ns.Device) {
	t.Helper()
	began := time.Now()
	for _, d := range devices {
		rig.Lacks(t, d, "stolen")
		if took := time.Since(began); took > limit {
			t.Errorf("%s took %v, and the limit is %v", d.Name, took, limit)
		}
	}
	t.Logf("the last of %d took %v", len(devices), time.Since(began))
}
