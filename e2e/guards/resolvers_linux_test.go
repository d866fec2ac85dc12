package guards

import (
	"errors"
	"os"
	"testing"
	"time"

	ns "qmesh/internal/proof/netnstest"
)

// laptopBesideAResolver can reach a clinic's resolver at 192.168.1.9. The router at 10.0.0.3 leads to a home's with that address.
func laptopBesideAResolver(t *testing.T) (*ns.Mesh, *ns.Device) {
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, home := m.Join("laptop", "clinic"), m.NewHost("home")
	box, _ := routedBox(t, m.Gateway, "box")
	impostor(t, home)
	greet(t, home, ":53")
	greet(t, box, ":53")
	serveUDP(t, box, ":53")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitGreeter(t, laptop.Host, "192.168.1.9:53", "box")
	return m, laptop
}

// Leases are known by their form, so one in dhclient's may stand where each test host has a folder of its own.
func TestOnlyACurrentLeaseTakesAResolverFromTheClinic(t *testing.T) {
	t.Parallel()
	_, laptop := laptopBesideAResolver(t)
	lease := func(address string) {
		laptop.Write("lease", "lease {\n  interface \"eth0\";\n  fixed-address "+address+";\n  option domain-name-servers 192.168.1.9;\n}\n")
		laptop.Shell("mkdir -p /run/systemd/netif/leases; mv lease /run/systemd/netif/leases/2")
	}
	comesTo := func(want string) {
		t.Helper()
		ns.Eventually(t, "the laptop to get "+want, func() error {
			if got := greeter(laptop.Host, "192.168.1.9:53"); got != want {
				return errors.New(got)
			}
			return nil
		})
	}
	lease("192.168.1.77")
	laptop.Shell("echo nameserver 192.168.1.9 >resolv.conf; ip route add default via 10.0.0.3")
	ns.Eventually(t, "it to be known for the clinic's in spite of an old lease", func() error {
		_, err := laptop.Try("grep", "name_servers", "state/fence")
		return err
	})
	awaitGreeter(t, laptop.Host, "192.168.1.9:53", "box")
	lease("10.0.0.2") // as when dhclient records it after a slow hook
	comesTo("home")
	laptop.Daemon.Stop(os.Kill)
	startWatch(t, laptop)
	awaitGreeter(t, laptop.Host, "192.168.1.9:53", "home")
	lease("192.168.1.77")
	comesTo(aRefusal)
}

// askedBesideALease has the resolver answer while the only uplink's lease offers another.
func askedBesideALease(t *testing.T) (offerIt func(), laptop *ns.Device) {
	m, laptop := laptopBesideAResolver(t)
	laptop.Daemon.Stop(os.Kill)
	laptop.Shell("mkdir -p /run/systemd/netif/leases; echo DNS=10.0.0.3 >/run/systemd/netif/leases/2")
	laptop.Shell("ip route add default via 10.0.0.3; echo nameserver 192.168.1.9 >resolv.conf")
	laptop.Up()
	awaitFenced(laptop, "name_servers")
	return func() {
		laptop.Daemon.Stop(os.Kill)
		laptop.Shell("echo DNS=192.168.1.9 >/run/systemd/netif/leases/2")
		laptop.Up()
		m.Settle()
	}, laptop
}

// During a slow hook, the last LAN's lease looks current if it gave the same address.
func TestALeaseThatIsRecordedLateTakesItsResolverBack(t *testing.T) {
	t.Parallel()
	offerIt, laptop := askedBesideALease(t)
	offerIt()
	awaitGreeter(t, laptop.Host, "192.168.1.9:53", "home")
}

// A DHCP client may record its user's own choice as a lease.
func TestNoLaterLeaseOpensAResolverThatWasPlainlyNamedByHand(t *testing.T) {
	t.Parallel()
	offerIt, laptop := askedBesideALease(t)
	time.Sleep(time.Minute)
	ns.Eventually(t, "the answer to be final", func() error {
		_, err := laptop.Try("grep", `"name_servers`, "state/fence")
		return err
	})
	offerIt()
	awaitGreeter(t, laptop.Host, "192.168.1.9:53", "box")
}
