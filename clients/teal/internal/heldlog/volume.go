package heldlog

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// A volume file is a sealed volumeHeader followed by frames and markers. A frame is a size, a
// checksum and records; each fsync covers one new frame. The marker, a random value from the
// header, is written after each fsync. So an unreadable frame with a marker somewhere after it was
// acknowledged and is damaged, and one without is a torn write (NODE-STORE-3).
const (
	formatVersion = 2
	// firstFormatVersion has the same layout, but its directory has no inventory.
	firstFormatVersion = 1
	headerSize         = 8 + 16 + 4
	frameHeaderSize    = 8
)

type volumeHeader struct {
	Version uint64
	Marker  [16]byte
}

// encodeVolume returns a whole file with records, and its marker.
func encodeVolume(records []byte) (data, marker []byte) {
	header := volumeHeader{Version: formatVersion}
	rand.Read(header.Marker[:])
	data = durable.Seal(&header)
	if len(records) > 0 {
		data = append(data, encodeFrame(records)...)
	}
	return append(data, header.Marker[:]...), header.Marker[:]
}

func encodeFrame(records []byte) []byte {
	frame := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderSize+len(records)), uint32(len(records)))
	return append(binary.LittleEndian.AppendUint32(frame, durable.ComputeChecksum(records)), records...)
}

func parseHeader(data []byte) (*volumeHeader, error) {
	return durable.Unseal[volumeHeader](data[:min(len(data), headerSize)])
}

func readHeader(path string) (*volumeHeader, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseHeader(data)
}

// parseVolume visits each record. Only if allowsTornTail may the data end in anything but a marker.
func parseVolume(data []byte, allowsTornTail bool, visit func(*Record)) error {
	header, err := parseHeader(data)
	if err != nil {
		return err
	}
	if header.Version != firstFormatVersion && header.Version != formatVersion {
		return fmt.Errorf("format_version=%d, expected %d or %d", header.Version, firstFormatVersion, formatVersion)
	}
	rest, marker := data[headerSize:], header.Marker[:]
	for {
		rest = bytes.TrimPrefix(rest, marker)
		if len(rest) < frameHeaderSize {
			break
		}
		size := int(binary.LittleEndian.Uint32(rest))
		if size == 0 || size%RecordSize != 0 || size > len(rest)-frameHeaderSize ||
			durable.ComputeChecksum(rest[frameHeaderSize:][:size]) != binary.LittleEndian.Uint32(rest[4:]) {
			break
		}
		for offset := 0; offset < size; offset += RecordSize {
			visit((*Record)(rest[frameHeaderSize+offset:]))
		}
		rest = rest[frameHeaderSize+size:]
	}
	if bytes.Contains(rest, marker) || !allowsTornTail && (len(rest) > 0 || !bytes.HasSuffix(data[headerSize:], marker)) {
		return fmt.Errorf("%w: acknowledged transfers at offset=%d are unreadable", durable.ErrDamaged, len(data)-len(rest))
	}
	return nil
}

// filter is a Bloom filter of the sender nonces in one volume: 16 bits a record and 4 probes give
// 0.24% false positives. A nil filter matches everything.
type filter [filterBytes / 8]uint64

const filterBytes = 2 * volumeBytes / RecordSize / 8 * 8

func getProbes(senderNonce types.SenderNonce) (probes [4]uint64) {
	hash := senderNonce.Sender*0x9e3779b97f4a7c15 ^ senderNonce.Nonce
	for index := range probes {
		hash = (hash ^ hash>>31) * 0xbf58476d1ce4e5b9
		hash += 0x94d049bb133111eb
		probes[index] = hash >> 32 % (8 * filterBytes)
	}
	return probes
}

func (f *filter) addSenderNonce(senderNonce types.SenderNonce) {
	if f != nil {
		for _, probe := range getProbes(senderNonce) {
			f[probe/64] |= 1 << (probe % 64)
		}
	}
}

func (f *filter) mayContain(senderNonce types.SenderNonce) bool {
	for _, probe := range getProbes(senderNonce) {
		if f != nil && f[probe/64]>>(probe%64)&1 == 0 {
			return false
		}
	}
	return true
}
