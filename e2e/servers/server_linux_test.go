package servers

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"qmesh/internal/network/transport"
)

// An arrival is what the server writes of each report that it gets.
type arrival struct {
	From [4]byte
	At   int64
}

// serve is the server's process. It ends with its input.
func serve() {
	var mu sync.Mutex
	var log []byte
	org := newOrg()
	if *profile != "" {
		check(pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	org.start("server", transport.Config{Advertise: []string{serverAddr.String()}}, &stack{arrived: func(from netip.Addr) {
		mu.Lock()
		defer mu.Unlock()
		log = binary.BigEndian.AppendUint64(append(log, from.AsSlice()...), uint64(time.Now().UnixNano()))
	}})
	fmt.Println("ready")
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			mu.Lock()
			lately := log
			log = nil
			mu.Unlock()
			must(os.Stdout.Write(lately))
		}
	}()
	must(io.Copy(io.Discard, os.Stdin))
}

// A server is that process, as the clients' sees it.
type server struct {
	*exec.Cmd
	input    io.Closer
	arrivals *arrivals
}

func startServer(a *arrivals) *server {
	line := []string{*program, "-role", "server", "-clients", fmt.Sprint(*clientCount), "-server.profile", *profile}
	if *serverCores != "" {
		line = append([]string{"taskset", "-c", *serverCores}, line...)
	}
	s := &server{Cmd: exec.Command(line[0], line[1:]...), arrivals: a}
	s.Stderr, s.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	s.input = must(s.StdinPipe())
	output := bufio.NewReader(must(s.StdoutPipe()))
	check(s.Start())
	must(output.ReadString('\n'))
	go func() {
		for one := (arrival{}); binary.Read(output, binary.BigEndian, &one) == nil; {
			a.note(one)
		}
	}()
	return s
}

func (s *server) stop() {
	check(s.input.Close())
	check(s.Wait())
}

func (s *server) processorTime() time.Duration {
	const tick = 10 * time.Millisecond
	var user, system int64
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", s.Process.Pid)))))
	must(fmt.Sscan(fields[13]+" "+fields[14], &user, &system))
	return time.Duration(user+system) * tick
}

// arrivals holds each client's longest silence since a reset.
type arrivals struct {
	mu    sync.Mutex
	flows map[[4]byte]*flow
}

type flow struct{ last, longest int64 }

func newArrivals(o org) *arrivals {
	a := &arrivals{flows: map[[4]byte]*flow{}}
	for i := range *clientCount {
		a.flows[o.member(clientName(i)).Addr.As4()] = &flow{}
	}
	return a
}

func (a *arrivals) note(one arrival) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f := a.flows[one.From]
	*f = flow{last: max(f.last, one.At), longest: max(f.longest, one.At-f.last)}
}

func (a *arrivals) reset() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, f := range a.flows {
		*f = flow{last: time.Now().UnixNano()}
	}
}

// silences lists them in order. Each includes the time between two reports.
func (a *arrivals) silences() (all []time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, f := range a.flows {
		all = append(all, time.Duration(max(f.longest, time.Now().UnixNano()-f.last)))
	}
	slices.Sort(all)
	return all
}
