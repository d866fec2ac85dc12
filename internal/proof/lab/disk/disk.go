// Package disk gives a device a file system of its own, which can lose power
// and fill up. It is ext4 on a loop device, so what survives a power cut is
// decided by the kernel and not by a model. That takes Linux and root.
package disk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// ErrUnavailable says that this machine cannot make a disk.
var ErrUnavailable = errors.New("a disk that can lose power or fill up takes Linux, root, loop devices and mkfs.ext4")

// A Disk is a mounted image.
type Disk struct{ image, dir string }

// Mount mounts the image at dir. If there is no image it makes one of the
// given size, which takes only the space that is used.
func Mount(image, dir string, size int64) (*Disk, error) {
	if os.Geteuid() != 0 {
		return nil, ErrUnavailable
	}
	d := &Disk{image, dir}
	err := os.MkdirAll(dir, 0o700)
	if _, missing := os.Stat(image); err == nil && missing != nil {
		err = run("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image, fmt.Sprint(size>>10, "k"))
	}
	if err == nil {
		err = d.mount()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return d, nil
}

// mount turns off the periodic commit and the flush on rename, with which ext4
// rescues programs that forget to sync.
func (d *Disk) mount() error {
	return run("mount", "-o", "loop,commit=3600,noauto_da_alloc", d.image, d.dir)
}

// Unmount releases the mount and its loop device.
// A child that another goroutine has forked may hold the disk open until it executes.
func (d *Disk) Unmount() error {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if err := run("umount", d.dir); err == nil {
			// A mount namespace made meanwhile has a copy of the mount, which would keep
			// the file system alive. Removing the mount point detaches every copy.
			return errors.Join(os.Remove(d.dir), os.Mkdir(d.dir, 0o700))
		} else if time.Now().After(deadline) {
			return err
		}
	}
}

// PowerLoss drops every write that has not been synced. It calls halt, which
// must end all that uses the disk, once no more writes can get through.
func (d *Disk) PowerLoss(halt func()) error {
	err := shutDown(d.dir)
	halt()
	if err != nil {
		return fmt.Errorf("cutting the power of %s: %w", d.dir, err)
	}
	// Until the kernel has let go of the dead file system, mounting its image brings that one back.
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if err := d.Unmount(); err != nil {
			return err
		}
		if err := d.mount(); err != nil || !d.dead() {
			return err
		}
	}
	return fmt.Errorf("restoring the power of %s: %w", d.dir, syscall.EIO)
}

func (d *Disk) dead() bool {
	probe := filepath.Join(d.dir, "probe")
	defer os.Remove(probe)
	return errors.Is(os.WriteFile(probe, nil, 0o600), syscall.EIO)
}

// Sync makes all that is on the disk durable.
func (d *Disk) Sync() error { return run("sync", "--file-system", d.dir) }

func (d *Disk) ballast() string { return filepath.Join(d.dir, "ballast") }

// Fill takes all the free space.
func (d *Disk) Fill() error {
	file, err := os.OpenFile(d.ballast(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for size := int64(1 << 30); size >= 4096; {
		if err := grow(file, size); errors.Is(err, syscall.ENOSPC) {
			size /= 2
		} else if err != nil {
			return fmt.Errorf("filling %s: %w", d.dir, err)
		}
	}
	return nil
}

// Free undoes Fill.
func (d *Disk) Free() error { return errors.Join(os.Remove(d.ballast()), d.Sync()) }

func run(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}
