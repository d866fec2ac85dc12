package api

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"

	"golang.org/x/sys/unix"
)

// noticeSocket names an abstract socket, which needs no directory that others can enter.
func noticeSocket(dir string) (name string, owner uint32, err error) {
	var info unix.Stat_t
	err = unix.Stat(dir, &info)
	return fmt.Sprintf("@qmesh/%x/%x", info.Dev, info.Ino), info.Uid, err
}

// ListenForNotices opens the socket that any user of this machine can reach.
func ListenForNotices(dir string) (net.Listener, error) {
	name, _, err := noticeSocket(dir)
	if err != nil {
		return nil, err
	}
	return net.Listen("unix", name)
}

// dialNotices believes only the directory's owner and root, since anyone can take the socket's name.
func dialNotices(ctx context.Context, dir string) (net.Conn, error) {
	name, owner, err := noticeSocket(dir)
	if err != nil {
		return nil, err
	}
	c, err := new(net.Dialer).DialContext(ctx, "unix", name)
	if err != nil {
		return nil, err
	}
	var peer *unix.Ucred
	if raw, err := c.(*net.UnixConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // a failure leaves peer nil
			if found, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				peer = found
			}
		})
	}
	if peer == nil || peer.Uid != owner && peer.Uid != 0 {
		return nil, errors.Join(fs.ErrPermission, c.Close())
	}
	return c, nil
}
