package paths

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// A clinic is cut off together with five other sites, so its gateway and scouts still have links, and
// nobody sends it looking. One laptop that is no scout is also on a mobile network.
func TestKernelTetheredLaptopHearsForARegionThatIsCutOff(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	vouchers := func(site string, n int) (hosts []*ns.Host) {
		for i := range n {
			name := fmt.Sprint(site, i)
			hosts = append(hosts, m.Join(name, name, "--endpoint", fmt.Sprintf("10.0.0.%d:41820", len(m.Devices)+1)).Host)
			m.Change("voucher", "add", name)
		}
		return hosts
	}
	const theRest, theRegion = "10.0.0.1-10.0.0.4", "10.0.0.5-10.0.0.10"
	vouchers("city", 3)
	towns, clinic, mobile := vouchers("town", 5), rig.NewNATSite(t, m, ""), rig.NewNATSite(t, m, "")
	clinic.Join("clinic-gateway")
	m.Change("voucher", "add", "clinic-gateway")
	var laptops []*ns.Device
	for i := range 4 {
		laptops = append(laptops, clinic.Join(fmt.Sprint("laptop", i)))
	}
	m.Join("stolen", "clinic").Daemon.Stop(os.Kill)
	tethered := slices.MaxFunc(laptops, func(a, b *ns.Device) int { return a.Status().Key.Compare(b.Status().Key) })

	mobile.Router.Shell("ip addr flush dev eth1; ip addr add 172.20.10.1/28 dev eth1")
	tethered.Plug(mobile.LAN, "172.20.10.2/28")
	tethered.Await("no link off site, as its second network is not yet its way out", func(s api.Status) bool {
		return !slices.ContainsFunc(s.Links, func(l api.Link) bool { return l.Voucher && l.Device != "clinic-gateway" })
	})

	const cut = "table ip cut { chain c { type filter hook prerouting priority -500; ip saddr %s drop; }; }"
	for _, h := range append(towns, clinic.Router) {
		h.Run("nft", fmt.Sprintf(cut, theRest))
	}
	mobile.Router.Run("nft", fmt.Sprintf(cut, theRegion))
	time.Sleep(35 * time.Second) // for the clinic to replace its lost links, and stop looking
	tethered.Shell("ip route replace default via 172.20.10.1")
	m.Sign(0, "remove", "stolen")
	for _, d := range laptops {
		rig.Lacks(t, d, "stolen")
	}
}
