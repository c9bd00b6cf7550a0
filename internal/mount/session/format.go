package session

import (
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// IsFormatActive reports whether the mount may write version. A node can send it before this becomes true.
func (connection *Connection) IsFormatActive(version format.Version) bool {
	return connection.watcher.IsFormatActive(version)
}

// GetRequiredFormat returns the format that a program must know to use the cluster.
func (connection *Connection) GetRequiredFormat() format.Version {
	return format.Decode(connection.watcher.GetMap().Formats.GetRequired())
}

// encodeWithFormat leaves message unchanged, since other goroutines may read it. Concatenated encodings are merged by the receiver.
func (connection *Connection) encodeWithFormat(message *pb.Message) []byte {
	payload := encodeMessage(message)
	if active := connection.watcher.GetActiveFormat(); active > format.Baseline {
		return append(payload, encodeMessage(&pb.Message{Format: active.Encode()})...)
	}
	return payload
}
