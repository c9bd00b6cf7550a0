package kernelcache

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

func TestPageThatALookupWillDiscardIsNotFilledForStores(t *testing.T) {
	pageSize := uint64(os.Getpagesize())
	for _, mayStore := range []bool{false, true} {
		file := openLeasedFile(3 * pageSize)
		grant, attributes := file.cache.BeginGrant(), file.buildAttributes()
		grant.Open(&attributes, HandleKind{MayStore: mayStore})
		file.cache.updateNode(file.id, func(node *node) { node.pages.size.lookups = []*sizeLookup{{size: pageSize}} })
		_, err := file.cache.FillPages(t.Context(), file.id, 0, func(_ context.Context, buffer []byte, _ uint64) (int, volume.Attributes, error) {
			return len(buffer), attributes, nil
		}, func() {}, nil, make([]byte, pageSize), pageSize)
		if errors.Is(err, syscall.EINTR) != mayStore || err != nil && !mayStore {
			t.Errorf("with MayStore %t the READ returned %v, expected EINTR only with it", mayStore, err)
		}
	}
}

func TestOlderAttributesDoNotUndoAnExtension(t *testing.T) {
	file := openLeasedFile(100)
	grant, attributes := file.cache.BeginGrant(), file.buildAttributes()
	file.cache.BeginExtension(file.id, 200, new(LockedCall)).FinishExtension(200)
	grant.AddAttributes(file.id, &attributes)
	file.cache.updateNode(file.id, func(node *node) {
		if announced := node.pages.kernel.GetAnnouncedSize(); announced != 200 {
			t.Errorf("the recorded size is %d, expected the kernel's 200", announced)
		}
	})
}
