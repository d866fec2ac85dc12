package desks

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// A week is a head office with the records server, and three clinics behind NAT, as an IT lead runs them.
type week struct {
	*ns.Mesh
	t       *testing.T
	posts   *webhook
	records *ns.Device
	clinics []*weekClinic
	// phone runs the stock WireGuard app at the last clinic.
	phone *ns.Host
}

type weekClinic struct {
	*rig.NATSite
	name                   string
	gateway, nurse, laptop *ns.Device
}

// weekLease stands for two days.
const weekLease = 36 * time.Second

func TestAWeekOfOneITLead(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping", "nft", "wireguard-go", "wg", "wg-quick")
	desks := newDesks(t, loopback{t, t.TempDir()}.serve)
	w := &week{Mesh: ns.NewMesh(t, 3), t: t}
	w.rollOut()
	w.darkClinic(w.clinics[0])
	w.locum(w.clinics[1])
	w.theft(w.clinics[0], desks)
	w.replaceGateway(w.clinics[2])

	var alerts []string
	for _, post := range w.posts.posts {
		if post.Site != "" {
			alerts = append(alerts, fmt.Sprint(post.Kind, " ", post.Site, post.More))
		}
	}
	if want := []string{"site-dark clinic1[]", "site-back clinic1[]"}; !slices.Equal(alerts, want) {
		t.Errorf("the week's alerts were %q, want %q", alerts, want)
	}
	w.Gateway.Qmesh("export", "--history", "history")
	w.Gateway.Qmesh("log", "verify", "history")
	rig.WantText(t, w.Gateway.Qmesh("log", "--csv"), "taken from the ward", "admin4", "locum", "clinic3-spare")
}

// unbox starts a machine at an address on a clinic's LAN, and returns its request.
func (w *week) unbox(c *weekClinic, name string, address int, before ...func(*ns.Device)) (*ns.Device, string) {
	d := w.NewDevice(name)
	d.Plug(c.LAN, fmt.Sprintf("192.168.1.%d/24", address)).Shell("ip link del eth0; ip route add default via 192.168.1.1")
	request := d.Qmesh("join", w.Gateway.Qmesh("invite"), "--name", name)
	for _, f := range before {
		f(d)
	}
	d.Up()
	return d, request
}

func (w *week) awaitSite(c *weekClinic, health string, up int) (site api.Site) {
	w.t.Helper()
	w.Gateway.Await(c.name+" to be "+health, func(s api.Status) bool {
		site = rig.SiteOf(s, c.name)
		return site.Health == health && (up == 0 || site.Up != nil && *site.Up == up)
	})
	return site
}

func (w *week) reachesRecords(h *ns.Host) {
	w.t.Helper()
	rig.MustEcho(w.t, h, "tcp", w.records.Addr+":443", 10_000)
}

func (w *week) rollOut() {
	w.posts = listenForPosts(w.t, w.Gateway.Host)
	w.Gateway.Daemon.Stop(os.Interrupt)
	w.Gateway.Up("--notify", webhookURL)
	w.records = w.Join("records", "clinic")
	w.records.Echo(":443")
	w.Change("rules", "add", "clinic", "network:* -> device:records tcp/443")

	inventory, promotion := "name,network,tags,via,request\nward-phone,,phone,clinic3-gateway,\n", []string{"voucher", "add"}
	for i := 1; i <= 3; i++ {
		c := &weekClinic{NATSite: rig.NewNATSite(w.t, w.Mesh, ""), name: fmt.Sprint("clinic", i)}
		var devices []*ns.Device
		for j, role := range []string{"gateway", "nurse", "laptop"} {
			d, request := w.unbox(c, c.name+"-"+role, 2+j)
			devices, inventory = append(devices, d), inventory+fmt.Sprintf("%s,%s,,,%s\n", d.Name, c.name, request)
		}
		c.gateway, c.nurse, c.laptop = devices[0], devices[1], devices[2]
		w.clinics, promotion = append(w.clinics, c), append(promotion, c.gateway.Name)
	}
	w.Gateway.Write("inventory.csv", inventory)
	w.Change("add", "--csv", "inventory.csv")
	w.Change(promotion...)
	w.Change("set", "lease", weekLease.String())
	shortened := time.Now()

	var config string
	ns.Eventually(w.t, "the phone's settings", func() (err error) {
		if config, err = w.Gateway.TryQmesh("phone", "show", "phones/ward-phone.phone", "--text"); err == nil && !strings.Contains(config, "192.168.1.2:") {
			return errors.New(config)
		}
		return err
	})
	w.phone = ns.NewHost(w.t, "ward-phone").Plug(w.clinics[2].LAN, "192.168.1.50/24")
	rig.RunStockApp(w.t, w.phone, config)
	w.reachesRecords(w.phone)
	for _, c := range w.clinics {
		if site := w.awaitSite(c, "ok", 3); site.Release != w.Gateway.Status().Version {
			w.t.Errorf("%+v", site)
		}
		w.reachesRecords(c.laptop.Host)
		// Until a site has been heard a round after that, a voucher must allow for its holding a lease of the old length.
		w.Gateway.Await(c.name+" to be heard under the new lease", func(s api.Status) bool {
			heard := rig.SiteOf(s, c.name).Heard
			return heard != nil && time.Since(shortened).Seconds()-*heard > (weekLease/6).Seconds()
		})
	}
}

