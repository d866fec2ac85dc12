package independent

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	ns "qmesh/internal/proof/netnstest"
)

// The stories are off by default, since each takes about four minutes by the clock. Run them after any change to
// links, leases, the log or the gate. See journal/independent-check.md.
var (
	out     = flag.String("out", "", "play the stories, and keep their records in this `folder`")
	program = flag.String("qmesh", "", "the `program` to check, in place of one built from this tree")
)

const (
	wan = "198.51.100."

	// Flags of a router's masquerade.
	easyNAT = ""
	hardNAT = "fully-random"
)

// A world is nine admins, a few hubs, and sites behind NAT. Every LAN is 192.168.1.0/24.
type world struct {
	recorder
	t        *testing.T
	dir      string
	program  string
	lease    time.Duration
	internet *ns.Host
	outside  int
	devices  []*device
	hubs     []*device
	liar     *device   // one more hub, or nil
	records  *device   // a server that every network may reach
	phones   []*device // with the stock app, and no daemon
	flows    []flow
	uneven   bool // the first flows are up to ten times as busy
}

type site struct {
	name                   string
	router, lan            *ns.Host
	hosts                  int
	gateway, laptop, phone *device
}

type device struct {
	*ns.Host
	place
	network, tags, address string
	endpoints, flags       []string // of join and of up
	seed                   []byte   // of its key, if the story chooses that
	release                string   // the program that it runs, if that is an earlier one
	light                  bool     // no command may run there, since that would make it follow everything
	patched                string   // the program that it runs, whatever its release
	deaf, lying            bool
	daemon                 *ns.Process
	logs, watches          []*ns.Process
}

func newWorld(t *testing.T, hubs int) *world {
	if *out == "" {
		t.Skip("needs -out")
	}
	t.Parallel()
	ns.Need(t, "nft")
	w := &world{t: t, dir: t.TempDir(), program: *program, lease: time.Minute, internet: ns.NewSwitch(t)}
	w.start = time.Now()
	if w.program == "" {
		w.program = ns.Build(t, "qmesh/cmd/qmesh")
	}
	// Whatever leaves in the clear ends here.
	eavesdropper := ns.NewHost(t, "eavesdropper").Plug(w.internet, wan+"254/24")
	eavesdropper.Shell("ip route add local 10.0.0.0/8 dev lo; ip route add local 192.168.0.0/16 dev lo")
	w.serve(eavesdropper)
	for i := range hubs {
		w.hubs = append(w.hubs, w.hub(fmt.Sprint("hub", i+1)))
	}
	hq := w.newLAN("hq", easyNAT)
	w.records = w.add(w.plug(hq, "records"), place{Site: "hq"}, "hq")
	w.machine(hq)
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) public(name string) *ns.Host {
	w.outside++
	h := ns.NewHost(w.t, name).Plug(w.internet, fmt.Sprint(wan, w.outside, "/24"))
	h.Shell("ip route add default via " + wan + "254")
	return h
}

func (w *world) hub(name string) *device {
	d := w.add(w.public(name), place{Site: name, Voucher: true, Hub: true}, "hubs")
	d.endpoints = []string{"--endpoint", fmt.Sprint(wan, w.outside, ":41820"), "--endpoint", fmt.Sprint("tcp://", wan, w.outside, ":443")}
	return d
}

func (w *world) newLAN(name, nat string) *site {
	s := &site{name: name, router: w.public(name), lan: ns.NewSwitch(w.t), hosts: 1}
	s.router.Plug(s.lan, "192.168.1.1/24").Shell(`echo 1 > /proc/sys/net/ipv4/ip_forward; nft 'table ip router {
		chain out { type nat hook postrouting priority 100; oif eth0 masquerade ` + nat + `; }
		chain in { type filter hook input priority 0; iif eth0 ct state new drop; }
		chain through { type filter hook forward priority 0; iif eth0 ct state new drop; }
	}'`)
	return s
}

