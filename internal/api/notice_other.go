//go:build !linux

package api

import (
	"context"
	"errors"
	"net"
)

// ListenForNotices needs Linux's abstract sockets.
func ListenForNotices(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

func dialNotices(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported }
