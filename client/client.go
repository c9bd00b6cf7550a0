package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// Config names a cluster and the certificate with which to join it.
type Config struct {
	// ClusterFile is the cluster's TOML file.
	ClusterFile string
	// CertificateFile is a mount certificate from `roamfs cert issue`. It selects the site.
	CertificateFile string
	// Logger gets the cause of each refusal, at most ten a second. The default is slog.Default().
	Logger *slog.Logger
}

// User is the identity that owns new files and that permissions are checked for.
type User struct {
	UID, GID uint32
	Groups   []uint32
}

// Options configures one Client. The zero value has the defaults.
type Options struct {
	// User defaults to that of the process.
	User *User
	// MetadataCacheBytes bounds the cached attributes, listings and files of up to 64 KiB. The default is 512 MiB.
	MetadataCacheBytes int
	// BlockCacheBytes bounds the cached and read-ahead bytes of larger files. The default is 256 MiB.
	BlockCacheBytes int
	// DirtyBytes is the amount of written, not yet stored data above which writes wait. The default is 256 MiB.
	DirtyBytes int
}

// Connection holds the sockets to the nodes of one site. It is safe for concurrent use.
type Connection struct{ site *session.Connection }

// Connect loads the files of config and starts to dial. It does not wait for the nodes. It refuses
// the nodes that revoked_serials lists now; a later revocation needs a new Connection.
func Connect(config Config) (*Connection, error) {
	clusterConfig, err := cluster.Load(config.ClusterFile)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(config.CertificateFile)
	if err != nil {
		return nil, err
	}
	if err := credentials.SetRevokedSerials(clusterConfig.RevokedSerials); err != nil {
		return nil, err
	}
	site, err := session.Connect(clusterConfig, credentials, cmp.Or(config.Logger, slog.Default()))
	if err != nil {
		return nil, err
	}
	return &Connection{site}, nil
}

// Close disconnects. Close the connection's clients first.
func (connection *Connection) Close() { connection.site.Close() }

// Client is one participant in the file system, like one mount. It is safe for concurrent use.
type Client struct {
	volume *volume.Volume
	caller *pb.Credentials
	// ownConnection is nil if the connection is shared.
	ownConnection *Connection
	// optionsErr is the result of each call with a path.
	optionsErr error
}

// NewClient returns an independent client that uses the connection's sockets. It has one goroutine,
// and its caches take memory only as they fill. If options is invalid, each call with a path fails with syscall.EINVAL.
func (connection *Connection) NewClient(options Options) *Client {
	optionsErr := options.checkLimits()
	if optionsErr != nil {
		options = Options{}
	}
	user := options.User
	if user == nil {
		user = getProcessUser()
	}
	caller := permission.NewCaller(user.UID, user.GID, user.Groups)
	if connection.site.GetIdentity().RootSquash {
		caller = permission.SquashRoot(caller)
	}
	return &Client{
		caller: caller, optionsErr: optionsErr,
		volume: volume.New(volume.Config{
			Connection: connection.site, MetadataCacheBytes: options.MetadataCacheBytes,
			BlockCacheBytes: options.BlockCacheBytes, DirtyBytes: options.DirtyBytes,
		}),
	}
}

func (options Options) checkLimits() error {
	if min(options.MetadataCacheBytes, options.BlockCacheBytes, options.DirtyBytes) < 0 {
		return fmt.Errorf("MetadataCacheBytes (%d), BlockCacheBytes (%d) and DirtyBytes (%d) must not be negative: %w",
			options.MetadataCacheBytes, options.BlockCacheBytes, options.DirtyBytes, syscall.EINVAL)
	}
	return nil
}

func getProcessUser() *User {
	user := &User{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
	groups, _ := os.Getgroups() // It cannot fail on Linux.
	for _, group := range groups {
		user.Groups = append(user.Groups, uint32(group))
	}
	return user
}

// Dial returns a client with its own Connection, which Client.Close closes.
func Dial(config Config, options Options) (*Client, error) {
	if err := options.checkLimits(); err != nil {
		return nil, err
	}
	connection, err := Connect(config)
	if err != nil {
		return nil, err
	}
	client := connection.NewClient(options)
	client.ownConnection = connection
	return client, nil
}

// Close saves the writes of files that are still open, and gives up all leases and locks, so that
// other clients need not wait for them to expire. An error means that some writes may not be saved.
func (client *Client) Close(ctx context.Context) error {
	err := client.volume.Close(ctx)
	if client.ownConnection != nil {
		client.ownConnection.Close()
	}
	return err
}

// GetSite returns the name of the client's site.
func (client *Client) GetSite() string {
	return client.getConfig().GetSiteName(client.volume.GetSite())
}

// CacheCounts has the totals since a client was made.
type CacheCounts struct {
	// MetadataHits counts the lookups of a name, attributes, a listing or a small file's bytes that a
	// lease answered. MetadataMisses counts those that waited for a node.
	MetadataHits, MetadataMisses uint64
	// BlockHits and BlockMisses count the reads of larger files in the same way.
	BlockHits, BlockMisses uint64
}

// GetCacheCounts returns the hits and misses of the client's caches.
func (client *Client) GetCacheCounts() CacheCounts {
	return CacheCounts(client.volume.GetCacheCounts())
}

// GetCapacity returns how many bytes of files the client's site can store in total, and can still accept.
func (client *Client) GetCapacity(ctx context.Context) (totalBytes, availableBytes uint64, err error) {
	statistics, err := client.volume.GetStatistics(ctx)
	return statistics.CapacityBytes, statistics.AvailableBytes, err
}
