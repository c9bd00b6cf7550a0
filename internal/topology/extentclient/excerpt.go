package extentclient

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

func newExcerptRead(excerpt *pb.ExtentExcerpt, class pb.Class) *pb.ExtentRead {
	derived := block.DeriveExtent(excerpt)
	read := extentrpc.NewRead(derived, block.GetCoveringRange(0, derived.Length), class)
	read.Excerpt = excerpt
	return read
}

// ReadExcerpt passes the concatenated ranges of excerpt to consume. Only those cross the WAN. data is valid only during that call.
func (client *Client) ReadExcerpt(ctx context.Context, excerpt *pb.ExtentExcerpt, class pb.Class, consume func(data []byte)) error {
	received, err := client.sendRead(ctx, newExcerptRead(excerpt, class))
	if err != nil {
		return err
	}
	consume(received.Data)
	received.ReleaseBuffer()
	return nil
}

// WarmExcerpt is Warm for an excerpt.
func (client *Client) WarmExcerpt(ctx context.Context, excerpt *pb.ExtentExcerpt, class pb.Class) (wanBytes int64, err error) {
	reply, err := client.sendWarm(ctx, newExcerptRead(excerpt, class))
	return reply.GetWanBytes(), err
}
