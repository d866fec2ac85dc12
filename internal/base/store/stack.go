package store

import (
	"errors"
	"fmt"
	"os"
)

// A Stack gives records back newest first, and keeps them in a temporary file in Dir meanwhile.
type Stack struct {
	Dir string

	file  *os.File
	sizes []int
	end   int64
}

// Len returns how many records there are.
func (s *Stack) Len() int { return len(s.sizes) }

// Push adds a record.
func (s *Stack) Push(record []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.Dir, ".import.*"); err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // so that a crash leaves nothing. Windows refuses until Close
	}
	if _, err := s.file.WriteAt(record, s.end); err != nil {
		return fmt.Errorf("no room to set part of the file aside: %w", errors.Unwrap(err))
	}
	s.sizes, s.end = append(s.sizes, len(record)), s.end+int64(len(record))
	return nil
}

// Pop takes the newest record off, and frees its room.
func (s *Stack) Pop() ([]byte, error) {
	last := len(s.sizes) - 1
	record := make([]byte, s.sizes[last])
	s.sizes, s.end = s.sizes[:last], s.end-int64(len(record))
	if _, err := s.file.ReadAt(record, s.end); err != nil {
		return nil, err
	}
	return record, s.file.Truncate(s.end)
}

// Drain takes every record off, oldest first.
func (s *Stack) Drain(visit func(record []byte) error) error {
	sizes, at := s.sizes, int64(0)
	s.sizes, s.end = nil, 0
	for _, size := range sizes {
		record := make([]byte, size)
		if _, err := s.file.ReadAt(record, at); err != nil {
			return err
		}
		if err := visit(record); err != nil {
			return err
		}
		at += int64(size)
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
