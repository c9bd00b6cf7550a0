// Package extentrpc is what the extent client and the extent service share: the encoding and validation
// of their messages, their errors, and the quorum rules of a replica set.
package extentrpc
