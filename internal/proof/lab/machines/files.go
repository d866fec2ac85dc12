package machines

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"
)

// maxFile bounds what one machine fetches from another.
const maxFile = 1 << 30

// A File is something that one machine fetches from another.
type File string

// The files.
const (
	Requests File = "requests"
	Outline  File = "outline"
	// FirstRecord is the record as it was after the last step, and Evidence holds the summary and the largest profiles.
	FirstRecord File = "first-record"
	Record      File = "record"
	Evidence    File = "evidence"
	Findings    File = "findings"
)

// Excerpt is the file of events that are meant for one machine.
func Excerpt(machine int) File { return File(fmt.Sprint("excerpt-", machine)) }

func (g *Group) path(f File) string { return fmt.Sprintf("/%s/%s", g.Run, f) }

// Offer makes a file available to the other machines.
func (g *Group) Offer(f File, data []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.files[g.path(f)] = data
}

func (g *Group) serve(w http.ResponseWriter, r *http.Request) {
	g.mu.Lock()
	data, offered := g.files[r.URL.Path]
	g.mu.Unlock()
	source, _ := netip.ParseAddrPort(r.RemoteAddr)
	listed := slices.ContainsFunc(g.Machines, func(m netip.AddrPort) bool { return m.Addr() == source.Addr() })
	if !offered || r.Method != http.MethodGet || !listed {
		http.NotFound(w, r)
		return
	}
	_, _ = w.Write(data) // the other machine asks again
}

// Fetch gets a file that another machine has offered, and keeps trying for a while.
func (g *Group) Fetch(ctx context.Context, machine int, f File, patience time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: g.Machines[g.Index].Addr().AsSlice()}, Timeout: 5 * time.Second}
	client := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	for {
		data, err := get(ctx, &client, fmt.Sprintf("http://%s%s", g.Machines[machine], g.path(f)))
		if err == nil {
			return data, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("fetching the %s of machine %d: %w", f, machine, err)
		case <-time.After(beatEvery):
		}
	}
}

func get(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answers %s", response.Status)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxFile))
}
