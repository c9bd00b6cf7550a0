package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

// A frame holds one batch. It starts on a block boundary and is padded to the next one, so a write
// never touches a block of an earlier frame. Integers are little-endian.
//
//	frame:  header, node record, replica records
//	header: checksum of the rest of the header (8), version (4), body length (4), generation (8),
//	        checksum of the record checksums (8)
//	record: checksum of the payload (8), payload length (4), protobuf payload
//
// Checksums are XXH3, seeded with the salt of the segment. So neither a frame from an earlier use of
// the file nor entry data that imitates a frame is ever valid.
const (
	blockSize        = 4096
	frameHeaderSize  = 32
	recordHeaderSize = 12
	formatVersion    = 1
)

var errChecksum = errors.New("checksum mismatch")

type frameHeader struct {
	version, bodyLength      uint32
	generation, bodyChecksum uint64
}

func getFrameSize(bodyLength int64) int64 {
	return (frameHeaderSize + bodyLength + blockSize - 1) / blockSize * blockSize
}

type payload interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// encodeFrame returns the frame of batch, which reuses buffer, and the positions of the records if
// the frame is written at offset.
func encodeFrame(buffer []byte, batch core.Batch, target *segment, offset int64) ([]byte, core.Placement) {
	payloads := append(make([]payload, 0, 1+len(batch.Records)), batch.Node)
	bodyLength := recordHeaderSize + batch.Node.SizeVT()
	for _, record := range batch.Records {
		payloads = append(payloads, record)
		bodyLength += recordHeaderSize + record.SizeVT()
	}
	frameSize := int(getFrameSize(int64(bodyLength)))
	frame := slices.Grow(buffer[:0], frameSize)[:frameSize]

	placement := core.Placement{Segment: target.number, Records: make([]core.Location, 0, len(batch.Records))}
	position, bodyChecksum := frameHeaderSize, target.salt
	for index, next := range payloads {
		record := frame[position : position+recordHeaderSize+next.SizeVT()]
		encodeRecord(record, next, target.salt)
		bodyChecksum = xxh3.HashSeed(record[:recordHeaderSize], bodyChecksum)
		if index > 0 {
			placement.Records = append(placement.Records, buildLocation(target, offset+int64(position), record))
		}
		position += len(record)
	}
	clear(frame[position:])
	encodeFrameHeader(frame, frameHeader{formatVersion, uint32(bodyLength), batch.Node.Generation, bodyChecksum}, target.salt)
	return frame, placement
}

func buildLocation(source *segment, offset int64, record []byte) core.Location {
	return core.Location{Segment: source.number, Offset: uint32(offset), Length: uint32(len(record))}
}

func encodeRecord(record []byte, source payload, salt uint64) {
	encoded := record[recordHeaderSize:]
	if _, err := source.MarshalToSizedBufferVT(encoded); err != nil {
		panic(fmt.Errorf("encode log record: %w", err))
	}
	binary.LittleEndian.PutUint64(record, xxh3.HashSeed(encoded, salt))
	binary.LittleEndian.PutUint32(record[8:], uint32(len(encoded)))
}

func encodeFrameHeader(frame []byte, header frameHeader, salt uint64) {
	binary.LittleEndian.PutUint32(frame[8:], header.version)
	binary.LittleEndian.PutUint32(frame[12:], header.bodyLength)
	binary.LittleEndian.PutUint64(frame[16:], header.generation)
	binary.LittleEndian.PutUint64(frame[24:], header.bodyChecksum)
	binary.LittleEndian.PutUint64(frame, xxh3.HashSeed(frame[8:frameHeaderSize], salt))
}

func decodeFrameHeader(data []byte, salt uint64) (header frameHeader, isValid bool) {
	if len(data) < frameHeaderSize || binary.LittleEndian.Uint64(data) != xxh3.HashSeed(data[8:frameHeaderSize], salt) {
		return frameHeader{}, false
	}
	return frameHeader{
		version: binary.LittleEndian.Uint32(data[8:]), bodyLength: binary.LittleEndian.Uint32(data[12:]),
		generation: binary.LittleEndian.Uint64(data[16:]), bodyChecksum: binary.LittleEndian.Uint64(data[24:]),
	}, true
}

// cutRecord returns the verified record, with its header, at the start of data.
func cutRecord(data []byte, salt uint64) ([]byte, error) {
	if len(data) < recordHeaderSize || int64(binary.LittleEndian.Uint32(data[8:])) > int64(len(data)-recordHeaderSize) {
		return nil, errChecksum
	}
	record := data[:recordHeaderSize+binary.LittleEndian.Uint32(data[8:])]
	if binary.LittleEndian.Uint64(record) != xxh3.HashSeed(record[recordHeaderSize:], salt) {
		return nil, errChecksum
	}
	return record, nil
}

// decodeReplicaRecord decodes a verified record. The entries' data aliases record.
func decodeReplicaRecord(record []byte) (*pb.RaftLogRecord, error) {
	decoded := &pb.RaftLogRecord{}
	return decoded, decoded.UnmarshalVTUnsafe(record[recordHeaderSize:])
}

// decodeFrame decodes the frame at offset of the segment's data. It returns errChecksum if the frame
// is incomplete.
func decodeFrame(data []byte, header frameHeader, source *segment, offset int64) (core.Batch, core.Placement, error) {
	batch, placement := core.Batch{}, core.Placement{Segment: source.number}
	position, bodyChecksum := offset+frameHeaderSize, source.salt
	end := position + int64(header.bodyLength)
	if end > int64(len(data)) {
		return batch, placement, errChecksum
	}
	for position < end {
		record, err := cutRecord(data[position:end], source.salt)
		if err == nil && batch.Node == nil {
			batch.Node = &pb.RaftNodeRecord{}
			err = batch.Node.UnmarshalVT(record[recordHeaderSize:])
		} else if err == nil {
			var decoded *pb.RaftLogRecord
			decoded, err = decodeReplicaRecord(record)
			batch.Records = append(batch.Records, decoded)
			placement.Records = append(placement.Records, buildLocation(source, position, record))
		}
		if err != nil {
			return batch, placement, err
		}
		bodyChecksum = xxh3.HashSeed(record[:recordHeaderSize], bodyChecksum)
		position += int64(len(record))
	}
	if batch.Node == nil || bodyChecksum != header.bodyChecksum {
		return batch, placement, errChecksum
	}
	return batch, placement, nil
}
