// Package pb holds the disk and wire messages. proto/generate.sh generates it from proto/.
//
// A message that is stored in a cache or passed to another goroutine is immutable: clone it
// before changing it.
package pb
