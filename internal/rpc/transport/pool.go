package transport

import "sync"

// Lane selects one of several connections to the same node, so that small frames do not wait
// behind large ones. Any value is valid; values above LaneBulk give further connections.
type Lane uint8

// The lanes that all services share.
const (
	LaneControl Lane = iota
	LaneBulk
)

// Pool holds one Peer per node and lane, created on first use. It is safe for concurrent use.
type Pool struct {
	endpoint  *Endpoint
	onConnect func(*Conn, Lane)

	mutex sync.RWMutex
	peers map[poolKey]*Peer
}

type poolKey struct {
	node uint32
	lane Lane
}

// NewPool returns an empty Pool. onConnect may be nil; see PeerConfig.OnConnect.
func (endpoint *Endpoint) NewPool(onConnect func(*Conn, Lane)) *Pool {
	return &Pool{endpoint: endpoint, onConnect: onConnect, peers: map[poolKey]*Peer{}}
}

// GetPeer returns the Peer of node and lane. It replaces one that has another address.
func (pool *Pool) GetPeer(node uint32, address string, lane Lane) *Peer {
	key := poolKey{node, lane}
	pool.mutex.RLock()
	peer := pool.peers[key]
	pool.mutex.RUnlock()
	if peer != nil && peer.config.Address == address {
		return peer
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if peer = pool.peers[key]; peer != nil {
		if peer.config.Address == address {
			return peer
		}
		peer.Close()
	}
	config := PeerConfig{Address: address, Node: node}
	if pool.onConnect != nil {
		config.OnConnect = func(conn *Conn) { pool.onConnect(conn, lane) }
	}
	peer = pool.endpoint.NewPeer(config)
	pool.peers[key] = peer
	return peer
}

// RetainNodes closes and forgets the peers of every node for which isRetained returns false.
func (pool *Pool) RetainNodes(isRetained func(node uint32) bool) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for key, peer := range pool.peers {
		if !isRetained(key.node) {
			peer.Close()
			delete(pool.peers, key)
		}
	}
}

// Close closes all peers. Closing the Endpoint does so too.
func (pool *Pool) Close() { pool.RetainNodes(func(uint32) bool { return false }) }
