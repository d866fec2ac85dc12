package check

import "time"

// A Lap is what one order cost one device.
type Lap struct {
	// Gate runs from reading the datagram to the closed gate, and Reader from then until the next can be read.
	Gate, Reader time.Duration
	// Processor is the time that the whole process used in the second after that.
	Processor time.Duration
}

func writeLaps(row row, who string, laps []Lap) {
	if len(laps) == 0 {
		return
	}
	var gate, reader, processor []time.Duration
	for _, l := range laps {
		gate, reader, processor = append(gate, l.Gate), append(reader, l.Reader), append(processor, l.Processor)
	}
	row("an order at "+who, "medians of %d: gate closed in %d µs, reader free %d µs later, %.1f ms of processor in the next second",
		len(laps), Median(gate).Microseconds(), Median(reader).Microseconds(), Median(processor).Seconds()*1000)
}
