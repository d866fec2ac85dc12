//go:build !unix

package cli

import (
	"context"
	"errors"

	"qmesh/internal/people/desk"
)

func becomeOwner(string) error { return nil }

func (*app) deskFront(*desk.Site, func(error)) desk.StartFront { return nil }

func serveDeskFront(context.Context, *desk.Site) error { return errors.ErrUnsupported }

func (*app) checkApart(string) error {
	return errors.New("on this system the desk could read the agent's key, so keep your key in the browser")
}
