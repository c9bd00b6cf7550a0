package client_test

import (
	"context"
	"fmt"
	"io/fs"
	"log"
	"os"

	"github.com/guhl-pictures/roamfs/client"
)

// Save a scene atomically, so that readers at all sites see the old or the new version.
func Example() {
	ctx := context.Background()
	files, err := client.Dial(client.Config{ClusterFile: "cluster.toml", CertificateFile: "mount.pem"}, client.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer files.Close(ctx) //nolint:errcheck // WriteFile has saved everything.

	if err := files.MkdirAll(ctx, "/shots/0420", 0o755); err != nil {
		log.Panic(err)
	}
	if err := files.WriteFile(ctx, "/shots/0420/scene.tmp", []byte("#usda 1.0"), 0o644); err != nil {
		log.Panic(err)
	}
	if err := files.Rename(ctx, "/shots/0420/scene.tmp", "/shots/0420/scene.usda"); err != nil {
		log.Panic(err)
	}
	content, err := files.ReadFile(ctx, "/shots/0420/scene.usda")
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("%s\n", content)
}

// Use the functions of io/fs on a cluster.
func ExampleClient_FS() {
	ctx := context.Background()
	files, err := client.Dial(client.Config{ClusterFile: "cluster.toml", CertificateFile: "mount.pem"}, client.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer files.Close(ctx) //nolint:errcheck // Nothing was written.

	scenes, err := fs.Glob(files.FS(ctx), "shots/*/*.usda")
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(scenes)
}

// Run many independent clients over one set of sockets. Each appends one record to a shared log.
func ExampleConnection_NewClient() {
	ctx := context.Background()
	connection, err := client.Connect(client.Config{ClusterFile: "cluster.toml", CertificateFile: "mount.pem"})
	if err != nil {
		log.Panic(err)
	}
	defer connection.Close()

	for index := range 10 {
		renderer := connection.NewClient(client.Options{MetadataCacheBytes: 4 << 20, BlockCacheBytes: 16 << 20})
		file, err := renderer.OpenFile(ctx, "/frames.log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			log.Panic(err)
		}
		if _, err := fmt.Fprintln(file, "frame", index); err != nil {
			log.Panic(err)
		}
		// Closing a client saves its open files.
		if err := renderer.Close(ctx); err != nil {
			log.Panic(err)
		}
	}
}
