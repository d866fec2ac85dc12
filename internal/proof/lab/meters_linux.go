package lab

import (
	"os"
	"time"

	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/record"
)

// maxMetered is how many daemons of a role are read each second, beside those with cores of their own.
const maxMetered = 2

// meters holds the last reading of some processes, by their ids.
type meters map[int]reading

type reading struct {
	at time.Time
	record.Usage
}

// read returns what the lab itself and a few daemons of each role have used since the last call.
func (m meters) read(l *Lab) []record.Usage {
	used, metered := m.since(os.Getpid(), record.Usage{Role: record.Runner}), map[record.Role]int{}
	for i := range l.nodes {
		n := l.nodes[len(l.nodes)-1-i] // the first of a site are not typical
		role := n.role()
		if n.Cores == 0 {
			metered[role]++
		}
		if p := n.newest.Load(); p != nil && (n.Cores > 0 || metered[role] <= maxMetered) {
			used = append(used, m.since(p.cmd.Process.Pid, record.Usage{Role: role, Device: n.Name, Sent: l.network.Traffic(n.Index).Out})...)
		}
	}
	return used
}

func (m meters) since(pid int, u record.Usage) []record.Usage {
	u.Running, u.Runnable = proc.Scheduled(pid)
	u.Resident, _ = proc.Resident(pid)
	u.Written = proc.Written(pid)
	before, known := m[pid]
	m[pid] = reading{time.Now(), u}
	if !known || u.Resident == 0 || u.Running < before.Running { // it is new, or has ended
		return nil
	}
	u.Spent = record.Spent{Age: time.Since(before.at), Running: u.Running - before.Running, Runnable: u.Runnable - before.Runnable}
	u.Sent, u.Written = u.Sent-before.Sent, u.Written-before.Written
	return []record.Usage{u}
}
