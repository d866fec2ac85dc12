package tunnels

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// The clinic's router has no hairpin, and its gateway announces the router's outside address.
func TestPhonesFromASpreadsheetOutliveTheirGateway(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping", "nft", "wireguard-go", "wg", "wg-quick")
	m := ns.NewMesh(t, 1)
	records := m.Join("records", "clinic")
	records.Echo(":104")
	site := rig.NewNATSite(t, m, "")
	newGateway := func(name string) (*ns.Device, string) {
		d := m.NewDevice(name)
		d.Plug(site.LAN, "192.168.1.2/24").Shell("ip link del eth0; ip route add default via 192.168.1.1")
		site.Router.Shell("ip neigh flush all")
		return d, d.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", name, "--endpoint", "10.0.0.3:41820")
	}
	var phones []*ns.Host
	newPhone := func(name, address string) (*ns.Host, string) {
		var config string
		ns.Eventually(t, "the gateway's address on its LAN", func() (err error) {
			if config, err = m.Gateway.TryQmesh("phone", "show", "phones/"+name+".phone", "--text"); err == nil && !strings.Contains(config, "192.168.1.2:41820") {
				return errors.New(config)
			}
			return err
		})
		h := ns.NewHost(t, name).Plug(site.LAN, address+"/24")
		h.Shell("ip route add default via 192.168.1.1")
		phones = append(phones, h)
		return h, rig.RunStockApp(t, h, config)
	}
	gateway, request := newGateway("gw1")
	gateway.Up()

	m.Gateway.Write("bad.csv", "name,via\nfine,gateway\n../up,gateway\nlost,nowhere\nfine,gateway\n")
	_, err := m.Gateway.TryQmesh("add", "--csv", "bad.csv", "--yes", "--key", m.Admins[0])
	for _, line := range []string{"line 3", "line 4", "line 5"} {
		if err == nil || !strings.Contains(err.Error(), line) {
			t.Errorf("%s is not named: %v", line, err)
		}
	}
	m.Gateway.Shell("test ! -e phones")
	m.Gateway.Write("all.csv", "Name;Network;Via;Request\r\nWard;;GW1;\r\ngw1;clinic;;"+request+"\r\nstolen;;gw1;\r\n")
	m.Change("add", "--csv", "all.csv")
	ward, wardAddr := newPhone("ward", "192.168.1.10")
	stolen, _ := newPhone("stolen", "192.168.1.11")
	ward.Echo(":80")
	rig.MustEcho(t, ward, "tcp", records.Addr+":104", 1000)
	if away := m.Gateway.Qmesh("phone", "show", "phones/ward.phone", "--text", "--outside"); !strings.Contains(away, "Endpoint = 10.0.0.3:41820") {
		t.Errorf("away from the clinic:\n%s", away)
	}
	m.Gateway.Qmesh("phone", "show", "phones/ward.phone", "phones/stolen.phone", "--png-dir", "codes")
	m.Gateway.Shell("test -s codes/ward.png -a -s codes/stolen.png")

	replace := func(name string, options ...string) {
		old := gateway
		old.Qmesh("phone", "backup", "backup")
		m.Forget(old)
		old.Daemon.Stop(os.Kill)
		old.Shell("ip link del eth1")
		gateway, request = newGateway(name)
		gateway.Write("keys", old.Run("cat", "backup"))
		gateway.Qmesh("phone", "restore", "keys")
		gateway.Up(options...)
		m.Change("add", request, "--replace", old.Name)
		for _, h := range phones {
			h.Shell("ip neigh flush all")
		}
	}
	study := rig.StartTransfer(t, ward, records.Addr+":104")
	unseen := rig.SilentPair(t, ward, records.Host, records.Addr) // the second gateway never sees it
	replace("gw2")
	rig.MustEcho(t, ward, "tcp", records.Addr+":104", 1_000_000)
	study.Advances(t) // or TCP's back-off could run on through the next replacement
	rig.MustEcho(t, records.Host, "tcp", wardAddr+":80", 100_000)
	rig.MustEcho(t, stolen, "tcp", records.Addr+":104", 1000)
	m.Change("remove", "stolen")
	rig.MustNotEcho(t, stolen, "tcp", records.Addr+":104")
	m.Change("phone", "add", "late", "--via", "gw2", "--out", "phones/late.phone")
	late, _ := newPhone("late", "192.168.1.12")
	rig.MustEcho(t, late, "tcp", wardAddr+":80", 100_000)

	replace("gw3", "--userspace")
	rig.StartPing(t, late, records.Addr)
	rig.MustEcho(t, ward, "tcp", records.Addr+":104", 100_000)
	rig.MustEcho(t, late, "tcp", wardAddr+":80", 100_000)
	rig.MustNotEcho(t, stolen, "tcp", records.Addr+":104")
	study.Advances(t)
	for i, c := range unseen {
		_, _ = c.Write([]byte{0})
		_ = unseen[1-i].SetReadDeadline(time.Now().Add(30 * time.Second))
		if _, err := unseen[1-i].Read(make([]byte, 1)); err != nil {
			t.Errorf("a connection that sat out both replacements reads %v", err)
		}
	}
	if err := study.Stop(); err != nil {
		t.Errorf("the study ended with %v", err)
	}
	if out := gateway.Daemon.Stop(os.Interrupt); strings.Contains(out, "panic") {
		t.Error(out)
	}
}
