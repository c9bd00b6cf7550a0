// Package session runs a holder.Session on goroutines and TLS connections.
//
// A Connection holds the sockets to one site. A Session is one mount ID with its own leases. Any
// number of sessions can share a Connection, and each costs one goroutine.
package session
