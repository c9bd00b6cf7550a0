package control

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// GetCacheCounts returns the hits and misses of a mount's caches. They omit what the kernel answers by itself.
const GetCacheCounts Method[struct{}, volume.CacheCounts] = "get_cache_counts"

// RegisterCacheCounts adds GetCacheCounts to server.
func RegisterCacheCounts(server *Server, mounted *volume.Volume) {
	Register(server, GetCacheCounts, func(context.Context, *Call, struct{}) (volume.CacheCounts, error) {
		return mounted.GetCacheCounts(), nil
	})
}
