package workload

import "errors"

// ConnectGoClients returns count instances of the Go client.
func ConnectGoClients(clusterPath, certificatePath, name string, count int) (targets []Target, closeTargets func() error, err error) {
	return nil, nil, errors.ErrUnsupported
}
