package lab

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"qmesh/internal/base/store"
	"qmesh/internal/proof/lab/disk"
	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// diskSize is the size of a device's own disk, of which only what is used takes space.
const diskSize = 512 << 20

// mount gives the node its own disk if it needs one. Where the machine can't,
// the faults that need it are not run.
func (n *node) mount() error {
	err := os.MkdirAll(n.home(), 0o700)
	if err == nil && n.OwnDisk {
		if n.disk, err = disk.Mount(n.home()+".img", n.home(), diskSize); errors.Is(err, disk.ErrUnavailable) {
			return nil
		}
	}
	return err
}

func (n *node) database() string { return filepath.Join(n.state(), store.DatabaseFile) }
func (n *node) backup() string   { return n.home() + ".backup" }

func (n *node) harmDisk(s scenario.Step) error {
	switch {
	case n.lab.replaying:
		n.wanted = n.wanted && (s.Do == scenario.SaveDisk || s.Do == scenario.FillDisk || s.Do == scenario.FreeDisk)
		return nil
	case s.Do == scenario.SaveDisk:
		return n.snapshot(n.backup())
	case s.Do == scenario.OldDisk || s.Do == scenario.EmptyDisk || s.Do == scenario.TornDisk:
		n.fault(s, record.Down)
		n.kill()
		if s.Do == scenario.TornDisk {
			n.fault(s, record.DiskTorn)
		} else {
			n.fault(s, record.DiskLost)
		}
		return n.loseDisk(s.Do)
	case !n.OwnDisk:
		return fmt.Errorf("%s needs a device with own_disk", s.Do)
	case n.disk == nil:
		return fmt.Errorf("%w: %w", ErrNotRun, disk.ErrUnavailable)
	case s.Do == scenario.FillDisk:
		n.fault(s, record.DiskFull)
		return n.disk.Fill()
	case s.Do == scenario.FreeDisk:
		n.fault(s, record.DiskFreed)
		return n.disk.Free()
	default:
		return n.powerLoss(s)
	}
}

// powerLoss stops the process first, so that it never sees its disk fail.
func (n *node) powerLoss(s scenario.Step) error {
	n.fault(s, record.Down)
	n.flush(true)
	if err := n.standStill(); err != nil {
		return err
	}
	n.reboot()
	return n.disk.PowerLoss(n.kill)
}

// standStill pauses a running daemon, and returns once it stands still.
func (n *node) standStill() error {
	err := n.pause()
	if err == nil && n.process != nil {
		proc.AwaitStopped(n.process.cmd.Process.Pid)
	}
	return err
}

// snapshot copies the database while the daemon stands still.
func (n *node) snapshot(to string) error {
	paused := n.wake != nil
	err := n.standStill()
	if err == nil {
		err = copyFile(to, n.database())
	}
	if !paused {
		err = errors.Join(err, n.resume())
	}
	return err
}

func (n *node) loseDisk(how scenario.Verb) error {
	switch how {
	case scenario.TornDisk:
		return os.Truncate(n.database(), 9000) // two whole pages, and part of a third
	case scenario.OldDisk:
		// The database holds the bars of its own time, and this file would bring back the later ones.
		if err := os.RemoveAll(filepath.Join(n.state(), store.BarsFile)); err != nil {
			return err
		}
		if err := copyFile(n.database(), n.backup()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if !n.Joining {
			return copyFile(n.database(), n.lab.template(n.Device))
		}
	}
	files, err := os.ReadDir(n.state())
	for _, file := range files {
		if file.Name() != store.IdentityFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(n.state(), file.Name())))
		}
	}
	return err
}

// copyFile leaves the copy durable, as the original was.
func copyFile(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close(), store.SyncDir(filepath.Dir(to)))
}
