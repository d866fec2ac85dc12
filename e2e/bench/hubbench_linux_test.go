package bench

import (
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	ns "qmesh/internal/proof/netnstest"
)

var hubProgram = flag.String("hub.program", "", "another qmesh `PROGRAM` for BenchmarkHub to run")

// BenchmarkHub has 230 devices in userspace use one server on TUN, all at once. Then it kills the server's daemon, and starts it again.
//
//	go test ./e2e/bench -run - -bench 'Hub$' -benchtime 3x
func BenchmarkHub(b *testing.B) {
	const clients, firstPort = 230, 24000
	ns.Need(b)
	program := *hubProgram
	if program == "" {
		program = ns.Build(b, "qmesh/cmd/qmesh")
	}
	m := ns.NewMeshOf(b, program, 1)
	hub, host := m.Join("hub", "clinic"), m.NewHost("clients")
	hub.Echo(":9000")
	invitation, inventory := m.Gateway.Qmesh("invite"), []string{"request"}
	qmesh := func(i int, line string) []string {
		return append([]string{"GOMAXPROCS=2", fmt.Sprint("QMESH_STATE=state", i), program}, strings.Fields(line)...)
	}
	for i := range clients {
		inventory = append(inventory, host.Run(qmesh(i, fmt.Sprintf("join %s --name client%d", invitation, i))...))
	}
	m.Change("add", "--network", "clinic", "--csv", m.Gateway.Write("inventory.csv", strings.Join(inventory, "\n")))
	for i := range clients {
		host.Start(qmesh(i, fmt.Sprintf("up --userspace --listen :%d --forward tcp/:%d=hub:9000", firstPort+clients+i, firstPort+i))...)
	}
	// wave has every client's bytes echoed, and returns how long each took.
	wave := func(size int) (seconds []float64, err error) {
		var all errgroup.Group
		var mu sync.Mutex
		data, began := make([]byte, size), time.Now()
		for i := range clients {
			all.Go(func() error {
				c, err := host.Dial("tcp", net.JoinHostPort("127.0.0.1", fmt.Sprint(firstPort+i)), time.Second)
				if err != nil {
					return err
				}
				defer c.Close()
				_ = c.SetDeadline(began.Add(time.Minute))
				go func() { _, _ = c.Write(data) }()
				_, err = io.CopyN(io.Discard, c, int64(size))
				mu.Lock()
				defer mu.Unlock()
				seconds = append(seconds, time.Since(began).Seconds())
				return err
			})
		}
		err = all.Wait()
		return seconds, err
	}
	report := func(what string, size int) {
		server := trial{daemons: []*ns.Process{hub.Daemon}}
		before, _ := server.usage()
		seconds, err := wave(size)
		if err != nil {
			b.Fatal(err)
		}
		after, peak := server.usage()
		fmt.Printf("%-16s median %5.2f s, worst %5.2f; the server's CPU %5.2f s, peak RSS %3.0f MiB\n", what, middle(seconds), slices.Max(seconds), after-before, peak)
	}
	ns.Eventually(b, "every client", func() error { _, err := wave(1); return err })
	for b.Loop() {
		for range 3 {
			report("4 MiB each way", 4<<20)
		}
		hub.Daemon.Stop(os.Kill)
		hub.Up()
		report("after a restart", 1)
	}
	b.ReportMetric(0, "ns/op")
}
