package cli

import (
	"cmp"
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/api"
	"qmesh/internal/chain"
	"qmesh/internal/daemon"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// decodeEach decodes records on all processors, and hands each to take with its index.
func decodeEach(records [][]byte, take func(int, chain.Record) error) error {
	const share = 128
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < len(records); start += share {
		workers.Go(func() error {
			for i := start; i < min(start+share, len(records)); i++ {
				r, err := wire.Decode[chain.Record](records[i])
				if err == nil {
					err = take(i, r)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

// decodeHistory is chain.DecodeBundle on all processors.
func decodeHistory(data []byte) (chain.Bundle, error) {
	b, past, err := chain.SplitBundle(data)
	if err != nil {
		return chain.Bundle{}, err
	}
	b.Past = make([]chain.Record, len(past))
	return b, decodeEach(past, func(i int, r chain.Record) error {
		b.Past[i] = r
		return nil
	})
}

// wholeLog returns what svc.Log would, but does the work here. A daemon keeps
// its heap so small that it would spend most of the time collecting garbage.
func wholeLog(ctx context.Context, svc api.Service) ([]api.Entry, error) {
	data, err := svc.Export(ctx, api.History)
	if err != nil {
		return nil, err
	}
	b, past, err := chain.SplitBundle(data)
	if err != nil {
		return nil, err
	}
	c := b.Checkpoint
	assembly := roster.Assemble(c.Manifest, nil)
	if _, err := assembly.Add(c.Parts...); err != nil {
		return nil, err
	}
	members, err := assembly.Roster()
	if err != nil {
		return nil, err
	}
	judges := map[chain.Ref]*chain.Mandate{}
	for _, s := range c.Steps {
		judges[chain.Ref{Position: s.Header.Position, Hash: s.Header.Hash()}] = &s.Mandate
	}
	entries := make([]api.Entry, len(past)+1)
	describe := func(i int, r chain.Record) (err error) {
		entries[i], err = daemon.Describe(r, judges[r.Entry.Header.Admins], members)
		return err
	}
	return entries, cmp.Or(decodeEach(past, describe), describe(len(past), *c.Head))
}