func (w *world) plug(s *site, name string) *ns.Host {
	s.hosts++
	h := ns.NewHost(w.t, name).Plug(s.lan, fmt.Sprintf("192.168.1.%d/24", s.hosts))
	h.Shell("ip route add default via 192.168.1.1")
	return h
}

// machine plugs in a machine at 192.168.1.50 that runs no qmesh.
func (w *world) machine(s *site) *ns.Host {
	h := ns.NewHost(w.t, s.name+"-machine").Plug(s.lan, "192.168.1.50/24")
	h.Shell("ip route add default via 192.168.1.1; ip route add 10.0.0.0/8 via 192.168.1.2")
	w.serve(h)
	return h
}

func (w *world) add(h *ns.Host, p place, network string) *device {
	d := &device{Host: h, place: p, network: network}
	w.devices = append(w.devices, d)
	w.serve(h)
	return d
}

// clinics makes sites that have some kinds of NAT in turn.
func (w *world) clinics(n int, nats ...string) (sites []*site) {
	for i := range n {
		s := w.newLAN(fmt.Sprint("clinic", i), nats[i%len(nats)])
		s.gateway = w.add(w.plug(s, s.name+"-gateway"), place{Site: s.name, Voucher: true}, s.name)
		s.laptop = w.add(w.plug(s, s.name+"-laptop"), place{Site: s.name}, s.name)
		s.phone = w.add(w.plug(s, s.name+"-phone"), place{Site: s.name}, s.name)
		s.phone.tags = "phone"
		sites = append(sites, s)
	}
	return sites
}

// enrol starts every daemon, and makes the mesh as the manual says.
func (w *world) enrol() {
	w.t.Cleanup(w.keep)
	first := w.hubs[0]
	start := []string{"init", "--name", first.Name, "--network", first.network, "--lease", w.lease.String()}
	for admin := 1; admin <= 9; admin++ {
		start = append(start, "--admin", w.keygen(admin))
	}
	w.run(first, append(start, first.endpoints...)...)
	w.up(first)
	invitation, inventory, vouchers := w.run(first, "invite"), "network,tags,request\n", []string{"voucher", "add"}
	for _, d := range w.devices[1:] {
		request := w.join(d, "state", d.seed, append([]string{invitation, "--name", d.Name}, d.endpoints...)...)
		inventory += fmt.Sprintf("%s,%s,%s\n", d.network, d.tags, request)
		if d.Voucher {
			vouchers = append(vouchers, d.Name)
		}
		w.up(d)
	}
	w.change(first, "add", "--csv", first.Write("inventory.csv", inventory))
	w.settle(w.devices...)
	w.change(first, vouchers...)
	w.change(first, "rules", "add", "hq", "network:* -> device:records any")
	w.settle(w.devices...)
}

type status struct {
	Address, Head, Lease string
	Position             int
	Running              bool
}

func (w *world) status(d *device) (s status) {
	w.must(json.Unmarshal([]byte(w.run(d, "status", "--json")), &s))
	return s
}

// settle waits until some devices have a lease at the first one's head.
func (w *world) settle(devices ...*device) {
	w.t.Helper()
	for _, d := range devices {
		if d.light || d.lying {
			continue
		}
		ns.Eventually(w.t, d.Name+" to settle", func() error {
			s := w.status(d)
			if s.Lease != "valid" || s.Head != w.status(devices[0]).Head {
				return fmt.Errorf("%+v", s)
			}
			d.address = s.Address
			return nil
		})
	}
}

func (w *world) flow(from, to *device) {
	w.flows = append(w.flows, flow{From: from.Name, To: to.Name, Address: to.address})
}

