//go:build !linux && !windows

package api

import (
	"context"
	"errors"
	"io/fs"
	"net"
)

// ListenForGuests needs Linux's abstract sockets, or Windows' pipes.
func ListenForGuests(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

func dialAsGuest(context.Context, string) (net.Conn, error) { return nil, fs.ErrPermission }

func peerOf(net.Conn) User { return unknownUser }
