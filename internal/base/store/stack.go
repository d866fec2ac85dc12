package store

import (
	"errors"
	"fmt"
	"os"
)

// stackInMemory is how much a Stack holds when the disk refuses. That is ample for all of an export but a long history.
const stackInMemory = 64 << 20

// A Stack gives records back newest first. It keeps them in a temporary file in Dir meanwhile, or a few in memory if the disk refuses.
type Stack struct {
	Dir string

	file    *os.File
	records []stacked
	end     int64
	held    int // bytes in memory
}

// A stacked record is in data, or else in the file.
type stacked struct {
	data []byte
	at   int64
	size int
}

// Len returns how many records there are.
func (s *Stack) Len() int { return len(s.records) }

// Push adds a record, which the caller must not change afterwards.
func (s *Stack) Push(record []byte) error {
	r := stacked{at: s.end, size: len(record)}
	switch err := s.write(record); {
	case err == nil:
		s.end += int64(r.size)
	case s.held+r.size <= stackInMemory:
		r.data, s.held = record, s.held+r.size
	default:
		return fmt.Errorf("no room to set part of the file aside: %w", errors.Unwrap(err))
	}
	s.records = append(s.records, r)
	return nil
}

func (s *Stack) write(record []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.Dir, ".import.*"); err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // so that a crash leaves nothing. Windows refuses until Close
	}
	_, err = s.file.WriteAt(record, s.end)
	return err
}

func (s *Stack) take(r stacked) ([]byte, error) {
	if r.data != nil {
		s.held -= r.size
		return r.data, nil
	}
	record := make([]byte, r.size)
	_, err := s.file.ReadAt(record, r.at)
	return record, err
}

// Pop takes the newest record off, and frees its room.
func (s *Stack) Pop() ([]byte, error) {
	r := s.records[len(s.records)-1]
	s.records, s.end = s.records[:len(s.records)-1], r.at
	record, err := s.take(r)
	if err != nil || r.data != nil {
		return record, err
	}
	return record, s.file.Truncate(s.end)
}

// Drain takes every record off, oldest first.
func (s *Stack) Drain(visit func(record []byte) error) error {
	records := s.records
	s.records, s.end = nil, 0
	for _, r := range records {
		record, err := s.take(r)
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close deletes the file.
func (s *Stack) Close() {
	if s.file != nil {
		_ = s.file.Close() // nothing in it is wanted
		_ = os.Remove(s.file.Name())
	}
}
