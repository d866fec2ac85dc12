package api

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"qmesh/internal/base/store"
)

const socketFile = "api.sock"

// AtSocket calls f with a name for the socket at a path. The name of a socket holds
// about 100 bytes, so on Linux it goes through the open directory.
func AtSocket(path string, f func(name string) error) error {
	if runtime.GOOS != "linux" {
		return f(path)
	}
	d, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(f(fmt.Sprintf("/proc/self/fd/%d/%s", d.Fd(), filepath.Base(path))), d.Close())
}

// listenSocket opens the socket of a state directory, and closes the directory to
// other users. The caller holds the directory's database, so a socket that is
// already there is a dead daemon's.
func listenSocket(dir string) (net.Listener, error) {
	var l *net.UnixListener
	err := errors.Join(store.Seclude(dir), os.RemoveAll(filepath.Join(dir, socketFile)))
	if err == nil {
		err = AtSocket(filepath.Join(dir, socketFile), func(name string) (err error) {
			if l, err = net.ListenUnix("unix", &net.UnixAddr{Name: name, Net: "unix"}); err != nil {
				return err
			}
			l.SetUnlinkOnClose(false) // name will not outlast this call
			return os.Chmod(name, 0o600)
		})
	}
	if err != nil {
		return nil, fmt.Errorf("opening the local socket in %s: %w", dir, err)
	}
	return l, nil
}

func dialSocket(ctx context.Context, dir string) (net.Conn, error) {
	conn, err := dialIn(ctx, dir)
	if spare, none := SpareDir(dir); none == nil && errors.Is(err, ErrNotRunning) {
		if conn, err := dialIn(ctx, spare); err == nil || errors.Is(err, ErrSilent) {
			return conn, err
		}
	}
	return conn, err
}

func dialIn(ctx context.Context, dir string) (conn net.Conn, err error) {
	err = AtSocket(filepath.Join(dir, socketFile), func(name string) (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", name)
		return err
	})
	switch {
	case errors.Is(err, fs.ErrPermission):
		return nil, fmt.Errorf("%s belongs to another user; run this as its owner, or with %s: %w", dir, Elevation, fs.ErrPermission)
	case errors.Is(err, syscall.EAGAIN): // earlier callers fill its queue
		return nil, ErrSilent
	case err != nil && ctx.Err() == nil:
		return nil, ErrNotRunning
	}
	return conn, err
}
