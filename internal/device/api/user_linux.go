package api

import (
	"context"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// userSocket names an abstract socket, which needs no directory that others can enter.
func userSocket(dir string) (name string, owner uint32, err error) {
	var info unix.Stat_t
	err = unix.Stat(dir, &info)
	return fmt.Sprintf("@qmesh/%x/%x", info.Dev, info.Ino), info.Uid, err
}

// ListenForUsers opens the socket that any user of this machine can reach.
func ListenForUsers(dir string) (net.Listener, error) {
	name, _, err := userSocket(dir)
	if err != nil {
		return nil, err
	}
	return net.Listen("unix", name)
}

// dialAsUser believes only the directory's owner and root, since anyone can take the socket's name.
func dialAsUser(ctx context.Context, dir string) (net.Conn, error) {
	name, owner, err := userSocket(dir)
	if err != nil {
		return nil, err
	}
	c, err := new(net.Dialer).DialContext(ctx, "unix", name)
	if err != nil {
		return nil, errNoReception
	}
	if peer := peerOf(c); peer != User(owner) && peer != 0 {
		return nil, errors.Join(errNoReception, c.Close())
	}
	return c, nil
}

// peerOf returns the user at the other end of a Unix socket.
func peerOf(c net.Conn) User {
	user := unknownUser
	if socket, ok := c.(*net.UnixConn); !ok {
		return user
	} else if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // a failure leaves the user unknown
			if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				user = User(peer.Uid)
			}
		})
	}
	return user
}
