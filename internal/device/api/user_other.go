//go:build !linux && !windows

package api

import (
	"context"
	"errors"
	"io/fs"
	"net"
)

// ListenForUsers needs Linux's abstract sockets, or Windows' pipes.
func ListenForUsers(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

func dialAsUser(context.Context, string) (net.Conn, error) { return nil, fs.ErrPermission }

func peerOf(net.Conn) User { return unknownUser }
