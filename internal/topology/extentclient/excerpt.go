package extentclient

import (
	"context"
	"fmt"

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
	read := newExcerptRead(excerpt, class)
	received, err := client.callCacheNode(ctx, &pb.ExtentRequest{Kind: &pb.ExtentRequest_Read{Read: read}}, read, 0)
	if err != nil {
		return fmt.Errorf("read an excerpt of extent %v of site %d: %w", block.GetID(excerpt.Source), excerpt.Source.Site, err)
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
