package node

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/guhl-pictures/roamfs/internal/transport"
)

// maxMountsPerConn allows one process to run many clients over one connection.
const maxMountsPerConn = 1 << 16

// mountTable binds mount IDs to connections. A mount is reached on the connection that it last sent
// on, and only the same certificate identity can take over its ID. Entries end with their connection.
type mountTable struct {
	mutex        sync.RWMutex
	connByMount  map[uint64]*transport.Conn
	mountsByConn map[*transport.Conn][]uint64
}

func newMountTable() *mountTable {
	return &mountTable{connByMount: map[uint64]*transport.Conn{}, mountsByConn: map[*transport.Conn][]uint64{}}
}

func (table *mountTable) getConn(mount uint64) *transport.Conn {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return table.connByMount[mount]
}

func (table *mountTable) getCount() int {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return len(table.connByMount)
}

func (table *mountTable) bindMount(mount uint64, conn *transport.Conn) error {
	if table.getConn(mount) == conn {
		return nil
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if previous := table.connByMount[mount]; previous != nil && previous.GetPeerIdentity() != conn.GetPeerIdentity() {
		return fmt.Errorf("mount ID %x is in use by %v", mount, previous.GetPeerIdentity())
	}
	mounts := table.mountsByConn[conn]
	if len(mounts) >= maxMountsPerConn {
		return fmt.Errorf("the connection has used %d mount IDs", len(mounts))
	}
	if len(mounts) == 0 {
		context.AfterFunc(conn.Context(), func() { table.unbindConn(conn) })
	}
	if !slices.Contains(mounts, mount) {
		table.mountsByConn[conn] = append(mounts, mount)
	}
	table.connByMount[mount] = conn
	return nil
}

func (table *mountTable) unbindConn(conn *transport.Conn) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, mount := range table.mountsByConn[conn] {
		if table.connByMount[mount] == conn {
			delete(table.connByMount, mount)
		}
	}
	delete(table.mountsByConn, conn)
}
