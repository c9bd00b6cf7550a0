package transport

// Service selects the handler of a frame. The values are part of the wire format.
type Service uint8

// The services of a cluster.
const (
	ServiceShard    Service = 1 // pb.Message
	ServiceRaft     Service = 2
	ServiceSnapshot Service = 3
	ServiceExtent   Service = 4
	ServiceGateway  Service = 5
	ServiceAdmin    Service = 6
	ServiceSiteMap  Service = 7 // pb.SiteUpdate
	ServiceLastHop  Service = 8 // pb.Message that its receiver must not forward
	ServiceClient   Service = 9 // pb.ClientQuery, from a node to a mount
)
