package mount

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/volume"
)

func (backend *memoryBackend) LookUpForWalk(ctx context.Context, directory uint64, name string) (volume.Entry, error) {
	return backend.Lookup(ctx, directory, name)
}

func (backend *memoryBackend) GetPermissions(ctx context.Context, id uint64) (volume.Attributes, error) {
	return backend.GetAttributes(ctx, id)
}
