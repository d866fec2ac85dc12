package lab

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"qmesh/internal/base/wait"
	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/record"
)

// watchLoad records each second how busy the lab's cores are, so that a report can tell a slow product from a full machine.
func (l *Lab) watchLoad() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	cores, meters := proc.AllowedCores(), meters{}
	watching.Go(func() {
		for before, err := readUsage(cores); err == nil && wait.For(ctx, time.Second) == nil; {
			var now usage
			roles := meters.read(l)
			if now, err = readUsage(cores); err == nil && now.all > before.all {
				all := now.all - before.all
				l.write(record.Event{Kind: record.Loaded, Load: &record.Load{
					Machine: l.options.Index, Cores: (now.busy - before.busy) / all, Stolen: (now.stolen - before.stolen) / all,
					Disk: (now.disk - before.disk) / all * float64(len(cores)), Memory: now.memory, Roles: roles,
				}})
			}
			before = now
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// A usage counts some cores' seconds since the boot. Time that the host of a virtual machine took counts as busy.
// disk counts the seconds in which some process waited for a disk.
type usage struct{ busy, stolen, all, disk, memory float64 }

func readUsage(cores []int) (u usage, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return u, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return u, err
	}
	for _, core := range cores {
		c := stat.CPU[int64(core)]
		busy := c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		u.busy, u.all = u.busy+busy, u.all+busy+c.Idle+c.Iowait
		u.stolen += c.Steal
	}
	if pressure, err := proc.PSIStatsForResource("io"); err == nil { // some kernels keep no such count
		u.disk = float64(pressure.Some.Total) / 1e6
	}
	memory, err := proc.Meminfo()
	if err == nil {
		u.memory = 1 - float64(*memory.MemAvailable)/float64(*memory.MemTotal)
	}
	return u, err
}
