package protector

import "sync"

// maxVolumesPerConnection bounds the routes of closed volumes, which each node keeps until their connection ends.
const maxVolumesPerConnection = 1024

// connectionPool shares one connection among the volumes, and replaces it after maxVolumesPerConnection of them.
type connectionPool[Connection interface{ Close() }] struct {
	connect func() (Connection, error)

	mutex   sync.Mutex
	current *sharedConnection[Connection]
}

type sharedConnection[Connection any] struct {
	connection          Connection
	useCount, openCount int
}

// acquireConnection returns the connection for one volume. A replaced one closes with its last release.
func (pool *connectionPool[Connection]) acquireConnection() (connection Connection, release func(), err error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.current == nil {
		if connection, err = pool.connect(); err != nil {
			return connection, nil, err
		}
		pool.current = &sharedConnection[Connection]{connection: connection}
	}
	shared := pool.current
	if shared.useCount, shared.openCount = shared.useCount+1, shared.openCount+1; shared.useCount == maxVolumesPerConnection {
		pool.current = nil
	}
	return shared.connection, func() {
		pool.mutex.Lock()
		shared.openCount--
		isUnused := shared.openCount == 0 && shared != pool.current
		pool.mutex.Unlock()
		if isUnused {
			shared.connection.Close()
		}
	}, nil
}

// Close follows the last release.
func (pool *connectionPool[Connection]) Close() {
	if pool.current != nil {
		pool.current.connection.Close()
	}
}