// begin starts the clients: those named so far, and the same five at each clinic. One of the five is forbidden.
func (w *world) begin(sites []*site) {
	for i, s := range sites {
		w.flow(s.laptop, w.records)
		w.flow(s.phone, w.records)
		w.flow(s.phone, s.laptop)
		w.flow(s.phone, s.gateway)
		w.flows = append(w.flows, flow{From: s.laptop.Name, Address: sites[(i+1)%len(sites)].laptop.address})
	}
	if w.uneven {
		for i := range min(9, len(w.flows)) {
			w.flows[i].Tick = time.Duration(i+1) * tick / 10
		}
	}
	for _, d := range slices.Concat(w.devices, w.phones) {
		for id, f := range w.flows {
			if f.From == d.Name {
				w.probe(id, f, d.Host)
				go w.stream(id, f, d.Host)
			}
		}
	}
	go w.noteLags()
	w.beginLying()
	time.Sleep(10 * time.Second)
	w.note(event{Kind: began})
}

// end gives the mesh its time to recover, undoes the last faults, asks each device what it holds, and judges the record.
func (w *world) end(undo ...func()) {
	time.Sleep(recovery + 2*flap)
	w.note(event{Kind: ended})
	w.endLying()
	for _, f := range undo {
		f()
	}
	for _, d := range w.devices {
		w.noteHead(d)
		if !w.status(d).Running {
			w.note(event{Kind: crashed, Who: d.Name})
		}
		for _, entry := range w.log(d) {
			w.note(event{Kind: listed, Who: d.Name, Seq: entry.Position, Text: entry.Hash})
			for _, change := range entry.Changes {
				w.note(event{Kind: logged, Who: d.Name, Seq: entry.Position, Text: change.ID, Whom: change.Reason})
			}
		}
		w.noteWatched(d)
	}
	// After a long outage the kernel waits up to two minutes before it sends again.
	for deadline := w.now() + 2*time.Minute; len(judge(w.record()).streamsResume()) > 0 && w.now() < deadline; {
		time.Sleep(2 * time.Second)
	}
	verdicts(w.t, w.record())
}

func (w *world) record() *record {
	r := &record{Lease: w.lease, Devices: map[string]place{}, Flows: w.flows, Events: w.snapshot()}
	for _, d := range slices.Concat(w.devices, w.phones) {
		r.Devices[d.Name] = d.place
	}
	r.sort()
	return r
}

// keep saves the record, the admins' commands, and each device's log and last words.
func (w *world) keep() {
	dir, r := filepath.Join(*out, w.t.Name()), w.record()
	w.must(os.MkdirAll(dir, 0o755))
	w.must(r.save(filepath.Join(dir, "record.json.gz")))
	texts := map[string]string{}
	for _, e := range r.all(ran) {
		texts["admins"] += fmt.Sprintf("%.1f s: %s at %s: %s\n", e.Since.Seconds(), e.Who, e.Desk, e.Text)
	}
	for _, d := range w.devices {
		for _, p := range d.logs {
			texts[d.Name] += p.Output()
		}
		for _, question := range [][]string{{"status", "--json"}, {"log"}, {"pending"}} {
			answer, _ := d.Try(w.command(d, question...)...)
			texts[d.Name] += answer + "\n"
		}
	}
	for name, text := range texts {
		w.must(os.WriteFile(filepath.Join(dir, name+".log"), []byte(text), 0o644))
	}
}

func (w *world) noteHead(d *device) {
	if s := w.status(d); strings.Trim(s.Head, "0") != "" || d.network != "" { // one that waits to be added has no log
		w.note(event{Kind: head, Who: d.Name, Seq: s.Position, Text: s.Head})
	}
}

func (w *world) noteWatched(d *device) {
	sources := d.watches
	if len(sources) == 0 {
		sources = d.logs
	}
	for _, p := range sources {
		for line := range strings.Lines(p.Output()) {
			var e struct {
				Time               time.Time
				Event, Msg, Device string
				Position           int
			}
			if json.Unmarshal([]byte(line), &e) == nil { // the last line may say that the daemon went
				w.note(event{Kind: watched, At: e.Time.Sub(w.start), Who: d.Name, Whom: e.Device, Text: cmp.Or(e.Event, e.Msg), Seq: e.Position})
			}
		}
	}
}
