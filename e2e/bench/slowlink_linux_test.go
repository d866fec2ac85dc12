package bench

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// BenchmarkSlowLink measures a call's round trips, less the line's own, beside bulk transfers through a modem.
// The first five seconds are reported apart, as the start. Over a satellite, slow start outlasts them, so one case waits for ten.
// With again, an earlier upload has ended long enough ago for its tunnel to have gone.
func BenchmarkSlowLink(b *testing.B) {
	const start, length = 5 * time.Second, 25 * time.Second
	for _, c := range []struct {
		name, rate, congestion    string
		rtt, start                time.Duration
		devices                   int
		download, outsider, again bool
	}{
		{name: "upload"},
		{name: "again", again: true},
		{name: "download", download: true},
		{name: "bbr", congestion: "bbr"},
		{name: "three", devices: 3},
		{name: "outsider", outsider: true},
		{name: "thin", rate: "1mbit"},
		{name: "satellite", rtt: 600 * time.Millisecond},
		{name: "satellite-later", rtt: 600 * time.Millisecond, start: 2 * start},
	} {
		rate, rtt := cmp.Or(c.rate, "10mbit"), cmp.Or(c.rtt, 30*time.Millisecond)
		for _, uplink := range []string{"off", "auto", rate} {
			b.Run(c.name+"/"+uplink, func(b *testing.B) {
				server, clinic := behindAModem(b, rate, rtt, cmp.Or(c.congestion, "cubic"), uplink, max(c.devices, 1))
				if c.again {
					stop := pour(b, clinic[0].Host, server.Host, server.Addr, new(atomic.Int64))
					time.Sleep(2 * start)
					stop()
					time.Sleep(4 * time.Minute)
				}
				call := placeCall(b, clinic[0].Host, server.Addr+":7")
				var inside, outside atomic.Int64
				for _, d := range clinic {
					if c.download {
						pour(b, server.Host, d.Host, d.Addr, &inside)
					} else {
						pour(b, d.Host, server.Host, server.Addr, &inside)
					}
				}
				if c.outsider {
					pour(b, clinic[0].Host, server.Host, "10.0.0.1", &outside)
				}
				time.Sleep(cmp.Or(c.start, start))
				call.report(b, "start", rtt)
				inside.Store(0)
				outside.Store(0)
				time.Sleep(length)
				call.report(b, "call", rtt)
				b.ReportMetric(float64(inside.Load())*8e-6/length.Seconds(), "Mbit/s")
				b.ReportMetric(float64(outside.Load())*8e-6/length.Seconds(), "outside-Mbit/s")
			})
		}
	}
}

// BenchmarkRoutedFastLink shows what watching for a slow link costs where there is none.
func BenchmarkRoutedFastLink(b *testing.B) {
	const length = 8 * time.Second
	for _, uplink := range []string{"off", "auto"} {
		b.Run(uplink, func(b *testing.B) {
			ns.Need(b, "nft")
			m := ns.NewMesh(b, 1)
			var arrived atomic.Int64
			pour(b, rig.NewNATSite(b, m, "").Join("laptop", "--uplink", uplink).Host, m.Gateway.Host, m.Gateway.Addr, &arrived)
			time.Sleep(length)
			b.ReportMetric(float64(arrived.Load())*8e-9/length.Seconds(), "Gbit/s")
		})
	}
}

// BenchmarkDICOMBesideACall has dcmtk store a study of 24 MiB through a modem, during a call and an SSH session.
func BenchmarkDICOMBesideACall(b *testing.B) {
	const rtt, images, imageSize = 30 * time.Millisecond, 12, 2 << 20
	ns.Need(b, "storescu", "dropbear", "ssh")
	for _, uplink := range []string{"off", "auto", "10mbit"} {
		b.Run(uplink, func(b *testing.B) {
			archive, clinic := behindAModem(b, "10mbit", rtt, "cubic", uplink, 1)
			scanner := clinic[0]
			scanner.Write("image.txt", "(0008,0016) UI =SecondaryCaptureImageStorage\n(0028,0010) US 1024\n(0028,0011) US 1024\n(0028,0100) US 16\n(7fe0,0010) OW =pixels\n")
			scanner.Shell(fmt.Sprintf("mkdir study; for i in $(seq %d); do head -c %d /dev/urandom >pixels; dump2dcm +te +Ug image.txt study/$i; done", images, imageSize))
			archive.Shell("mkdir study")
			archive.Start("storescp", "-od", "study", "104")
			ns.Eventually(b, "the archive", func() error { _, err := scanner.Try("echoscu", archive.Addr, "104"); return err })
			keys, call := typeOverSSH(b, scanner, archive), placeCall(b, scanner.Host, archive.Addr+":7")
			began := time.Now()
			scanner.Shell("storescu " + archive.Addr + " 104 study/*")
			b.ReportMetric(images*imageSize*8e-6/time.Since(began).Seconds(), "Mbit/s")
			call.report(b, "call", rtt)
			keys.report(b, "ssh", rtt)
			const sums = "mkdir raw; dcmdump -q +W raw study/* >/dev/null; sha256sum raw/* | cut -c-64 | sort"
			if sent, stored := scanner.Shell(sums), archive.Shell(sums); sent != stored {
				b.Errorf("sent images\n%s\nbut stored\n%s", sent, stored)
			}
		})
	}
}