func (w *week) darkClinic(c *weekClinic) {
	c.nurse.Echo(":80")
	c.Router.Shell("ip link set eth0 down")
	if post := w.posts.await(w.t, view.SiteDark, "", 1); post.Site != c.name {
		w.t.Fatalf("%+v", post)
	}
	if err := rig.Echoes(c.laptop.Host, "tcp", c.nurse.Addr+":80", 100); err != nil {
		w.t.Errorf("care stopped before the alert: %v", err)
	}
	rig.WantText(w.t, w.Gateway.Qmesh("metrics"), `qmesh_site_health{site="clinic1",health="dark"} 1`, `qmesh_site_health{site="clinic2",health="ok"} 1`)
	c.laptop.Await("the lapse", func(s api.Status) bool { return s.Lease == api.LeaseLapsed })
	w.awaitSite(c, "lapsed", 0)
	c.Router.Shell("ip link set eth0 up")
	w.posts.await(w.t, view.SiteBack, "", 1)
	w.awaitSite(c, "ok", 3)
	w.reachesRecords(c.laptop.Host)
}

func (w *week) locum(c *weekClinic) {
	locum, request := w.unbox(c, "locum", 9)
	end := time.Now().Add(15 * time.Second).Truncate(time.Second)
	w.Change("add", request, "--network", c.name, "--expires", end.Format(time.RFC3339))
	w.reachesRecords(locum.Host)
	time.Sleep(time.Until(end))
	rig.MustNotEcho(w.t, locum.Host, "tcp", w.records.Addr+":443")
	rig.WantText(w.t, locum.Qmesh("status"), "expired")
	w.reachesRecords(c.laptop.Host)
}

func (w *week) theft(c *weekClinic, desks *desks) {
	p := desks.pair("admin4", filepath.Join(w.clinics[1].nurse.Dir, "state"), desks.site("approve.admin4.test"), "")
	w.Sign(0, "admin", "add", p.request)
	ns.Eventually(w.t, "a fourth admin", func() error {
		for _, key := range []string{"admin1", "admin2", "admin3"} {
			_, _ = w.Gateway.TryQmesh("approve", "--all", "--yes", "--key", key) // it fails if that admin has nothing to sign
		}
		if !p.shows("Nothing waits for you") {
			return errors.New(p.Text())
		}
		return nil
	})

	id := c.nurse.Qmesh("report", c.laptop.Name, "--reason", "taken from the ward")
	w.posts.await(w.t, view.Waiting, id, 1)
	w.Sign(0, "approve", id)
	w.Sign(1, "approve", id)
	p.open(p.url + "/#id=" + id)
	p.See("Remove "+c.laptop.Name, "taken from the ward", "Signed by 2 of the 3")
	w.reachesRecords(c.laptop.Host)
	p.Click("Approve the removal")
	p.See(c.laptop.Name + " is cut off at 11 of 11 devices")
	w.Forget(c.laptop)
	rig.MustNotEcho(w.t, c.laptop.Host, "tcp", w.records.Addr+":443")
	w.reachesRecords(c.nurse.Host)
	w.awaitSite(c, "ok", 2)
	w.Admins = append(w.Admins, "admin3")
}

func (w *week) replaceGateway(c *weekClinic) {
	old := c.gateway
	old.Qmesh("phone", "backup", "backup")
	w.Forget(old)
	old.Daemon.Stop(os.Kill)
	old.Shell("ip link del eth1")
	w.Gateway.Await("a warning", func(s api.Status) bool {
		return rig.HasWarning(s, "clinic3: degraded (clinic3-gateway is not answering)")
	})
	w.reachesRecords(c.laptop.Host)

	spare, request := w.unbox(c, c.name+"-spare", 2, func(d *ns.Device) {
		d.Qmesh("phone", "restore", filepath.Join(old.Dir, "backup"))
	})
	for _, h := range []*ns.Host{c.Router, w.phone} {
		h.Shell("ip neigh flush all")
	}
	w.Change("add", request, "--replace", old.Name)
	if site := w.awaitSite(c, "ok", 3); site.Voucher != spare.Name {
		w.t.Errorf("%+v", site)
	}
	w.reachesRecords(w.phone)
}
