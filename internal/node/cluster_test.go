package node_test

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/fsck"
	"github.com/guhl-pictures/roamfs/internal/testcluster"
)

func TestSmoke(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{SiteCount: 2})
	t.Log(fsck.Run(t.Context(), c.Admin, fsck.Options{}))
}
