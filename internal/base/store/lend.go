//go:build !js

package store

import "go.etcd.io/bbolt"

// Lend implements Lender. Steps share a transaction for as long as no commit waits.
func (db *DB) Lend(step func(Getter) (more bool, err error)) (err error) {
	for more := true; more && err == nil; {
		err = db.view(func(b *bbolt.Bucket) (err error) {
			for get := db.getter(b.Cursor()); ; {
				if more, err = step(get); !more || err != nil || db.awaited() {
					return err
				}
			}
		})
	}
	return err
}

// awaited reports whether a commit waits for the reads under way, and so holds up later ones.
func (db *DB) awaited() bool {
	free := db.readers.TryRLock()
	if free {
		db.readers.RUnlock()
	}
	return !free
}

// getter reads in a view. A batch that the view lacks stays queued meanwhile,
// because its commit first waits in dropSnapshot.
func (db *DB) getter(c *bbolt.Cursor) Getter {
	return func(key string) ([]byte, error) {
		if value, ok := db.queued(key); ok {
			return value, nil
		}
		found, stored := c.Next() // keys mostly come in order
		if string(found) != key {
			found, stored = c.Seek([]byte(key))
		}
		if string(found) != key {
			return nil, nil
		}
		return unpack(found, stored)
	}
}
