package audit

import (
	"bytes"
	"cmp"
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/device/api"
)

// DecodeEach decodes a history's records on all processors, and hands each to take with its index.
func DecodeEach(h *chain.HistoryReader, take func(int, chain.Record) error) (err error) {
	const share = 128
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < h.Count; start += share {
		records := make([][]byte, min(share, h.Count-start))
		for i := range records {
			if records[i], err = h.Next(); err != nil {
				return cmp.Or(workers.Wait(), err)
			}
		}
		workers.Go(func() error {
			for i, data := range records {
				r, err := wire.Decode[chain.Record](data)
				if err == nil {
					err = take(start+i, r)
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

// DecodeHistory is chain.DecodeBundle, on all processors if data is a sound history.
func DecodeHistory(data []byte) (chain.Bundle, error) {
	if h, err := chain.ReadHistory(bytes.NewReader(data), len(data)); err == nil {
		past := make([]chain.Record, h.Count)
		clear(past) // or the workers fault its pages in twice, and interrupt each other
		if DecodeEach(h, func(i int, r chain.Record) error { past[i] = r; return nil }) == nil {
			h.Bundle.Past = past
			return h.Bundle.AsFile()
		}
	}
	return chain.DecodeBundle(data)
}

// Notes returns what a device has noted beside the log.
func Notes(ctx context.Context, svc Device) (store.Reader, error) {
	data, err := svc.Export(ctx, api.Notes)
	if err != nil {
		return nil, err
	}
	return account.Import(data)
}
