// Package lab runs real daemons as separate processes, makes things go wrong
// for them, and records what happens for the checker.
//
// Daemons, commands and the floor's processes are all the running program,
// started again. So a program or test that uses the lab calls Main first.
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
