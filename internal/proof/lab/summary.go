package lab

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/record"
)

// SummaryDir takes the little of a machine's output that is worth fetching from each of hundreds.
const SummaryDir = "summary"

// The most bytes of a summary, of the end of one log in it, and the most slow devices whose logs it has.
const maxSummary, maxLogEnd, maxSlowLogs = 220_000, 24 << 10, 8

// quitLine comes before the stacks of a process that has been told to quit. A summary has maxStacks bytes of them.
const quitLine, maxStacks = "SIGQUIT: quit\n", 64 << 10

// summarise writes a machine's report, load and logs, and as many of its profiles as there is then room for.
// With no report yet, it gives the times of the bars.
func summarise(o Options, own *record.Record, report *check.Report) error {
	dir, room := filepath.Join(o.Dir, SummaryDir), maxSummary
	err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700))
	add := func(name string, content []byte) {
		if len(content) > 0 && len(content) <= room {
			err, room = errors.Join(err, os.WriteFile(filepath.Join(dir, name), content, 0o600)), room-len(content)
		}
	}
	here := lists.Filter(own.Devices, func(d record.Device) bool { return d.Machine == o.Index })
	switch {
	case report == nil:
		report = new(check.Report)
		add("bars.tsv", []byte(BarTable(own.Events)))
	case o.Index == 0: // its report covers the whole run
		room *= 2
		add("report.txt", []byte(report.String()))
		add("time.txt", []byte(report.Breakdown()))
	default:
		add("report.txt.gz", packed(report.String()+"\n"+report.Breakdown()))
	}
	add("load.tsv.gz", packed(loadTable(own.Events)))
	add("logs.txt.gz", packed(logDigest(o, here, report.SlowestFirst())))
	for _, name := range profilesByWorth(o) {
		content, _ := os.ReadFile(name) // a daemon that was killed leaves an empty one
		add(filepath.Base(name), content)
	}
	return err
}

func packed(text string) []byte {
	var file bytes.Buffer
	packer := gzip.NewWriter(&file)
	_, _ = packer.Write([]byte(text)) // a bytes.Buffer never fails
	_ = packer.Close()
	return file.Bytes()
}

// BarTable says when the first device barred each key, on the clock of machine 0, and how much later the others did. It excuses no fault.
func BarTable(events []record.Event) string {
	var offset time.Duration
	for _, e := range record.Measurements(events) {
		offset = e.Offset.By
	}
	bars, seen := map[string][]*record.Event{}, map[[2]string]bool{}
	for i := range events {
		e := &events[i]
		if pair := [2]string{e.Device, e.Peer}; e.Kind == record.Barred && !seen[pair] {
			seen[pair], bars[e.Peer] = true, append(bars[e.Peer], e)
		}
	}
	var table strings.Builder
	table.WriteString("removed\tdevices\tfirst (µs)\thalf (ms)\t90%\t99%\t99.9%\tlast\tat\n")
	for _, all := range slices.SortedFunc(maps.Values(bars), func(a, b []*record.Event) int { return cmp.Compare(a[0].At, b[0].At) }) {
		fmt.Fprintf(&table, "%s\t%d\t%d\t", all[0].Peer, len(all), all[0].At.Add(offset)/1000)
		for _, permille := range []int{500, 900, 990, 999, 1000} {
			fmt.Fprintf(&table, "%d\t", all[(len(all)-1)*permille/1000].At.Sub(all[0].At).Milliseconds())
		}
		fmt.Fprintln(&table, all[len(all)-1].Device)
	}
	return table.String()
}

// loadTable has a line for each second of the machine, and of each of its hubs and servers.
func loadTable(events []record.Event) string {
	var table strings.Builder
	var zero record.Time
	if i := slices.IndexFunc(events, func(e record.Event) bool { return e.Kind == record.Began }); i >= 0 {
		zero = events[i].At
	}
	table.WriteString("second\tmachine\tbusy\tstolen\tdisk\tmemory\nsecond\tdevice\tcores\twaiting\tkbit\tMiB\n")
	for _, e := range events {
		if e.Load == nil {
			continue
		}
		at := e.At.Sub(zero).Seconds()
		fmt.Fprintf(&table, "%.1f\tmachine\t%.2f\t%.2f\t%.2f\t%.2f\n", at, e.Load.Cores, e.Load.Stolen, e.Load.Disk, e.Load.Memory)
		for _, u := range e.Load.Roles {
			if age := u.Age.Seconds(); u.Role == record.Hub || u.Role == record.Server {
				fmt.Fprintf(&table, "%.1f\t%s\t%.2f\t%.2f\t%.0f\t%d\n", at, u.Device, u.Running.Seconds()/age, u.Runnable.Seconds()/age, float64(u.Sent)/125/age, u.Resident>>20)
			}
		}
	}
	return table.String()
}

// logDigest counts the messages of each role, and has the ends of the logs of the slowest devices and of the hubs, and the stacks of stuck readers and daemons.
func logDigest(o Options, here []record.Device, slowest []string) string {
	message := regexp.MustCompile(`level=\S+ msg=("[^"]{0,100}|\S+)`)
	counts, ends := map[string]int{}, map[string][]byte{}
	var hubs, stuck []string
	for _, d := range here {
		text, _ := os.ReadFile(filepath.Join(o.Dir, "devices", d.Name+".log")) // one that never ran has none
		for _, found := range message.FindAll(text, -1) {
			counts[fmt.Sprintf("%s %s", d.Role, found)]++
		}
		if _, rest, found := bytes.Cut(text, []byte(device.StuckFrom)); found {
			stacks, _, _ := bytes.Cut(rest, []byte(device.StuckTo))
			stuck = append(stuck, fmt.Sprintf("\n== stuck: %s\n%s", d.Name, stacks))
		}
		if _, stacks, found := bytes.Cut(text, []byte(quitLine)); found {
			stuck = append(stuck, fmt.Sprintf("\n== stuck: %s\n%s", d.Name, stacks[:min(len(stacks), maxStacks)]))
		}
		if ends[d.Name] = text[max(0, len(text)-maxLogEnd):]; d.Role == record.Hub {
			hubs = append(hubs, d.Name)
		}
	}
	var digest strings.Builder
	for _, line := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&digest, "count\t%d\t%s\n", counts[line], line)
	}
	digest.WriteString(strings.Join(stuck[:min(len(stuck), maxSlowLogs)], ""))
	slowest = lists.Filter(slowest, func(name string) bool { return ends[name] != nil })
	for _, name := range slices.Concat(slowest[:min(len(slowest), maxSlowLogs)], hubs[:min(len(hubs), 3)]) {
		fmt.Fprintf(&digest, "\n== %s\n%s", name, ends[name])
	}
	return digest.String()
}

// profilesByWorth puts the roles in another order on each machine, so that the summaries of many have some of each.
func profilesByWorth(o Options) []string {
	names, _ := filepath.Glob(filepath.Join(o.Dir, profileDir, "*.pprof")) // the pattern is sound
	names = slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, "."+firstSteps+".") })
	order := [][]record.Role{
		{record.Desk, record.Server, record.Hub, record.Laptop, record.Roamer, record.Gateway},
		{record.Hub, record.Server, record.Gateway, record.Roamer, record.Laptop},
		{record.Server, record.Laptop, record.Roamer, record.Gateway, record.Hub},
	}[o.Index%3]
	rank := func(name string) int {
		role, _, _ := strings.Cut(filepath.Base(name), ".")
		return slices.Index(order, record.Role(role))
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	return names
}
