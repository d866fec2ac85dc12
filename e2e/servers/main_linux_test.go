// Package servers measures one server among thousands of clients, which is more than whole daemons would fit on a machine.
//
// The server is a process of its own, on a real socket. The clients and four hubs share another. Each has the
// daemon's port, routes, sessions and gate, but no log, lease or links, and no network stack above its tunnel.
package servers

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	ns "qmesh/internal/proof/netnstest"
)

var (
	clientCount = flag.Int("clients", 1000, "how many clients report to the server")
	reportEvery = flag.Duration("every", 500*time.Millisecond, "the time between two reports of a client")
	serverCores = flag.String("server.cores", "", "the server's own cores, as a `LIST` for taskset")
	program     = flag.String("server.program", os.Args[0], "another build of this `PROGRAM` for the server")
	profile     = flag.String("server.profile", "", "a `FILE` for the profile of the server's last run")
	events      = flag.String("events", "calm,stall,renumber,restart", "what happens, in order; rekey waits for that")
	role        = flag.String("role", "", "set by the benchmark, for its processes")
)

func TestMain(m *testing.M) {
	switch flag.Parse(); *role {
	case "server":
		serve()
	case "clients":
		play()
	default:
		m.Run()
	}
}

// BenchmarkServer has each client send two packets a second that get no reply, over 60 ms and 1% loss. For each event
// it prints the clients' longest silences, and what the server spends.
//
//	go test ./e2e/servers -bench . -clients 10000 -server.cores 0-7
func BenchmarkServer(b *testing.B) {
	ns.Need(b)
	clients := exec.Command(os.Args[0], append(os.Args[1:], "-role", "clients")...)
	clients.Stdout, clients.Stderr = os.Stdout, os.Stderr
	clients.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := clients.Run(); err != nil {
		b.Fatal(err)
	}
}

func play() {
	for _, line := range []string{
		"link set lo up", "link add name server type veth peer name wire", "link set server up", "link set wire up",
		"address add " + serverAddr.Addr().String() + "/32 dev server", "route add local " + carrier.String() + " dev lo",
	} {
		check(exec.Command("ip", strings.Fields(line)...).Run())
	}
	org := newOrg()
	server := startServer(newArrivals(org))
	c := newCrowd(org)
	time.Sleep(15 * time.Second)
	fmt.Printf("%d clients\n%-9s %8s %8s %8s %7s %9s %9s %9s\n", *clientCount, "event", "median", "worst", "over 3 s", "cores", "peak", "beyond", "peak")
	fmt.Printf("%-9s %8s %8s %8s %7s %9s %9s %9s\n", "", "silence", "", "", "", "cores", "data /s", "beyond")
	for event := range strings.SplitSeq(*events, ",") {
		runtime.GC() // or this process's collector stalls all the clients at once, in the middle of the event
		time.Sleep(3 * time.Second)
		server.arrivals.reset()
		lasts := 10
		switch event {
		case "stall":
			check(server.Process.Signal(syscall.SIGSTOP))
			time.AfterFunc(time.Second, func() { check(server.Process.Signal(syscall.SIGCONT)) })
		case "renumber":
			c.net.renumber()
		case "restart":
			server.stop()
			server = startServer(server.arrivals)
			server.arrivals.reset() // so the time that it takes to start does not count
		case "rekey":
			lasts = 120
		}
		fmt.Printf("%-9s %s\n", event, watch(server, c.net, lasts))
	}
	server.stop()
}

// watch returns the figures for some seconds. Those beyond data count the server's datagrams for each client, in both directions.
func watch(server *server, net *internet, seconds int) string {
	var cores, beyond struct{ sum, peak float64 }
	for range seconds {
		began, used, passed := time.Now(), server.processorTime(), net.beyondData.Load()
		time.Sleep(time.Second)
		took := time.Since(began).Seconds()
		core, datagrams := (server.processorTime()-used).Seconds()/took, float64(net.beyondData.Load()-passed)/took/float64(*clientCount)
		cores.sum, cores.peak = cores.sum+core, max(cores.peak, core)
		beyond.sum, beyond.peak = beyond.sum+datagrams, max(beyond.peak, datagrams)
	}
	silences, late := server.arrivals.silences(), 0
	for _, silence := range silences {
		if silence > 3*time.Second {
			late++
		}
	}
	return fmt.Sprintf("%6.1f s %6.1f s %8d %7.2f %9.2f %9.2f %9.2f", silences[len(silences)/2].Seconds(), silences[len(silences)-1].Seconds(), late,
		cores.sum/float64(seconds), cores.peak, beyond.sum/float64(seconds), beyond.peak)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func clientName(i int) string { return "client" + strconv.Itoa(i) }
