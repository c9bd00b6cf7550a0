// Package extentclient reads and writes extents through the nodes of one site. Mounts and nodes both use it.
//
// It sends a put to all replicas and waits for a quorum. It sends a read to one replica, and to the next
// if that one fails or is slow. Package extent states the invariants, and tests the client against real services.
package extentclient
