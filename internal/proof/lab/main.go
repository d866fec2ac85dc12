// Package lab runs real daemons as separate processes, makes things go wrong
// for them, and records what happens for the checker.
//
// Daemons, commands and the floor's processes are all the running program,
// started again. So a program or test that uses the lab calls Main first.
//
// # Many machines
//
//   - The sites are shared out evenly, and machine 0 runs the admins. A machine gets fewer devices if they are at a site of
//     thousands, or if some have cores of their own, as hubs, servers and desks should.
//   - Each machine keeps its own record and judges its own devices, with the few events of the others that bear on them.
//     Machine 0 adds up the findings and prints the report.
//   - Each machine saves its record and summary before any judging. With --judge-later the run ends there, and machine 0
//     collects the records.
//     The other machines are then free, and qmesh-lab check out/records/* gives the report. For 100,000 daemons that takes a
//
// few minutes and about 20 GiB.
//   - Each machine's summary folder holds at most 220 kB, or twice that on machine 0: its report, its load by the second,
//     some logs and some profiles. Machine 0 collects them all in machines.
//   - With --start-within 2m, a run whose daemons still lack leases then goes on to its steps and its report, and fails
//     stable.
//   - A machine uses its listed port and one more for each daemon, by UDP and TCP. The lab's own messages are not
//     authenticated, so use a network that you trust.
//   - Heartbeats measure each clock's offset, and the report states the possible error. Do not step a machine's clock during
//     a run.
//   - Two seconds without a heartbeat count as a partition, so the checker also knows of cuts in the real network.
//   - After a machine has lost power, give it the same command again, and it rejoins from its disks.
package lab

import (
	"fmt"
	"os"
	"os/exec"

	"qmesh/internal/people/cli"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/floor"
)

const roleVariable = "QMESH_LAB_ROLE"

type role string

const (
	deviceRole  role = "device"
	commandRole role = "command"
	floorRole   role = "floor"
)

// Main plays this process's part and exits, if the lab started it. Otherwise it returns.
func Main() {
	var err error
	switch role(os.Getenv(roleVariable)) {
	case deviceRole:
		err = device.Serve()
	case floorRole:
		err = floor.Serve()
	case commandRole:
		os.Exit(cli.Main())
	default:
		return
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// Qmesh prepares this program to run as the qmesh command.
func Qmesh(args ...string) *exec.Cmd { return self(commandRole, args...) }

// self prepares this program in another role. Two threads each keep a thousand
// of them within the machine's process ids.
func self(r role, args ...string) *exec.Cmd {
	program, err := os.Executable()
	cmd := exec.Command(program, args...)
	if err != nil {
		cmd.Err = err
	}
	cmd.Env = append(os.Environ(), roleVariable+"="+string(r))
	if r != commandRole {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=2")
	}
	return cmd
}