func behindAModem(b *testing.B, rate string, rtt time.Duration, congestion, uplink string, devices int) (server *ns.Device, clinic []*ns.Device) {
	ns.Need(b, "tc")
	m := ns.NewMesh(b, 1)
	m.Gateway.Daemon.Stop(os.Interrupt)
	site := rig.NewModemSite(b, m, rate, rtt)
	m.Gateway.Up("--uplink", uplink)
	m.Gateway.Echo(":7")
	for i := range devices {
		clinic = append(clinic, site.Join(fmt.Sprint("device", i), "--uplink", uplink))
		rig.MustEcho(b, clinic[i].Host, "udp", m.Gateway.Addr+":7", 100)
	}
	for _, d := range m.Devices { // a namespace may not choose its default freely
		d.Shell(`ip route show table all | grep -E 'dev (qmesh|eth)' | grep -vE '^(local|broadcast|multicast|fe80)' |
			while read -r route; do ip route replace $route congctl lock ` + congestion + `; done`)
	}
	return m.Gateway, clinic
}

// pour sends by TCP until it is stopped or the benchmark ends, and counts the bytes that arrive.
func pour(b *testing.B, from, to *ns.Host, address string, arrived *atomic.Int64) (stop func()) {
	l, err := ns.Inside(to, func() (net.Listener, error) { return net.Listen("tcp4", address+":0") })
	if err != nil {
		b.Fatal(err)
	}
	defer l.Close()
	source, err := from.Dial("tcp", l.Addr().String(), 10*time.Second)
	if err != nil {
		b.Fatal(err)
	}
	sink, err := l.Accept()
	if err != nil {
		b.Fatal(err)
	}
	stop = func() { source.Close(); sink.Close() }
	b.Cleanup(stop)
	go flood(source, sink, arrived)
	return stop
}

// flood returns once the connection has closed.
func flood(source, sink net.Conn, arrived *atomic.Int64) {
	go func() {
		for buf, err := make([]byte, 64<<10), error(nil); err == nil; {
			_, err = source.Write(buf)
		}
	}()
	buf := make([]byte, 64<<10)
	for n, err := sink.Read(buf); err == nil; n, err = sink.Read(buf) {
		arrived.Add(int64(n))
	}
}

// roundTrips gets the time that each message took to come back.
type roundTrips chan time.Duration

func timeEchoes(w io.Writer, r io.Reader, size int, gap time.Duration) roundTrips {
	began, trips := time.Now(), make(roundTrips, 1<<16)
	go func() {
		for message, err := make([]byte, size), error(nil); err == nil; time.Sleep(gap) {
			binary.BigEndian.PutUint64(message, uint64(time.Since(began)))
			_, err = w.Write(message)
		}
	}()
	go func() {
		message := make([]byte, size)
		for _, err := io.ReadFull(r, message); err == nil; _, err = io.ReadFull(r, message) {
			trips <- time.Since(began) - time.Duration(binary.BigEndian.Uint64(message))
		}
	}()
	return trips
}

// waits takes the trips so far, and returns them in milliseconds, less the line's own.
func (trips roundTrips) waits(line time.Duration) (waits []float64) {
	for range len(trips) {
		waits = append(waits, (<-trips-line).Seconds()*1000)
	}
	return waits
}

func (trips roundTrips) report(b *testing.B, name string, line time.Duration) {
	waits := trips.waits(line)
	if slices.Sort(waits); len(waits) == 0 {
		b.Fatalf("no %s came back", name)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(waits)), name+"-echoes")
	b.ReportMetric(waits[len(waits)/2], name+"-p50-ms")
	b.ReportMetric(waits[len(waits)*99/100], name+"-p99-ms")
}

// placeCall sends what G.711 does, with no mark.
func placeCall(b testing.TB, from *ns.Host, address string) roundTrips {
	c, err := from.Dial("udp", address, time.Second)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { c.Close() })
	return timeEchoes(c, c, 172, 20*time.Millisecond)
}

func typeOverSSH(b *testing.B, from, to *ns.Device) roundTrips {
	key := filepath.Join(from.Dir, "ssh-key")
	from.Run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key)
	to.Shell("mount -t tmpfs -o mode=700 none ~root; mkdir -m 700 ~root/.ssh; cp " + key + ".pub ~root/.ssh/authorized_keys; dropbearkey -t ed25519 -f host-key") // in its own mount namespace
	to.Start("dropbear", "-F", "-s", "-r", "host-key")
	ssh := []string{"ssh", "-F", "none", "-i", key, "-oStrictHostKeyChecking=no", "-oUserKnownHostsFile=/dev/null", to.Addr}
	ns.Eventually(b, "SSH", func() error { _, err := from.Try(append(ssh, "true")...); return err })
	session := exec.CommandContext(b.Context(), "nsenter", slices.Concat([]string{"-n", "-t", from.PID()}, ssh, []string{"echo; cat"})...)
	keyboard, _ := session.StdinPipe() // Start reports any error
	screen, _ := session.StdoutPipe()
	if err := session.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = session.Wait() }) // it was killed
	if _, err := screen.Read(make([]byte, 1)); err != nil {
		b.Fatal(err)
	}
	return timeEchoes(keyboard, screen, 8, 100*time.Millisecond)
}
